package io.relaymem.engine.keyword;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.security.SecureRandom;

/** Turns text into the 63-bit hashes of its terms. One thread reuses an instance. */
final class TermHasher {
    private static final int CACHED_WORD_COUNT = 1 << 17;
    private static final int WORDS_PER_BATCH = 64;

    /** Marks a term that was written as a stop word. It is clear in the terms that this class returns. */
    private static final long STOP_WORD_BIT = 1;

    /** Loading them takes about 0.3 s, so a node does it only when it is first searched by text. */
    private static final BackgroundLoad<Tables> TABLES = new BackgroundLoad<>("keyword-tables", TermHasher::loadTables);

    private static final ThreadLocal<TermHasher> CURRENT =
            ThreadLocal.withInitial(() -> new TermHasher(TABLES.waitForValue(() -> {})));

    private final WordAnalyzer analyzer = new WordAnalyzer();
    private final int[] wordStarts = new int[WORDS_PER_BATCH];
    private final int[] wordLengths = new int[WORDS_PER_BATCH];
    private final long[] wordHashes = new long[WORDS_PER_BATCH];
    private final long[] cachedTerms = new long[WORDS_PER_BATCH];
    private final Hasher64 hasher;
    private final long[] cache;

    /**
     * @param hasher has a secret seed, so that chosen words do not collide. No result depends on the values of hashes.
     * @param cache the words that have one term, each as the XOR of its hash and the term, and then the term. All threads use it
     *     without a lock: an entry that two have written in part matches no word.
     */
    private record Tables(Hasher64 hasher, long[] cache) {}

    private TermHasher(Tables tables) {
        hasher = tables.hasher;
        cache = tables.cache;
    }

    static TermHasher getForCurrentThread() {
        return CURRENT.get();
    }

    static boolean isLoaded() {
        return TABLES.isLoaded();
    }

    /** On a node that lacks CPU, the load takes seconds. {@code deadlineCheck} throws to end the wait. */
    static void waitUntilLoaded(Runnable deadlineCheck) {
        var _ = TABLES.waitForValue(deadlineCheck);
    }

    /** Returns the distinct terms in order, without English stop words unless there are no others. */
    long[] hashQuery(byte[] query) {
        LongArrayList terms = new LongArrayList();
        appendMarkedTerms(query, query.length, terms);
        LongSet distinctTerms = new LongLinkedOpenHashSet(terms);
        distinctTerms.removeIf((long term) -> (term & STOP_WORD_BIT) != 0);
        if (distinctTerms.isEmpty()) {
            terms.forEach((long term) -> distinctTerms.add(term & ~STOP_WORD_BIT));
        }
        return distinctTerms.toLongArray();
    }

    /** Appends the terms of the first {@code length} bytes of the UTF-8 {@code text}. */
    void hashText(byte[] text, int length, LongArrayList terms) {
        int previousCount = terms.size();
        appendMarkedTerms(text, length, terms);
        long[] elements = terms.elements();
        for (int i = previousCount; i < terms.size(); i++) {
            elements[i] &= ~STOP_WORD_BIT;
        }
    }

    private void appendMarkedTerms(byte[] text, int length, LongArrayList terms) {
        for (int start = 0; start < length; ) {
            int wordCount = 0;
            for (int end; start < length && wordCount < WORDS_PER_BATCH; start = end + 1) {
                end = start;
                while (end < length && Byte.toUnsignedInt(text[end]) > ' ') {
                    end++;
                }
                if (end > start) {
                    wordStarts[wordCount] = start;
                    wordLengths[wordCount] = end - start;
                    wordHashes[wordCount++] = hasher.hashBytesToLong(text, start, end - start);
                }
            }
            // The cache misses of one short loop overlap.
            for (int i = 0; i < wordCount; i++) {
                cachedTerms[i] = cache[findEntry(wordHashes[i]) + 1];
            }
            for (int i = 0; i < wordCount; i++) {
                if ((cache[findEntry(wordHashes[i])] ^ cachedTerms[i]) == wordHashes[i]) {
                    terms.add(cachedTerms[i]);
                } else {
                    analyzeWord(new String(text, wordStarts[i], wordLengths[i], UTF_8), wordHashes[i], terms);
                }
            }
        }
    }

    private static int findEntry(long wordHash) {
        return 2 * ((int) wordHash & (CACHED_WORD_COUNT - 1));
    }

    private void analyzeWord(String word, long wordHash, LongArrayList terms) {
        int previousCount = terms.size();
        analyzer.analyzeWord(word, (term, isStopWord) -> {
            long hash = hasher.hashCharsToLong(term);
            terms.add(isStopWord ? hash | STOP_WORD_BIT : hash & ~STOP_WORD_BIT);
        });
        if (terms.size() == previousCount + 1) {
            cache[findEntry(wordHash)] = wordHash ^ terms.topLong();
            cache[findEntry(wordHash) + 1] = terms.topLong();
        }
    }

    private static Tables loadTables() {
        Hasher64 hasher = Hashing.polymurHash2_0(0, new SecureRandom().nextLong());
        // Thai loads a dictionary, which an event loop must not wait for.
        new WordAnalyzer().analyzeWord("ภาษาไทย", (_, _) -> {});
        return new Tables(hasher, new long[2 * CACHED_WORD_COUNT]);
    }
}
