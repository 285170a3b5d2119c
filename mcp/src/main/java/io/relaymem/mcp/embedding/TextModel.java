package io.relaymem.mcp.embedding;

import java.util.Optional;

/** An embedding model with a limited input length. */
interface TextModel {
    /** Returns the form of {@code text} that the model can read, or throws {@link UnsupportedTextException}. */
    default String prepareText(String text) {
        return text;
    }

    /** Returns the vector of a prepared {@code text}, or nothing if the model would read only a prefix of it. */
    Optional<float[]> embedWholeText(String text);
}
