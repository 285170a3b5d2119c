package io.relaymem.mcp.embedding;

/** The model works, but has no vector that represents one particular text. */
public final class UnsupportedTextException extends EmbeddingException {
    private static final long serialVersionUID = 1;

    UnsupportedTextException(String message) {
        super(message);
    }
}
