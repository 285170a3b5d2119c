package io.relaymem.cluster.security;

import io.relaymem.cluster.ClusterException;
import io.relaymem.cluster.support.FileLocks;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.server.security.TokenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Adds and removes the tokens of a node's {@code tokens_file}. Nodes that use the file follow each change. */
public record TokenFileEditor(Path file) {
    /** Lets secret scanners recognize a token. */
    private static final String TOKEN_PREFIX = "rmem_";

    private static final int TOKEN_RANDOM_BYTES = 32;

    public static String generateToken() {
        byte[] random = new byte[TOKEN_RANDOM_BYTES];
        new SecureRandom().nextBytes(random);
        return TOKEN_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(random);
    }

    /** Adds {@code entry}, and creates the file if it is absent. */
    public void addToken(TokenEntry entry) {
        runLocked(() -> {
            List<TokenEntry> tokens = new ArrayList<>(Files.exists(file) ? TokenFile.readTokens(file) : List.of());
            tokens.add(entry);
            TokenFile.writeTokens(file, tokens);
        });
    }

    public void removeToken(String name) {
        runLocked(() -> {
            List<TokenEntry> tokens = new ArrayList<>(TokenFile.readTokens(file));
            if (!tokens.removeIf(token -> token.name().equals(name))) {
                throw new ClusterException(file + " has no token named \"" + name + "\"");
            }
            TokenFile.writeTokens(file, tokens);
        });
    }

    /** Without the lock, a concurrent command could write a revoked token back. */
    private void runLocked(Runnable edit) {
        try {
            FileLocks.runLocked(file.resolveSibling(file.getFileName() + ".lock"), edit);
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("edit " + file, e);
        }
    }
}
