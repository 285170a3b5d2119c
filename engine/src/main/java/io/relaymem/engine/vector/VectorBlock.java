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
 * The layout of 16 float32 unit vectors, and the first pass of a search, which computes an upper bound of each score.
 * Row 0 holds the tag signatures, and each further row one component of each vector.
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
    private static final long COMPONENT_ROWS = ROW_BYTES;
    private static final int UNROLL_FACTOR = 4;

    private VectorBlock() {}

    public static int getByteCount(int dimension) {
        return (int) (COMPONENT_ROWS + getPaddedDimension(dimension) * ROW_BYTES);
    }

    static int getPaddedDimension(int dimension) {
        return Math.ceilDiv(dimension, UNROLL_FACTOR) * UNROLL_FACTOR;
    }

    /** Quantizes the float32 vector at address {@code vector} into a lane. */
    public static void encodeLane(long block, int lane, long vector, int dimension, int tagSignature) {
        double squaredNorm = 0;
        for (int i = 0; i < dimension; i++) {
            double component = getFloat(vector + (long) i * Float.BYTES);
            squaredNorm += component * component;
        }
        double inverseNorm = 1 / Math.sqrt(squaredNorm);
        long column = block + (long) lane * Integer.BYTES;
        putInt(column, tagSignature);
        for (int i = 0; i < dimension; i++) {
            float component = (float) (getFloat(vector + (long) i * Float.BYTES) * inverseNorm);
            putInt(column + COMPONENT_ROWS + i * ROW_BYTES, Float.floatToRawIntBits(component));
        }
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
        for (int i = 0; i < query.length; i += UNROLL_FACTOR) {
            long row = column + COMPONENT_ROWS + i * ROW_BYTES;
            sum0 = FloatVector.fromMemorySegment(FLOATS, ADDRESS_SPACE, row + 0 * ROW_BYTES, LITTLE_ENDIAN)
                    .fma(FloatVector.broadcast(FLOATS, query[i + 0]), sum0);
            sum1 = FloatVector.fromMemorySegment(FLOATS, ADDRESS_SPACE, row + 1 * ROW_BYTES, LITTLE_ENDIAN)
                    .fma(FloatVector.broadcast(FLOATS, query[i + 1]), sum1);
            sum2 = FloatVector.fromMemorySegment(FLOATS, ADDRESS_SPACE, row + 2 * ROW_BYTES, LITTLE_ENDIAN)
                    .fma(FloatVector.broadcast(FLOATS, query[i + 2]), sum2);
            sum3 = FloatVector.fromMemorySegment(FLOATS, ADDRESS_SPACE, row + 3 * ROW_BYTES, LITTLE_ENDIAN)
                    .fma(FloatVector.broadcast(FLOATS, query[i + 3]), sum3);
        }
        sum0.add(sum1)
                .add(sum2.add(sum3))
                .add((query.length + 8) * 0x1p-23f)
                .blend(EXCLUDED, mismatches.cast(FLOATS))
                .intoArray(bounds, offset);
    }

    
}
