package io.relaymem.mcp.embedding;

/** The endpoint answered with a status with which servers refuse too long a text, or too many. */
final class InputRefusedException extends EmbeddingException {
    private static final long serialVersionUID = 1;

    InputRefusedException(String message) {
        super(message);
    }
}
