package io.relaymem.server;

import static io.relaymem.server.testing.SocketClient.getElement;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.probe.ProbeQuorum;
import io.relaymem.api.probe.ReportHeader;
import io.relaymem.config.SecurityConfig;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.server.security.TokenFile;
import io.relaymem.server.testing.InProcessCluster;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands of docs/internals/probes.md, as the author of a client sees them. */
class ProbeProtocolTest {
    private static InProcessCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        Path tokensFile = directory.resolve("tokens.json");
        TokenFile.writeTokens(
                tokensFile,
                List.of(new TokenEntry("agent", TokenEntry.hashToken("secret"), false, List.of(), List.of("team/"))));
        cluster = new InProcessCluster(
                TestConfigs.createConfigs(directory, 1, 1_000, new SecurityConfig(tokensFile, null, List.of())));
        cluster.loadData();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void probeReportsTheLastWriteOfEachReadableNamespace() throws IOException {
        SocketClient client = connectUnordered();
        Object firstIndex = getElement(client.callInline("MEM.REMEMBER team/a m1 REQID a1 TEXT t"), 1, 1);
        Object secondIndex = getElement(client.callInline("MEM.REMEMBER team/b m1 REQID b1 TEXT t"), 1, 1);

        byte[] report =
                toBytes(getElement(client.callInline("MEM.PROBE team/a other team/b team/" + "x".repeat(300)), 1));

        assertThat(report).hasSize(ReportHeader.computeReportBytes(4));
        assertThat(ReportHeader.decodeIndex(report, 0, 0)).isEqualTo(firstIndex);
        assertThat(ReportHeader.decodeIndex(report, 0, 1)).isEqualTo(ReportHeader.NO_INDEX);
        assertThat(ReportHeader.decodeIndex(report, 0, 2)).isEqualTo(secondIndex);
        assertThat(ReportHeader.decodeIndex(report, 0, 3)).isEqualTo(ReportHeader.NO_INDEX);
        assertThat(toBytes(getElement(client.callInline("MEM.PROBE"), 1))).hasSize(ReportHeader.ENCODED_BYTES);
    }

    @Test
    void probedRecallReturnsAReportAndTheUsualResult() throws IOException {
        SocketClient client = connectUnordered();
        Object writeIndex = getElement(client.callInline("MEM.REMEMBER team/c m1 REQID c1 TEXT t"), 1, 1);
        String largeFilter = "{\"tags\":{\"none\":[\"x\"]}" + " ".repeat(200_000) + "}";

        for (Object reply : List.of(
                client.callInline("MEM.PROBED ONCE MEM.LIST team/c"),
                client.callCommand("MEM.PROBED", "ONCE", "MEM.LIST", "team/c", "FILTER", largeFilter))) {
            byte[] report = toBytes(getElement(reply, 1, 0));
            ReportHeader header = ReportHeader.decode(report, 0);
            ProbeQuorum quorum = new ProbeQuorum();
            quorum.addReport(header, ReportHeader.decodeIndex(report, 0, 0));

            assertThat(ReportHeader.decodeIndex(report, 0, 0)).isEqualTo(writeIndex);
            assertThat(quorum.confirmsResult(header, (Long) getElement(reply, 1, 1, 0)))
                    .isTrue();
            assertThat(getElement(reply, 1, 1, 2)).isEqualTo(getElement(client.callInline("MEM.LIST team/c"), 1, 2));
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            MEM.PROBED,                                     INVALID_ARGUMENT
            MEM.PROBED ONCE PING,                           INVALID_ARGUMENT
            MEM.PROBED ONCE MEM.FORGET team/a m1 REQID r,   INVALID_ARGUMENT
            MEM.PROBED ONCE MEM.NAMESPACES team/,           INVALID_ARGUMENT
            MEM.PROBED ONCE MEM.LIST team/a MININDEX 1,     INVALID_ARGUMENT
            MEM.PROBED ONCE MEM.LIST other,                 FORBIDDEN
            """)
    void invalidCommandIsRefused(String command, String code) throws IOException {
        assertThat(getElement(connectUnordered().callInline(command), 1))
                .asString()
                .startsWith("-ERR " + code);
    }

    @Test
    void probesNeedATokenAndHaveLimits() throws IOException {
        SocketClient ordered = cluster.connectResp(1);
        assertThat(ordered.callInline("MEM.PROBE")).asString().startsWith("-ERR UNAUTHENTICATED");

        ordered.callInline("AUTH secret");
        assertThat(ordered.callInline("MEM.PROBED ONCE MEM.LIST team/a"))
                .asString()
                .contains("CLIENT UNORDERED ON");
        assertThat(getElement(connectUnordered().callInline("MEM.PROBE" + " a".repeat(1_025)), 1))
                .asString()
                .contains("-ERR", "1024");
    }

    private static SocketClient connectUnordered() throws IOException {
        SocketClient client = cluster.connectResp(1);
        client.setBulkCharset(ISO_8859_1);
        client.callInline("AUTH secret");
        client.callInline("CLIENT UNORDERED ON");
        return client;
    }

    private static byte[] toBytes(Object bulk) {
        return ((String) bulk).getBytes(ISO_8859_1);
    }
}
