package io.relaymem.server.security;

/** A token that a {@link TokenFile} no longer grants. Its name lets an operator repeat the revocation. */
public record RevokedToken(String name, String sha256) {
    public RevokedToken {
        TokenEntry.checkName(name);
        sha256 = TokenEntry.normalizeHash(sha256);
    }
}
