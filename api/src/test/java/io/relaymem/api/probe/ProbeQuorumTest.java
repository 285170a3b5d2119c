package io.relaymem.api.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ProbeQuorumTest {
    private static final long CONTEXT_HASH = 77;

    private final ProbeQuorum quorum = new ProbeQuorum();

    @Test
    void majorityAtOrBelowTheResultConfirmsIt() {
        quorum.addReport(createFollower(1), 10);
        quorum.addReport(createFollower(2), 9);
        quorum.addReport(createFollower(3), 11);
        assertThat(quorum.confirmsResult(createFollower(1), 10)).isFalse();
        assertThat(quorum.confirmsResult(createFollower(1), 11)).isTrue();

        quorum.addReport(createFollower(5), 10);
        assertThat(quorum.confirmsResult(createFollower(1), 10)).isTrue();
    }

    @Test
    void nodeIdCountsOnceWithItsLowestIndex() {
        quorum.addReport(createFollower(1), 10);
        quorum.addReport(createFollower(2), 10);
        quorum.addReport(createFollower(2), 12);
        assertThat(quorum.confirmsResult(createFollower(1), 12)).isFalse();

        quorum.addReport(createFollower(3), 10);
        assertThat(quorum.confirmsResult(createFollower(1), 10)).isTrue();
    }

    @Test
    void leaderConfirmsOnlyWithMajorityOfItsContext() {
        quorum.addReport(new ReportHeader(CONTEXT_HASH, 1, 5, true, false), 10);
        quorum.addReport(createFollower(2), 15);
        quorum.addReport(new ReportHeader(CONTEXT_HASH + 1, 3, 5, false, false), 10);
        assertThat(quorum.confirmsResult(createFollower(2), 15)).isFalse();

        quorum.addReport(createFollower(4), 15);
        assertThat(quorum.confirmsResult(createFollower(2), 10)).isTrue();
        assertThat(quorum.confirmsResult(createFollower(2), 9)).isFalse();
    }

    @Test
    void resultOfAnotherContextIsNotConfirmed() {
        for (int nodeId = 1; nodeId <= 4; nodeId++) {
            quorum.addReport(createFollower(nodeId), 10);
        }
        assertThat(quorum.confirmsResult(new ReportHeader(CONTEXT_HASH + 1, 5, 5, false, false), 20))
                .isFalse();
    }

    @Test
    void reportHasTheDocumentedLayout() {
        ReportHeader header = new ReportHeader(0x0102030405060708L, 2, 5, true, false).toProvisional();
        byte[] input =
                HexFormat.of().parseHex("ff" + "0102030405060708020503" + "0000000000000001" + "0000000000000100");

        assertThat(HexFormat.of().formatHex(header.encode())).isEqualTo("0102030405060708020503");
        assertThat(ReportHeader.decode(input, 1)).isEqualTo(header);
        assertThat(ReportHeader.decodeIndex(input, 1, 1)).isEqualTo(256);
        assertThatThrownBy(() -> ReportHeader.decode(input, 0)).hasMessageContaining("nodeId=8, nodeCount=2");
    }

    private static ReportHeader createFollower(int nodeId) {
        return new ReportHeader(CONTEXT_HASH, nodeId, 5, false, false);
    }
}
