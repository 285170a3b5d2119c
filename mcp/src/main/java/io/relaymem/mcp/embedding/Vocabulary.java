package io.relaymem.mcp.embedding;

import ai.djl.huggingface.tokenizers.HuggingFaceTokenizer;
import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What the local model can read. Its tokenizer maps every unknown word to one token and drops combining marks, so
 * different texts could otherwise get equal vectors.
 */
final class Vocabulary {
    private static final String UNKNOWN_TOKEN = "[UNK]";
    private static final String NON_LATIN_LETTER = "[\\p{L}&&\\P{IsLatin}&&\\P{IsCommon}]";
    private static final String VIETNAMESE_LETTER = "[\\x{1EA0}-\\x{1EF9}ƠơƯư]";
    private static final int REGIONAL_INDICATOR_A = 0x1F1E6;
    private static final int COMBINING_GRAVE_ACCENT = 0x300;

    /** A text is unsupported if at least one of this many words is foreign. */
    private static final int WORDS_PER_FOREIGN_WORD = 3;

    private static final Pattern FLAG = Pattern.compile("[\\x{1F1E6}-\\x{1F1FF}]{2}");
    private static final Pattern SYMBOL = Pattern.compile("[\\p{S}\\p{P}\\p{No}&&[^\\p{ASCII}\\x{FFFD}]]");
    private static final Pattern DECOMPOSED_NEGATION =
            Pattern.compile("(\\p{S})[\\x{337}\\x{338}\\x{20D2}\\x{20D3}\\x{20E5}\\x{20EB}]");
    private static final Pattern WORD = Pattern.compile("\\p{L}[\\p{L}\\p{M}]*");
    private static final Pattern FOREIGN_LETTERS = Pattern.compile(NON_LATIN_LETTER + "{2}|" + VIETNAMESE_LETTER);

    /** Matches a decomposed word that has the form of a Vietnamese syllable. */
    private static final Pattern VIETNAMESE_SYLLABLE = Pattern.compile(
            "(?:ngh?|[cgknpt]h|tr|[bcdđghklmnqrstvx])?(?:[aeiouy][\\x{300}-\\x{303}\\x{306}]*){1,3}(?:ch|n[gh]|[cmnpt])?",
            Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);

    /** Matches decomposed text. Outside the Latin script, a mark is often a vowel or changes the consonant. */
    private static final Pattern DROPPED_CHARACTER =
            Pattern.compile("[\\p{Co}\\p{Cn}]|" + NON_LATIN_LETTER + "\\p{Mn}");

    private final HuggingFaceTokenizer tokenizer;

    /** {@code tokenizer} must neither truncate nor pad. */
    Vocabulary(HuggingFaceTokenizer tokenizer) {
        this.tokenizer = tokenizer;
    }

    int countTokens(String text) {
        return tokenizer.tokenize(text).size();
    }

    /** Replaces each unknown symbol, such as an emoji, by its English name, and rejects any other unreadable text. */
    String prepareText(String text) {
        String withoutFlags = FLAG.matcher(text).replaceAll(flag -> " " + getCountryName(flag.group()) + " flag ");
        String prepared = SYMBOL.matcher(composeNegations(withoutFlags))
                .replaceAll(symbol -> Matcher.quoteReplacement(nameIfUnknown(symbol.group())));
        List<String> words = splitWords(text);
        // Beside words of another form, a capitalized syllable may be a name, such as Seán.
        if (isForeignLanguage(words, words.stream().allMatch(Vocabulary::isVietnameseSyllable))
                || hasUnknownToken(prepared)
                || DROPPED_CHARACTER
                        .matcher(Normalizer.normalize(text, Normalizer.Form.NFD))
                        .find()) {
            throw new UnsupportedTextException("the local model reads English, and cannot read some of these words");
        }
        return isForeignLanguage(words, /* countsCapitalizedSyllables= */ true) ? encodeTones(prepared) : prepared;
    }

    /** A recall calls this for every scanned memory, so it does not tokenize {@code text}. */
    static boolean hasRevisedPreparation(String text) {
        return !CharMatcher.ascii().matchesAllOf(text)
                && (DECOMPOSED_NEGATION.matcher(text).find()
                        || SYMBOL.matcher(text)
                                .results()
                                .map(MatchResult::group)
                                .anyMatch(Vocabulary::isDecomposable)
                        || isForeignLanguage(splitWords(text), /* countsCapitalizedSyllables= */ true));
    }

    /**
     * Writes a negation that has no composed form with the word "not". Normalizing all of {@code text} to NFC would also change
     * other symbols, and so outdate their stored vectors.
     */
    private static String composeNegations(String text) {
        return DECOMPOSED_NEGATION.matcher(text).replaceAll(negation -> {
            String composed = Normalizer.normalize(negation.group(), Normalizer.Form.NFC);
            boolean hasComposedForm = composed.codePointCount(0, composed.length()) == 1;
            return Matcher.quoteReplacement(hasComposedForm ? composed : " not " + negation.group(1));
        });
    }

    private static List<String> splitWords(String text) {
        return WORD.matcher(Normalizer.normalize(text, Normalizer.Form.NFC))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private static boolean isDecomposable(String text) {
        return !Normalizer.isNormalized(text, Normalizer.Form.NFD);
    }

    /** Appends a digit for each mark of a Vietnamese syllable, so that texts that differ in a tone get different tokens. */
    private static String encodeTones(String text) {
        return WORD.matcher(text)
                .replaceAll(word -> isVietnameseSyllable(word.group())
                        ? Normalizer.normalize(word.group(), Normalizer.Form.NFD)
                                .chars()
                                .filter(character -> character >= COMBINING_GRAVE_ACCENT)
                                .mapToObj(mark -> Integer.toString(mark - COMBINING_GRAVE_ACCENT))
                                .collect(Collectors.joining("", word.group(), ""))
                        : word.group());
    }

    /** The tokenizer would drop the stroke of a symbol that decomposes, and so read a negation as its opposite. */
    private String nameIfUnknown(String symbol) {
        return hasUnknownToken(symbol) || countTokens(symbol) == 0 || isDecomposable(symbol)
                ? " " + Character.getName(symbol.codePointAt(0)) + " "
                : symbol;
    }

    private boolean hasUnknownToken(String text) {
        return tokenizer.tokenize(text).contains(UNKNOWN_TOKEN);
    }

    /** The tokenizer spells many scripts letter by letter, and the model then finds unrelated texts similar. */
    private static boolean isForeignLanguage(List<String> words, boolean countsCapitalizedSyllables) {
        long foreignCount = words.stream()
                .filter(word -> FOREIGN_LETTERS.matcher(word).find()
                        || (isDecomposable(word)
                                && isVietnameseSyllable(word)
                                && (countsCapitalizedSyllables || Character.isLowerCase(word.charAt(0)))))
                .count();
        return foreignCount > 0 && foreignCount * WORDS_PER_FOREIGN_WORD >= words.size();
    }

    private static boolean isVietnameseSyllable(String word) {
        return VIETNAMESE_SYLLABLE
                .matcher(Normalizer.normalize(word, Normalizer.Form.NFD))
                .matches();
    }

    private static String getCountryName(String flag) {
        String countryCode = flag.codePoints()
                .mapToObj(indicator -> Character.toString('A' + indicator - REGIONAL_INDICATOR_A))
                .collect(Collectors.joining());
        return Locale.of("", countryCode).getDisplayCountry(Locale.ENGLISH);
    }
}
