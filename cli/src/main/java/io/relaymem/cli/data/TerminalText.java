package io.relaymem.cli.data;

/** Makes users' text inert on a terminal. */
public final class TerminalText {
    private TerminalText() {}

    /** Replaces each control character by its JSON escape, so JSON without white space keeps its value. */
    public static String escapeControls(String text) {
        // An export passes every line through here, and a regular expression is several times slower.
        char[] characters = text.toCharArray();
        StringBuilder escaped = new StringBuilder();
        int copiedCount = 0;
        for (int index = 0; index < characters.length; index++) {
            if (isControl(characters[index])) {
                escaped.append(text, copiedCount, index).append("\\u%04X".formatted((int) characters[index]));
                copiedCount = index + 1;
            }
        }
        return copiedCount == 0
                ? text
                : escaped.append(text, copiedCount, text.length()).toString();
    }

    /** Matches control characters, line and paragraph separators, and the overrides of text direction. */
    private static boolean isControl(char character) {
        return Character.isISOControl(character)
                || (character >= 0x2028 && character <= 0x202E)
                || (character >= 0x2066 && character <= 0x2069);
    }
}
