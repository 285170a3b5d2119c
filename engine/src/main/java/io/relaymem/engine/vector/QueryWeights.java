package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.clearBytes;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putShort;
import static io.relaymem.engine.vector.Species.VECTOR_BYTES;
import static io.relaymem.engine.vector.VectorBlock.CODE_BITS;
import static io.relaymem.engine.vector.VectorBlock.CODE_OFFSET;
import static io.relaymem.engine.vector.VectorBlock.GROUP_SIZE;
import static io.relaymem.engine.vector.VectorBlock.LANE_COUNT;

import io.relaymem.engine.offheap.Prefetcher;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A query's {@link Projection}, with the residual rounded to integer weights, and its products with the codes of both
 * passes. One thread reuses an instance.
 *
 * <p>The products are summed in 16-bit lanes, modulo 2^16. A word w holds four codes c[j] with the weights q[j]. As {@code
 * c[j] = (w >>> 4j) - 16 * (w >>> 4j + 4)}, their product is the sum of {@code (w >>> 4j) * (q[j] - 16 * q[j - 1])}, which
 * needs no mask. The unit of the weights is the smallest at which the true sum of every lane fits 16 bits. To keep it small,
 * long codes are summed in <i>segments</i>. A segment has one SIMD vector of initial sums, which cancel the codes' offset,
 * and four of weights for each SIMD vector of codes.
 */
public final class QueryWeights {
    private static final int CODES_PER_WORD = Short.SIZE / CODE_BITS;
    private static final int WORDS_PER_GROUP = GROUP_SIZE / CODES_PER_WORD;

    /** With 48 weights in a lane, their rounding error is about 0.4% of their norm, half that of the fine codes. */
    private static final int ROWS_PER_SEGMENT = 12;

    private static final long SEGMENT_CODE_BYTES = ROWS_PER_SEGMENT * VECTOR_BYTES;
    private static final long SEGMENT_BYTES = VECTOR_BYTES + CODES_PER_WORD * SEGMENT_CODE_BYTES;

    /** A code's magnitude is at most 8, and rounding adds at most 32 to the magnitudes of a lane's up to 64 weights. */
    private static final float MAX_LANE_WEIGHT = 4_060;

    /** Exceeds the relative error of the float32 operations on the residuals' product and its error bound. */
    private static final double FLOAT_ERROR = 1e-5;

    /** Keeps the unit a normal float32 if the residual is zero or nearly so. */
    private static final float MIN_MAGNITUDE = 0x1p-30f;

    private final Projection projection;
    private final int dimension;
    private final float marginFactor;
    private final int rowCount;
    private final int segmentCount;
    private final MemorySegment segments;
    private final long endAddress;

    /** For each group, the address of its first weight, and that of its first initial sum. */
    private final long[] weightAddresses;

    private final long[] initialSumAddresses;

    /** For each group, the first of its four elements of {@link #laneMagnitudes}. */
    private final int[] firstLanes;

    private final float[] laneMagnitudes;

    /** For interleaved codes, one segment in which all 32-bit lanes of a SIMD vector are equal. */
    private final MemorySegment rowSegment;

    private final long[] columns;

    private float coefficient;
    private float unit;
    private float errorFactor;
    private float roundingFactor;
    private float margin;

    QueryWeights(int dimension) {
        this.dimension = dimension;
        // The margin is the error's worst case. Its standard deviation is that over the root of the dimension.
        marginFactor = (float) (1 + 2 / Math.sqrt(dimension));
        projection = new Projection(dimension);
        int groupCount = VectorBlock.getGroupCount(dimension);
        rowCount = (int) Math.ceilDiv(VectorBlock.getCodeBytes(dimension), VECTOR_BYTES);
        segmentCount = Math.ceilDiv(rowCount, ROWS_PER_SEGMENT);
        segments = allocateVectors(segmentCount + CODES_PER_WORD * rowCount);
        endAddress = segments.address() + segments.byteSize();
        weightAddresses = new long[groupCount];
        initialSumAddresses = new long[groupCount];
        firstLanes = new int[groupCount];
        for (int group = 0; group < groupCount; group++) {
            long codeOffset = (long) group * Long.BYTES;
            long segment = codeOffset / SEGMENT_CODE_BYTES;
            long row = codeOffset % SEGMENT_CODE_BYTES / VECTOR_BYTES;
            initialSumAddresses[group] = getSegmentAddress(segment) + codeOffset % VECTOR_BYTES;
            weightAddresses[group] = initialSumAddresses[group] + (1 + CODES_PER_WORD * row) * VECTOR_BYTES;
            firstLanes[group] = VectorBlock.isInterleaved(dimension)
                    ? 0
                    : (int) (segment * VECTOR_BYTES + codeOffset % VECTOR_BYTES) / Short.BYTES;
        }
        laneMagnitudes = new float[Arrays.stream(firstLanes).max().orElse(0) + WORDS_PER_GROUP];
        boolean isInterleaved = VectorBlock.isInterleaved(dimension);
        rowSegment = allocateVectors(isInterleaved ? 1 + 2 * CODES_PER_WORD * groupCount : 0);
        columns = new long[isInterleaved ? VectorBlock.MAX_SCANNED_LANE_COUNT / Species.INTS.length() : 0];
    }

    /** Writes the product with the interleaved codes of each lane of the first {@code blockCount} blocks. */
    public void computeInterleavedSums(long[] blocks, int blockCount, int[] sums) {
        int count = blockCount * LANE_COUNT / Species.INTS.length();
        // A SIMD vector of 512 bits covers a whole row.
        long[] addresses = count == blockCount ? blocks : findColumns(blocks, count);
        long weights = rowSegment.address();
        SimdKernels.computeSums(
                addresses,
                count,
                VectorBlock.CODES,
                /* isInterleaved= */ true,
                weights,
                weights + rowSegment.byteSize(),
                sums);
    }

    /** Writes the product with the contiguous coarse codes at each of the first {@code count} addresses. */
    public void computeContiguousSums(long[] addresses, int count, int[] sums) {
        computeSums(addresses, count, 0, sums);
    }

    /** Writes the product with each of the first {@code count} entries of {@link FineCodes}. */
    public void computeFineSums(long[] entries, int count, int[] sums) {
        computeSums(entries, count, FineCodes.CODES, sums);
    }

    /** Returns how many bytes of an entry {@link #computeFineSums} reads. Those beyond the entry have the weight 0. */
    public int getFineEntryReadBytes() {
        return FineCodes.CODES + rowCount * (int) VECTOR_BYTES;
    }

    /** Writes an upper bound of each lane's cosine similarity, given the products with its coarse codes. */
    public void computeUpperBounds(long[] blocks, int blockCount, int[] sums, float[] bounds) {
        SimdKernels.computeBounds(blocks, blockCount * LANE_COUNT, this, sums, bounds);
    }

    void setVector(float[] vector, long axisAddress) {
        projection.projectVector(vector, axisAddress);
        float[] residual = projection.getResidual();
        double norm = projection.getResidualNorm();
        coefficient = (float) projection.getCoefficient();
        unit = findMaxLaneMagnitude(residual) / MAX_LANE_WEIGHT;
        double roundingError = roundWeights(residual, 1.0 / unit) * unit + FLOAT_ERROR * norm;
        errorFactor = Math.nextUp((float) (norm + roundingError));
        // The norm of any stored residual r is at most (|r|^2 / norm + norm) / 2, which needs no square root.
        roundingFactor = Math.nextUp((float) (roundingError / (2 * norm)));
        margin = Math.nextUp((float) (roundingError * norm / 2 + VectorBlock.ROUNDING_MARGIN));
        if (VectorBlock.isInterleaved(dimension)) {
            arrangeRowWeights();
        }
    }

    /** A score rarely lies further below its bound than this multiple of {@link FineCodes#computeMargin}. */
    public float getMarginFactor() {
        return marginFactor;
    }

    float getCoefficient() {
        return coefficient;
    }

    /** Returns the value of a weight of 1. */
    float getUnit() {
        return unit;
    }

    /** Returns at least the norm of the rounded residual. */
    float getErrorFactor() {
        return errorFactor;
    }

    /** Times a stored residual's squared norm, plus {@link #getMargin}, this covers all rounding errors of a bound. */
    float getRoundingFactor() {
        return roundingFactor;
    }

    float getMargin() {
        return margin;
    }

    private long[] findColumns(long[] blocks, int count) {
        for (int i = 0; i < count; i++) {
            columns[i] = VectorBlock.getColumn(blocks, i * Species.INTS.length());
        }
        return columns;
    }

    private long getSegmentAddress(long segment) {
        return segments.address() + segment * SEGMENT_BYTES;
    }

    private void computeSums(long[] addresses, int count, long codeOffset, int[] sums) {
        Arrays.fill(sums, 0, count, 0);
        for (int segment = 0; segment < segmentCount; segment++) {
            long weights = getSegmentAddress(segment);
            SimdKernels.computeSums(
                    addresses,
                    count,
                    codeOffset + segment * SEGMENT_CODE_BYTES,
                    /* isInterleaved= */ false,
                    weights,
                    Math.min(endAddress, weights + SEGMENT_BYTES),
                    sums);
        }
    }

    /** Returns the largest sum of the magnitudes of the components that one lane multiplies. */
    private float findMaxLaneMagnitude(float[] residual) {
        float[] lanes = laneMagnitudes;
        Arrays.fill(lanes, 0);
        for (int group = 0; group < firstLanes.length; group++) {
            for (int word = 0; word < WORDS_PER_GROUP; word++) {
                int i = group * GROUP_SIZE + word;
                lanes[firstLanes[group] + word] += (Math.abs(residual[i]) + Math.abs(residual[i + WORDS_PER_GROUP]))
                        + (Math.abs(residual[i + 2 * WORDS_PER_GROUP]) + Math.abs(residual[i + 3 * WORDS_PER_GROUP]));
            }
        }
        if (VectorBlock.isInterleaved(dimension)) {
            // A row has two words of each vector, so two lanes sum all of them.
            lanes[0] += lanes[2];
            lanes[1] += lanes[3];
        }
        float maxMagnitude = MIN_MAGNITUDE;
        for (float magnitude : lanes) {
            maxMagnitude = Math.max(maxMagnitude, magnitude);
        }
        return maxMagnitude;
    }

    /** Fills the segments, and returns the norm of the rounding error. */
    private double roundWeights(float[] residual, double multiplier) {
        for (int segment = 0; segment < segmentCount; segment++) {
            clearBytes(getSegmentAddress(segment), VECTOR_BYTES);
        }
        double squaredError = 0;
        for (int group = 0; group < weightAddresses.length; group++) {
            for (int word = 0; word < WORDS_PER_GROUP; word++) {
                squaredError += roundWordWeights(residual, multiplier, group, word);
            }
        }
        return Math.sqrt(squaredError);
    }

    private double roundWordWeights(float[] residual, double multiplier, int group, int word) {
        long address = weightAddresses[group] + (long) word * Short.BYTES;
        double squaredError = 0;
        int previousWeight = 0;
        int weightSum = 0;
        for (int position = 0; position < CODES_PER_WORD; position++) {
            double exact = residual[group * GROUP_SIZE + position * WORDS_PER_GROUP + word] * multiplier;
            // The addition rounds, and leaves the integer in the low bits of the sum.
            double shifted = exact + 0x1.8p52;
            int weight = (int) Double.doubleToRawLongBits(shifted);
            double error = exact - (shifted - 0x1.8p52);
            putShort(address + position * VECTOR_BYTES, weight - (previousWeight << CODE_BITS));
            squaredError += error * error;
            previousWeight = weight;
            weightSum += weight;
        }
        long initialSum = initialSumAddresses[group] + (long) word * Short.BYTES;
        putShort(initialSum, getUnsignedShort(initialSum) - CODE_OFFSET * weightSum);
        return squaredError;
    }

    /** Interleaved codes are short enough for one segment. */
    private void arrangeRowWeights() {
        for (int row = 0; row < 2 * weightAddresses.length; row++) {
            long address = weightAddresses[row / 2] + (long) (row % 2) * Integer.BYTES;
            for (int position = 0; position < CODES_PER_WORD; position++) {
                putRowVector(1 + row * CODES_PER_WORD + position, getInt(address + position * VECTOR_BYTES));
            }
        }
        int evenSum = 0;
        int oddSum = 0;
        for (long offset = 0; offset < VECTOR_BYTES; offset += Integer.BYTES) {
            evenSum += getUnsignedShort(getSegmentAddress(0) + offset);
            oddSum += getUnsignedShort(getSegmentAddress(0) + offset + Short.BYTES);
        }
        putRowVector(0, (oddSum << Short.SIZE) | (char) evenSum);
    }

    private void putRowVector(int index, int pair) {
        long address = rowSegment.address() + index * VECTOR_BYTES;
        long pairs = Integer.toUnsignedLong(pair) * 0x1_0000_0001L;
        for (int i = 0; i < VECTOR_BYTES / Long.BYTES; i++) {
            putLong(address + (long) i * Long.BYTES, pairs);
        }
    }

    private static MemorySegment allocateVectors(int count) {
        return Arena.ofAuto().allocate(count * VECTOR_BYTES, Prefetcher.LINE_BYTES);
    }
}
