package io.relaymem.cluster.security;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.support.FileLocks;
import io.relaymem.config.PathChecks;
import io.relaymem.server.security.RevokedToken;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.server.security.TokenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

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
            TokenFile content =
                    PathChecks.isPresent(file) ? TokenFile.readFile(file) : TokenFile.of(List.of(), List.of());
            // A repeat of `token revoke` would revoke the new token too.
            if (content.revoked().stream().anyMatch(token -> token.name().equals(entry.name()))) {
                throw new ClusterException("a revoked token is named \"" + entry.name() + "\"; choose another name");
            }
            List<TokenEntry> tokens = new ArrayList<>(content.tokens());
            tokens.add(entry);
            TokenFile.of(tokens, content.revoked()).writeFile(file);
        });
    }

    /** Returns the hashes of the tokens named {@code name}, revoked ones included, so that a revocation can be repeated. */
    public List<String> findHashes(String name) {
        TokenFile content = TokenFile.readFile(file);
        List<String> hashes = Stream.concat(
                        content.tokens().stream()
                                .filter(token -> token.name().equals(name))
                                .map(TokenEntry::sha256),
                        content.revoked().stream()
                                .filter(token -> token.name().equals(name))
                                .map(RevokedToken::sha256))
                .toList();
        if (hashes.isEmpty()) {
            throw new ClusterException(file + " has no token named \"" + name + "\"");
        }
        return hashes;
    }

    /** Moves the tokens with {@code hashes} to the file's revoked tokens. */
    public void markRevoked(List<String> hashes) {
        runLocked(() -> {
            TokenFile content = TokenFile.readFile(file);
            List<TokenEntry> tokens = new ArrayList<>();
            List<RevokedToken> revoked = new ArrayList<>(content.revoked());
            for (TokenEntry token : content.tokens()) {
                if (hashes.contains(token.sha256())) {
                    revoked.add(new RevokedToken(token.name(), token.sha256()));
                } else {
                    tokens.add(token);
                }
            }
            TokenFile.of(tokens, revoked).writeFile(file);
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
