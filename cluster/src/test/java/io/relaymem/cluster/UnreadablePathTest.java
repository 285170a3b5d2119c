package io.relaymem.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.cluster.security.TokenFileEditor;
import io.relaymem.server.security.TokenEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file whose attributes cannot be read is not taken for an absent one. */
class UnreadablePathTest {
    @TempDir
    private Path root;

    @Test
    void unreadableOptionsAreNoAbsentCluster() throws IOException {
        assertReportsError("options.json", () -> LocalCluster.isClusterDirectory(root));
    }

    @Test
    void unreadableTokensAreNotReplaced() throws IOException {
        SecurityDirectory files = new SecurityDirectory(root);
        TokenEntry entry = new TokenEntry("agent", TokenEntry.hashToken("agent"), false, List.of(""), List.of());
        assertReportsError("tokens.json", () -> new TokenFileEditor(files.getTokensFile()).addToken(entry));
        assertReportsError("tokens.json", files::createTokens);
    }

    @Test
    void unreadableAuthorityIsNotReplaced() throws IOException {
        assertReportsError(
                "ca.pem",
                () -> new SecurityDirectory(root).issueCertificate(List.of("localhost"), root.resolve("node")));
    }

    /** A symbolic link to itself causes an I/O error, also for root. */
    private void assertReportsError(String fileName, ThrowingCallable action) throws IOException {
        Path file = Files.createSymbolicLink(root.resolve(fileName), Path.of(fileName));
        assertThatThrownBy(action).hasMessageContaining("cannot access " + file);
        assertThat(file).isSymbolicLink();
        Files.delete(file);
    }
}
