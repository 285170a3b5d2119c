package io.relaymem.mcp.embedding;

import java.util.List;
import java.util.Optional;

/** An embedding model with a limited input length. */
interface TextModel {
    /** Returns the form of {@code text} that the model can read, or throws {@link UnsupportedTextException}. */
    default String prepareText(String text) {
        return text;
    }

    /** Returns whether release c1a6d1b prepared {@code text} differently, or accepted it although this one does not. */
    default boolean hasRevisedPreparation(String text) {
        return false;
    }

    /** Returns the vector of each prepared text, or nothing for one of which the model would read only a prefix. */
    List<Optional<float[]>> embedWholeTexts(List<String> texts);
}
