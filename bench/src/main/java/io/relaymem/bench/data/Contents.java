package io.relaymem.bench.data;

import static io.relaymem.bench.workload.Workload.TEXT_HEADER_BYTES;

import io.relaymem.api.Operation;
import io.relaymem.bench.workload.Workload;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Derives a memory's text, tags and vector from its key and its revision, the count of writes to that key. Any answer
 * can therefore be checked without storing what was written. Texts and noise are slices of small random pools, which
 * stay in the CPU cache.
 */
public final class Contents {
    /** The result of {@link #parseRevision} and {@link #parseTag} for bytes that no write contained. */
    public static final int INVALID = HexDigits.INVALID;

    private static final int TEXT_OFFSET_COUNT = 1 << 14;
    private static final int NOISE_OFFSET_BITS = 12;
    private static final int NOISE_OFFSET_MASK = (1 << NOISE_OFFSET_BITS) - 1;
    private static final int TAG_DIGITS = 2;
    private static final byte TAG_PREFIX = 't';
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final Workload workload;
    private final long hashSeed;
    private final byte[] textPool;
    private final float[] noisePool;
    private final float[][] centroids;
    private final byte[][] tagNames;

    public Contents(Workload workload, long seed) {
        this.workload = workload;
        SplittableRandom random = new SplittableRandom(seed);
        hashSeed = random.nextLong();
        int poolLength = TEXT_OFFSET_COUNT + workload.maxTextBytes();
        textPool = workload.hybridSearchFraction() > 0
                ? Vocabulary.createText(poolLength, random)
                : drawLetters(random, poolLength);
        // A vector adds three slices, whose variances sum to the square of vectorSpread.
        noisePool =
                drawGaussians(random, NOISE_OFFSET_MASK + workload.dimension(), workload.vectorSpread() / Math.sqrt(3));
        centroids = new float[workload.vectorClusters()][];
        Arrays.setAll(centroids, _ -> drawGaussians(random, workload.dimension(), 1));
        tagNames = new byte[workload.tagCount()][1 + TAG_DIGITS];
        for (int tag = 0; tag < tagNames.length; tag++) {
            tagNames[tag][0] = TAG_PREFIX;
            HexDigits.writeNumber(tag, tagNames[tag], 1, TAG_DIGITS);
        }
    }

    private static byte[] drawLetters(SplittableRandom random, int count) {
        byte[] letters = new byte[count];
        for (int i = 0; i < count; i++) {
            letters[i] = (byte) (random.nextInt(6) == 0 ? ' ' : random.nextInt('a', 'z' + 1));
        }
        return letters;
    }

    private static float[] drawGaussians(SplittableRandom random, int count, double deviation) {
        float[] values = new float[count];
        for (int i = 0; i < count; i++) {
            values[i] = (float) random.nextGaussian(0, deviation);
        }
        return values;
    }

    private long computeHash(int key, int revision) {
        return HashCommon.murmurHash3((((long) key << 32) | revision) ^ hashSeed);
    }

    /** Maps the high 32 bits of {@code hash} to the range from 0 to {@code bound} - 1. */
    private static int reduceHash(long hash, int bound) {
        return (int) (((hash >>> 32) * bound) >>> 32);
    }

    private int computeTextLength(long hash) {
        return workload.minTextBytes() + reduceHash(hash, workload.maxTextBytes() - workload.minTextBytes() + 1);
    }

    private static int computeTextOffset(long hash) {
        return (int) hash & (TEXT_OFFSET_COUNT - 1);
    }

    public byte[] createText(int key, int revision) {
        long hash = computeHash(key, revision);
        int offset = computeTextOffset(hash);
        byte[] text = Arrays.copyOfRange(textPool, offset, offset + computeTextLength(hash));
        HexDigits.writeNumber(revision, text, 0, TEXT_HEADER_BYTES);
        return text;
    }

    /** Returns the revision of {@code key} that has exactly the given text, or {@link #INVALID}. */
    public int parseRevision(int key, byte[] bytes, int offset, int length) {
        int revision = length < TEXT_HEADER_BYTES ? INVALID : HexDigits.parseSixDigits(bytes, offset);
        long hash = computeHash(key, revision);
        int poolOffset = computeTextOffset(hash);
        boolean equal = revision > 0
                && length == computeTextLength(hash)
                && Arrays.equals(
                        bytes,
                        offset + TEXT_HEADER_BYTES,
                        offset + length,
                        textPool,
                        poolOffset + TEXT_HEADER_BYTES,
                        poolOffset + length);
        return equal ? revision : INVALID;
    }

    /** Returns the memory's tags as a bit set. */
    public long computeTagMask(int key, int revision) {
        long hash = computeHash(key, revision) * GOLDEN_RATIO;
        long mask = 0;
        int lastDraw = reduceHash(hash, workload.maxTagsPerMemory());
        // The loop has a fixed length, because a random one costs a branch misprediction.
        for (int draw = 0; draw < workload.maxTagsPerMemory(); draw++) {
            hash *= GOLDEN_RATIO;
            long used = (draw - 1L - lastDraw) >>> (Long.SIZE - 1);
            mask |= used << reduceHash(hash, tagNames.length);
        }
        return mask;
    }

    /** Returns the tag that the search with {@code vectorSeed} requires as a bit set, or 0. */
    public long computeSearchTagMask(long vectorSeed) {
        long hash = vectorSeed * GOLDEN_RATIO;
        return isBelowFraction(hash, workload.taggedSearchFraction())
                ? 1L << reduceHash(hash * GOLDEN_RATIO, tagNames.length)
                : 0;
    }

    /** Returns the text of the search with {@code vectorSeed}, or null if it has only a vector. */
    public byte @Nullable [] createQuery(long vectorSeed) {
        return isBelowFraction(~vectorSeed * GOLDEN_RATIO * GOLDEN_RATIO, workload.hybridSearchFraction())
                ? Vocabulary.createQuery(vectorSeed).getBytes(StandardCharsets.US_ASCII)
                : null;
    }

    /** Returns the memory's TTL, or {@link Operation#NO_TTL}. The initially loaded memories, of even keys, have none. */
    public long computeTtlMs(int key, int revision) {
        long hash = HashCommon.murmurHash3(~computeHash(key, revision));
        boolean initial = revision == 1 && key % 2 == 0;
        return initial || !isBelowFraction(hash, workload.ttlFraction())
                ? Operation.NO_TTL
                : workload.minTtlMs() + reduceHash(hash << Integer.SIZE, workload.maxTtlMs() - workload.minTtlMs() + 1);
    }

    private static boolean isBelowFraction(long hash, double fraction) {
        return (double) (hash >>> Integer.SIZE) < fraction * 0x1p32;
    }

    public List<byte[]> createTags(long tagMask) {
        List<byte[]> tags = new ArrayList<>(Long.bitCount(tagMask));
        for (long remaining = tagMask; remaining != 0; remaining &= remaining - 1) {
            tags.add(tagNames[Long.numberOfTrailingZeros(remaining)]);
        }
        return tags;
    }

    /** Returns the number of a tag, or {@link #INVALID}. */
    public int parseTag(byte[] bytes, int offset, int length) {
        int tag = length == 1 + TAG_DIGITS && bytes[offset] == TAG_PREFIX
                ? HexDigits.parseNumber(bytes, offset + 1, TAG_DIGITS)
                : INVALID;
        return tag >= 0 && tag < tagNames.length ? tag : INVALID;
    }

    public float[] createMemoryVector(int key, int revision) {
        return createVector(HashCommon.murmurHash3(computeHash(key, revision)));
    }

    /** Returns a centroid plus Gaussian noise, both selected by the uniformly distributed {@code vectorSeed}. */
    public float[] createVector(long vectorSeed) {
        float[] centroid = centroids[reduceHash(vectorSeed, centroids.length)];
        int first = (int) vectorSeed & NOISE_OFFSET_MASK;
        int second = (int) (vectorSeed >> NOISE_OFFSET_BITS) & NOISE_OFFSET_MASK;
        int third = (int) (vectorSeed >> (2 * NOISE_OFFSET_BITS)) & NOISE_OFFSET_MASK;
        float[] vector = new float[centroid.length];
        for (int i = 0; i < vector.length; i++) {
            vector[i] = centroid[i] + noisePool[first + i] + noisePool[second + i] - noisePool[third + i];
        }
        return vector;
    }
}
