package io.relaymem.cli.data;

import java.util.regex.Pattern;

/** Makes users' text inert on a terminal. */
public final class TerminalText {
    /** Control characters, line and paragraph separators, and the overrides of text direction. */
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\x{2028}-\\x{202E}\\x{2066}-\\x{2069}]");

    private TerminalText() {}

    /** Replaces each control character by its JSON escape, so JSON without white space keeps its value. */
    public static String escapeControls(String text) {
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> "\\\\u%04X".formatted((int) match.group().charAt(0)));
    }
}
