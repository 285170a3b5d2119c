package io.relaymem.consensus.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.config.ReplicaConfig;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.message.TimestampEcho;
import org.junit.jupiter.api.Test;

class RoundTripsTest {
    private static final long REPORT_INTERVAL_NANOS = 225_000_000;

    private final RoundTrips local = createRoundTrips(1);
    private long nowNanos;

    @Test
    void samplesExcludeTheClockOffsetAndTheTimeBetweenReports() {
        exchangeReports(2, 1_000, 1_200, 1_400, 1_600, 1_800);

        assertThat(local.getSmoothedNanos(2)).isEqualTo(1_400);
        assertThat(local.getVariationNanos(2)).isEqualTo(400);
        assertThat(local.getSmoothedNanos(3)).isZero();
    }

    @Test
    void onePauseIsIgnoredAndALastingChangeIsAdopted() {
        exchangeReports(2, 1_000, 1_000, 8_000_000_000L);
        assertThat(local.getSmoothedNanos(2)).isEqualTo(1_000);

        for (int count = 0; count < 15; count++) {
            exchangeReports(2, 9_000);
        }
        assertThat(local.getSmoothedNanos(2)).isEqualTo(9_000);
        assertThat(local.getMinMajorityNanos()).isEqualTo(9_000);
    }

    @Test
    void majorityConsistsOfTheNearestPeers() {
        exchangeReports(2, 50_000);
        exchangeReports(3, 2_000, 4_000, 4_000);
        exchangeReports(4, 1_000);
        exchangeReports(5, 70_000);

        assertThat(local.getMajorityNanos()).isEqualTo(4_000);
        assertThat(local.getMinMajorityNanos()).isEqualTo(2_000);
    }

    @Test
    void echoForAnEarlierProcessIsIgnored() {
        local.onEcho(2, 2, new TimestampEcho(0, 99, -5_000), 0);

        assertThat(local.getSmoothedNanos(2)).isZero();
    }

    private void exchangeReports(int peerId, long... roundTripsNanos) {
        RoundTrips peer = createRoundTrips(peerId);
        for (long roundTripNanos : roundTripsNanos) {
            long peerNanos = nowNanos + peerId * 1_000_000_000_000L;
            peer.onEcho(1, 1, local.createEcho(peerId, nowNanos), peerNanos);
            nowNanos += REPORT_INTERVAL_NANOS + roundTripNanos;
            local.onEcho(peerId, peerId, peer.createEcho(1, peerNanos + REPORT_INTERVAL_NANOS), nowNanos);
        }
    }

    private static RoundTrips createRoundTrips(int nodeId) {
        return new RoundTrips(new ReplicaConfig(nodeId, 5, Timeouts.createDefault(1_000), LogLimits.DEFAULT), nodeId);
    }
}
