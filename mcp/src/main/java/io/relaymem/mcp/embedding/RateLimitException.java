package io.relaymem.mcp.embedding;

/** The endpoint accepts no text within the retry timeout, because of a rate limit or an exhausted quota. */
public final class RateLimitException extends EmbeddingException {
    private static final long serialVersionUID = 1;

    RateLimitException(String message) {
        super(message);
    }
}
