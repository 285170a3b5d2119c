package io.relaymem.engine.keyword;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.FilteredNormalizer2;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.WordlistLoader;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.apache.lucene.analysis.icu.ICUNormalizer2Filter;
import org.apache.lucene.analysis.icu.segmentation.DefaultICUTokenizerConfig;
import org.apache.lucene.analysis.icu.segmentation.ICUTokenizer;
import org.apache.lucene.analysis.snowball.SnowballFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;
import org.tartarus.snowball.ext.EnglishStemmer;

/**
 * Turns a word, which is a run of text without ASCII white space, into terms: its folded and stemmed parts, and each pair of
 * adjacent parts. The pairs give identifiers and dates their order, and are the bigrams of Chinese, Japanese and Korean.
 * A token with accents is also a term as it is written, because they can distinguish words.
 * All Unicode data is ICU's, so no term depends on the JDK. One thread reuses an instance.
 */
public final class WordAnalyzer {
    public interface TermConsumer {
        /** {@code isStopWord} describes the part before stemming: "does" is one, and "Doe", with the same stem, is not. */
        void acceptTerm(String term, boolean isStopWord);
    }

    private static final CharArraySet STOP_WORDS = loadStopWords();

    /** English possessives and contractions. Any other apostrophe separates two parts, as in "l'eau" and "O'Brien". */
    private static final Set<String> APOSTROPHE_SUFFIXES = Set.of("'s", "'t", "'d", "'m", "'re", "'ve", "'ll");

    /** It also gets the terms that it would have without its commas. "100,200" could be a list, so it keeps the others. */
    private static final Pattern GROUPED_NUMBER = Pattern.compile("[a-z]*[1-9]\\d{0,2}(,\\d{3})++(\\.\\d+)?[a-z]*");

    /** The marks of Thai, Lao and kana distinguish words, so they are not removed like accents. */
    private final Normalizer2 folding = new FilteredNormalizer2(
            ICUFoldingFilter.NORMALIZER, new UnicodeSet("[^\\u0e00-\\u0eff\\u3040-\\u30ff]").freeze());

    private final Tokenizer tokenizer =
            new ICUTokenizer(new DefaultICUTokenizerConfig(/* cjkAsWords= */ false, /* myanmarAsWords= */ true));
    private final TokenStream tokens = new ICUNormalizer2Filter(tokenizer);
    private final CharTermAttribute token = tokens.addAttribute(CharTermAttribute.class);
    private final EnglishStemmer stemmer = new EnglishStemmer();
    private @Nullable String previousPart;

    /** A part is a run of letters, a run of digits, or one syllable. */
    private enum CharacterClass {
        LETTER,
        DIGIT,
        SYLLABLE,
        SEPARATOR
    }

    public void analyzeWord(String word, TermConsumer terms) {
        previousPart = null;
        tokenizer.setReader(new StringReader(word));
        try (TokenStream stream = tokens) {
            stream.reset();
            while (stream.incrementToken()) {
                String written = token.toString();
                String folded = folding.normalize(written);
                splitToken(folded, terms);
                if (folded.indexOf(',') > 0 && GROUPED_NUMBER.matcher(folded).matches()) {
                    previousPart = null;
                    splitToken(folded.replace(",", ""), terms);
                }
                if (hasAccent(written) && !folded.equals(written)) {
                    terms.acceptTerm(written, /* isStopWord= */ false);
                }
            }
            stream.end();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static CharArraySet loadStopWords() {
        try (InputStream words = SnowballFilter.class.getResourceAsStream("english_stop.txt")) {
            return WordlistLoader.getSnowballWordSet(words);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static boolean hasAccent(String text) {
        return !Normalizer2.getNFDInstance().isNormalized(text);
    }

    private void splitToken(String text, TermConsumer terms) {
        for (int start = 0, end; start < text.length(); start = end) {
            CharacterClass partClass = classifyCharacter(text, start);
            end = text.offsetByCodePoints(start, 1);
            while (partClass != CharacterClass.SYLLABLE
                    && end < text.length()
                    && classifyCharacter(text, end) == partClass) {
                end++;
            }
            if (partClass != CharacterClass.SEPARATOR) {
                String part = text.substring(start, end);
                addPart(partClass == CharacterClass.LETTER ? stemPart(part) : part, STOP_WORDS.contains(part), terms);
            }
        }
    }

    private void addPart(String part, boolean isStopWord, TermConsumer terms) {
        terms.acceptTerm(part, isStopWord);
        if (previousPart != null) {
            terms.acceptTerm(previousPart + ' ' + part, /* isStopWord= */ false);
        }
        previousPart = part;
    }

    private String stemPart(String part) {
        stemmer.setCurrent(part);
        stemmer.stem();
        return stemmer.getCurrent();
    }

    private static CharacterClass classifyCharacter(String text, int index) {
        char character = text.charAt(index);
        if (character >= 0x80) {
            // Kana and Hangul. The tokenizer has separated Han characters already.
            boolean isSyllable =
                    (character >= 0x3040 && character <= 0x30FF) || (character >= 0xAC00 && character <= 0xD7AF);
            return isSyllable ? CharacterClass.SYLLABLE : CharacterClass.LETTER;
        }
        if (character >= '0' && character <= '9') {
            return CharacterClass.DIGIT;
        }
        // The stemmer removes a possessive.
        return (character >= 'a' && character <= 'z') || (character == '\'' && isApostropheSuffix(text, index))
                ? CharacterClass.LETTER
                : CharacterClass.SEPARATOR;
    }

    private static boolean isApostropheSuffix(String text, int apostropheIndex) {
        int end = apostropheIndex + 1;
        while (end < text.length() && UCharacter.isLetter(text.charAt(end))) {
            end++;
        }
        return APOSTROPHE_SUFFIXES.contains(text.substring(apostropheIndex, end));
    }
}
