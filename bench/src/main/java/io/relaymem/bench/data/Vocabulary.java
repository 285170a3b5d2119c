package io.relaymem.bench.data;

import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.StringJoiner;

/** Words with the Zipf distribution of a natural language. They have no vowel and no s, so a stemmer leaves them as they are. */
final class Vocabulary {
    private static final String LETTERS = "ghjkmnpqrtvwxz";
    private static final int WORD_COUNT = 20_000;

    /** Queries omit the most frequent words, as a search omits stop words. */
    private static final int STOP_WORD_COUNT = 30;

    private static final int MIN_QUERY_WORD_COUNT = 2;
    private static final int MAX_QUERY_WORD_COUNT = 7;

    private Vocabulary() {}

    static byte[] createText(int length, SplittableRandom random) {
        StringBuilder text = new StringBuilder();
        while (text.length() < length) {
            text.append(drawWord(1, random)).append(' ');
        }
        return text.substring(0, length).getBytes(StandardCharsets.US_ASCII);
    }

    static String createQuery(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        StringJoiner query = new StringJoiner(" ");
        for (int count = random.nextInt(MIN_QUERY_WORD_COUNT, MAX_QUERY_WORD_COUNT + 1); count > 0; count--) {
            query.add(drawWord(STOP_WORD_COUNT, random));
        }
        return query.toString();
    }

    /** A word is a multiple of its rank, with letters as digits, so frequent words are short. */
    private static String drawWord(int minRank, SplittableRandom random) {
        int rank = (int) (minRank * Math.pow((double) WORD_COUNT / minRank, random.nextDouble()));
        StringBuilder word = new StringBuilder();
        for (int number = 101 * rank; number > 0; number /= LETTERS.length()) {
            word.append(LETTERS.charAt(number % LETTERS.length()));
        }
        return word.toString();
    }
}
