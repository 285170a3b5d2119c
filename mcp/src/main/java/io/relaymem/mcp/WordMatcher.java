package io.relaymem.mcp;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Tests whether a text contains every word of a query, ignoring case and punctuation. It needs no model. */
final class WordMatcher {
    private static final Pattern WORD = Pattern.compile("[^\\p{Z}\\p{P}\\p{Cc}]+");

    /** Other scripts may have no spaces between words, so they match anywhere. */
    private static final String SPACED_CHARACTER = "[\\p{IsLatin}\\d]";

    private static final String BOUNDARY = "(?:(?<!" + SPACED_CHARACTER + ")|(?!" + SPACED_CHARACTER + "))";

    private final List<Pattern> words;

    WordMatcher(String query) {
        words = WORD.matcher(normalizeText(query))
                .results()
                .map(word -> BOUNDARY + Pattern.quote(word.group()) + BOUNDARY)
                .distinct()
                .map(Pattern::compile)
                .toList();
    }

    boolean matchesText(String text) {
        String normalized = normalizeText(text);
        return !words.isEmpty()
                && words.stream().allMatch(word -> word.matcher(normalized).find());
    }

    private static String normalizeText(String text) {
        return Normalizer.normalize(text, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
    }
}
