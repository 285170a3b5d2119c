package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.ADDRESS_SPACE;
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
 * values, row 2 the coefficient of the {@link Projection}, and each further row four 8-bit components of its residual.
 * Component {@code j} of a word decodes as {@code (word << (24 - 8 * j)) * scale}. The lower bytes are not masked out;
 * the {@link VectorQuantizer} compensates for them.
 *
 * <p>With the query split into coefficient b and residual p, and the vector into a and r, the score is {@code a * b +
 * p.r}. For the decoded residual d, the Cauchy-Schwarz inequality gives {@code p.r <= p.d + |p| * |r - d|}. The stored
 * error bound is {@code |r - d|} plus the rounding error of {@code p.d / |p|}. If vectors are near-duplicates of the
 * axis, both factors are small, so the bound still separates them.
 */
public final class VectorBlock {
    public static final int LANE_COUNT = 16;

    /** The upper bound of a lane that is not a candidate. */
    public static final float EXCLUDED = Float.NEGATIVE_INFINITY;

    static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED.length() > LANE_COUNT
            ? FloatVector.SPECIES_512
            : FloatVector.SPECIES_PREFERRED;

    static final long ROW_BYTES = (long) LANE_COUNT * Integer.BYTES;
    static final long SIGNATURE_ROW = 0;
    static final long FACTOR_ROW = ROW_BYTES;
    static final long COEFFICIENT_ROW = 2 * ROW_BYTES;
    static final long COMPONENT_ROWS = 3 * ROW_BYTES;
    static final int COMPONENTS_PER_WORD = 4;
    static final int BFLOAT16_MASK = 0xFFFF0000;

    private static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);

    /** Covers five roundings by at most 6e-8 (both coefficients and three additions), and that of the score by 5e-8. */
    private static final float ROUNDING_MARGIN = 5e-7f;

    private VectorBlock() {}

    public static int getByteCount(int dimension) {
        return (int) (COMPONENT_ROWS + Math.ceilDiv(dimension, COMPONENTS_PER_WORD) * ROW_BYTES);
    }

    static int getPaddedDimension(int dimension) {
        return Math.ceilDiv(dimension, COMPONENTS_PER_WORD) * COMPONENTS_PER_WORD;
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

        for (int lane = 0; lane < LANE_COUNT; lane += INTS.length()) {
            computeLaneBounds(block + (long) lane * Integer.BYTES, query, tagSignature, bounds, offset + lane);
        }
    }

    // No helper method takes or returns a vector: unless it were inlined, each call would allocate one.
    private static void computeLaneBounds(
            long column, QueryVector query, int tagSignature, float[] bounds, int offset) {
        VectorMask<Integer> mismatches = IntVector.fromMemorySegment(
                        INTS, ADDRESS_SPACE, column + SIGNATURE_ROW, LITTLE_ENDIAN)
                .and(tagSignature)
                .compare(VectorOperators.NE, tagSignature);
        if (mismatches.allTrue()) {
            Arrays.fill(bounds, offset, offset + INTS.length(), EXCLUDED);
            return;
        }
        float[] residual = query.getResidual();
        FloatVector sum0 = FloatVector.zero(FLOATS);
        FloatVector sum1 = sum0;
        FloatVector sum2 = sum0;
        FloatVector sum3 = sum0;
        for (int i = 0; i < residual.length; i += COMPONENTS_PER_WORD) {
            long row = column + COMPONENT_ROWS + i * (ROW_BYTES / COMPONENTS_PER_WORD);
            IntVector words = IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, row, LITTLE_ENDIAN);
            sum0 = ((FloatVector) words.lanewise(LSHL, 24).convert(I2F, 0))
                    .fma(FloatVector.broadcast(FLOATS, residual[i]), sum0);
            sum1 = ((FloatVector) words.lanewise(LSHL, 16).convert(I2F, 0))
                    .fma(FloatVector.broadcast(FLOATS, residual[i + 1]), sum1);
            sum2 = ((FloatVector) words.lanewise(LSHL, 8).convert(I2F, 0))
                    .fma(FloatVector.broadcast(FLOATS, residual[i + 2]), sum2);
            sum3 = ((FloatVector) words.convert(I2F, 0)).fma(FloatVector.broadcast(FLOATS, residual[i + 3]), sum3);
        }
        IntVector factors = IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, column + FACTOR_ROW, LITTLE_ENDIAN);
        FloatVector scales = factors.and(BFLOAT16_MASK).reinterpretAsFloats();
        FloatVector errors = factors.lanewise(LSHL, Short.SIZE).reinterpretAsFloats();
        FloatVector residualBounds =
                sum0.add(sum1).add(sum2.add(sum3)).fma(scales, errors.fma(query.getResidualNorm(), ROUNDING_MARGIN));
        FloatVector.fromMemorySegment(FLOATS, ADDRESS_SPACE, column + COEFFICIENT_ROW, LITTLE_ENDIAN)
                .fma(FloatVector.broadcast(FLOATS, query.getCoefficient()), residualBounds)
                .blend(EXCLUDED, mismatches.cast(FLOATS))
                .intoArray(bounds, offset);
    }
}
