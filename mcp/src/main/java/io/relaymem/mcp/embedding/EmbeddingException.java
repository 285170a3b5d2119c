package io.relaymem.mcp.embedding;

/** A text has no vector. Unless this is an {@link UnsupportedTextException}, the cause may be the text or the model. */
public sealed class EmbeddingException extends IllegalStateException
        permits InputRefusedException, RateLimitException, UnsupportedTextException {
    private static final long serialVersionUID = 1;

    EmbeddingException(String message) {
        super(message);
    }

    EmbeddingException(String message, Throwable cause) {
        super(message, cause);
    }
}
