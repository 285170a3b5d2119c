package io.relaymem.server.security;

/**
 * The health of a node's tokens.
 *
 * @param fileInvalid whether the present {@code tokens_file} cannot be read or parsed
 * @param fileOutdated whether the loaded {@code tokens_file} lists a token that is revoked
 * @param storageFailed whether the {@link RevocationFile} could not be read or written
 */
public record TokenStatus(boolean fileInvalid, boolean fileOutdated, boolean storageFailed, int revokedCount) {
    /** The status of a node that requires no tokens. */
    public static final TokenStatus NONE = new TokenStatus(false, false, false, 0);
}
