package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.ADDRESS_SPACE;
import static io.relaymem.engine.offheap.NativeMemory.getFloat;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The layout of 16 quantized unit vectors, and the first pass of a search, which computes an upper bound of each score.
 *
 * <p>A block consists of rows of one 32-bit word per vector, so each SIMD lane accumulates its own vector and no
 * horizontal reduction is needed. Row 0 holds the tag signatures, row 1 the scale and the error bound as two bfloat16
 * values, and each further row four 8-bit components. Component {@code j} of a word decodes as {@code (word << (24 - 8
 * * j)) * scale}. The lower bytes are not masked out; the encoder compensates for them.
 *
 * <p>For a unit query q, a unit vector u and its decoded form d, the Cauchy-Schwarz inequality gives {@code q.u <= q.d +
 * |u - d|}. The stored error bound is {@code |u - d|} plus a bound of all rounding errors.
 */
public final class VectorBlock {
    public static final int LANE_COUNT = 16;

    /** The upper bound of a lane that is not a candidate. */
    public static final float EXCLUDED = Float.NEGATIVE_INFINITY;

    static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED.length() > LANE_COUNT
            ? FloatVector.SPECIES_512
            : FloatVector.SPECIES_PREFERRED;

    private static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);
    private static final long ROW_BYTES = (long) LANE_COUNT * Integer.BYTES;
    private static final long FACTOR_ROW = ROW_BYTES;
    private static final long COMPONENT_ROWS = 2 * ROW_BYTES;
    private static final int COMPONENTS_PER_WORD = 4;
    private static final int BFLOAT16_MASK = 0xFFFF0000;
    private static final double TOP_BYTE_WEIGHT = 0x1p24;

    private VectorBlock() {}

    public static int getByteCount(int dimension) {
        return (int) (COMPONENT_ROWS + Math.ceilDiv(dimension, COMPONENTS_PER_WORD) * ROW_BYTES);
    }

    static int getPaddedDimension(int dimension) {
        return Math.ceilDiv(dimension, COMPONENTS_PER_WORD) * COMPONENTS_PER_WORD;
    }

    /** Quantizes the float32 vector at address {@code vector} into a lane. */
    public static void encodeLane(long block, int lane, long vector, int dimension, int tagSignature) {
        double squaredNorm = 0;
        int maxMagnitudeBits = 0;
        for (int i = 0; i < dimension; i++) {
            int bits = getInt(vector + (long) i * Float.BYTES);
            double component = Float.intBitsToFloat(bits);
            squaredNorm += component * component;
            maxMagnitudeBits = Math.max(maxMagnitudeBits, bits & Integer.MAX_VALUE);
        }
        double norm = Math.sqrt(squaredNorm);
        int scaleBits =
                roundUpToBfloat16(Float.intBitsToFloat(maxMagnitudeBits) / norm / (Byte.MAX_VALUE * TOP_BYTE_WEIGHT));
        double step = Float.intBitsToFloat(scaleBits) * TOP_BYTE_WEIGHT;
        long column = block + (long) lane * Integer.BYTES;
        double error = step * encodeComponents(column, vector, dimension, 1 / (norm * step));
        // The first pass rounds at most dimension + 4 times by 2^-24 of |d| <= 1 + error, and a score is rounded by
        // 5e-8. Twice their sum also covers the second-order terms and the double-precision arithmetic.
        double roundingError = (dimension + 8) * 0x1p-23 * (1 + error);
        putInt(column, tagSignature);
        putInt(column + FACTOR_ROW, scaleBits | (roundUpToBfloat16(error + roundingError) >>> Short.SIZE));
    }

    public static void copyLane(long sourceBlock, int sourceLane, long targetBlock, int targetLane, int dimension) {
        long source = sourceBlock + (long) sourceLane * Integer.BYTES;
        long target = targetBlock + (long) targetLane * Integer.BYTES;
        int rowCount = (int) (getByteCount(dimension) / ROW_BYTES);
        for (int row = 0; row < rowCount; row++) {
            putInt(target + row * ROW_BYTES, getInt(source + row * ROW_BYTES));
        }
    }

    /**
     * Writes an upper bound of each lane's cosine similarity to {@code bounds} at {@code offset}, or {@link #EXCLUDED}
     * if the lane's signature lacks a bit of {@code tagSignature}.
     */
    public static void computeUpperBounds(long block, QueryVector query, int tagSignature, float[] bounds, int offset) {
        float[] components = query.getRoundedComponents();
        for (int lane = 0; lane < LANE_COUNT; lane += INTS.length()) {
            computeLaneBounds(block + (long) lane * Integer.BYTES, components, tagSignature, bounds, offset + lane);
        }
    }

    // No helper method takes or returns a vector: unless it were inlined, each call would allocate one.
    private static void computeLaneBounds(long column, float[] query, int tagSignature, float[] bounds, int offset) {
        VectorMask<Integer> mismatches = IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, column, LITTLE_ENDIAN)
                .and(tagSignature)
                .compare(VectorOperators.NE, tagSignature);
        if (mismatches.allTrue()) {
            Arrays.fill(bounds, offset, offset + INTS.length(), EXCLUDED);
            return;
        }
        FloatVector sum0 = FloatVector.zero(FLOATS);
        FloatVector sum1 = sum0;
        FloatVector sum2 = sum0;
        FloatVector sum3 = sum0;
        for (int i = 0; i < query.length; i += COMPONENTS_PER_WORD) {
            long row = column + COMPONENT_ROWS + i * (ROW_BYTES / COMPONENTS_PER_WORD);
            IntVector words = IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, row, LITTLE_ENDIAN);
            sum0 = ((FloatVector) words.lanewise(LSHL, 24).convert(I2F, 0))
                    .fma(FloatVector.broadcast(FLOATS, query[i]), sum0);
            sum1 = ((FloatVector) words.lanewise(LSHL, 16).convert(I2F, 0))
                    .fma(FloatVector.broadcast(FLOATS, query[i + 1]), sum1);
            sum2 = ((FloatVector) words.lanewise(LSHL, 8).convert(I2F, 0))
                    .fma(FloatVector.broadcast(FLOATS, query[i + 2]), sum2);
            sum3 = ((FloatVector) words.convert(I2F, 0)).fma(FloatVector.broadcast(FLOATS, query[i + 3]), sum3);
        }
        IntVector factors = IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, column + FACTOR_ROW, LITTLE_ENDIAN);
        FloatVector scales = factors.and(BFLOAT16_MASK).reinterpretAsFloats();
        FloatVector errors = factors.lanewise(LSHL, Short.SIZE).reinterpretAsFloats();
        sum0.add(sum1)
                .add(sum2.add(sum3))
                .fma(scales, errors)
                .blend(EXCLUDED, mismatches.cast(FLOATS))
                .intoArray(bounds, offset);
    }

    /** Stores the components times {@code multiplier}, which lie within 127 of 0, and returns the norm of the error. */
    private static double encodeComponents(long column, long vector, int dimension, double multiplier) {
        double squaredError = 0;
        for (int first = 0; first < dimension; first += COMPONENTS_PER_WORD) {
            int word = 0;
            for (int i = first; i < first + COMPONENTS_PER_WORD; i++) {
                word >>>= Byte.SIZE;
                if (i < dimension) {
                    double target = getFloat(vector + (long) i * Float.BYTES) * multiplier - word / TOP_BYTE_WEIGHT;
                    double code = Math.rint(target);
                    squaredError += (target - code) * (target - code);
                    word |= (int) code << 24;
                }
            }
            putInt(column + COMPONENT_ROWS + first * (ROW_BYTES / COMPONENTS_PER_WORD), word);
        }
        return Math.sqrt(squaredError);
    }

    /** Returns the float32 bits of a bfloat16 that is greater than the positive {@code value}. */
    private static int roundUpToBfloat16(double value) {
        return (Float.floatToRawIntBits((float) value) + (1 << Short.SIZE)) & BFLOAT16_MASK;
    }
}
