package io.relaymem.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.relaymem.api.probe.ReportHeader;
import io.relaymem.consensus.numbering.ClientNumbering;
import io.relaymem.consensus.view.LastWriteTable;
import io.relaymem.consensus.view.ReportView;
import io.relaymem.server.probe.NodeReports;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.security.ClientIdentity;
import io.relaymem.server.security.RevocationFile;
import io.relaymem.server.security.Revocations;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.server.security.TokenFile;
import io.relaymem.server.security.TokenStore;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProbeCommandsTest {
    /** The encoder runs after its reply slot is reserved, so an exception would block all later replies of the connection. */
    @Test
    void acceptedProbeIsEncodedAfterItsTokenIsRevoked(@TempDir Path directory) {
        String tokenHash = TokenEntry.hashToken("secret");
        Path tokensFile = directory.resolve("tokens.json");
        TokenFile.writeTokens(tokensFile, List.of(new TokenEntry("operator", tokenHash, true, List.of(), List.of())));
        ReportView view = new ReportView(
                1, 0b1110, false, 0, 0, ClientNumbering.INITIAL, new LastWriteTable(1), new LastWriteTable(1));
        NodeReports reports = new NodeReports(new UUID(1, 2), 1, () -> view, () -> null);
        RespDecoder decoder = new RespDecoder();
        decoder.decodeCommand(Unpooled.copiedBuffer("MEM.PROBE a b\r\n", UTF_8));
        RespFormat format = new RespFormat(false, RespFormat.ORDERED);
        try (TokenStore tokens = new TokenStore(tokensFile, new RevocationFile(directory), 1)) {
            ClientIdentity identity = new ClientIdentity(tokens);
            identity.presentToken("secret");
            Consumer<ReplyBuffer> encoder =
                    ProbeCommands.prepareReport(decoder.getArguments(), identity, reports, format);
            tokens.addRevocations(Revocations.ofHashes(List.of(tokenHash))).join();
            ReplyBuffer buffer = new ReplyBuffer();

            encoder.accept(buffer);

            assertThat(buffer.getByteCount()).isGreaterThan(ReportHeader.computeReportBytes(2));
            assertThatThrownBy(() -> ProbeCommands.prepareReport(decoder.getArguments(), identity, reports, format))
                    .hasMessageContaining("revoked");
        }
    }
}
