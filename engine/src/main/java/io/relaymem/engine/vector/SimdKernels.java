package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.ADDRESS_SPACE;
import static io.relaymem.engine.vector.Species.DOUBLES;
import static io.relaymem.engine.vector.Species.FLOATS;
import static io.relaymem.engine.vector.Species.HALF_FLOATS;
import static io.relaymem.engine.vector.Species.INTS;
import static io.relaymem.engine.vector.Species.SHORTS;
import static io.relaymem.engine.vector.Species.VECTOR_BYTES;
import static io.relaymem.engine.vector.VectorBlock.CODE_BITS;
import static io.relaymem.engine.vector.VectorBlock.ROW_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.Vector;

/**
 * The inner loops of a search. A node's JVM options have each {@code compute} method compiled early and never inlined.
 *
 * <p>The compiler keeps a vector in a register only if it knows its exact class, and otherwise allocates an object for
 * each operation. So no vector passes through a call of our own, and a sum that a loop carries starts with a load and
 * is never the receiver of an operation.
 */
final class SimdKernels {
    /** The number of partial sums of an exact score. It is the same on every CPU, and so is the rounding. */
    static final int SCORE_LANE_COUNT = 8;

    private static final int STREAM_COUNT = 4;

    /** A constant has an exact class, and so do the results of its methods. Those of the static factories do not. */
    private static final FloatVector FLOAT_ZERO = FloatVector.zero(FLOATS);

    private static final DoubleVector DOUBLE_ZERO = DoubleVector.zero(DOUBLES);
    private static final double[] ZEROS = new double[SCORE_LANE_COUNT];

    private SimdKernels() {}

    /**
     * Adds to {@code sums} the products of one segment of weights with the codes at each address, as {@link QueryWeights}
     * describes. Contiguous codes have one sum for each address, and interleaved codes one for each 32-bit lane.
     */
    static void computeSums(
            long[] addresses,
            int count,
            long codeOffset,
            boolean isInterleaved,
            long weights,
            long endWeights,
            int[] sums) {
        long stride = isInterleaved ? ROW_BYTES : VECTOR_BYTES;
        // Adjacent blocks are read as a few sequential streams in turn, which the hardware prefetches during the
        // arithmetic.
        int streamLength = isInterleaved ? Math.ceilDiv(count, STREAM_COUNT) : count;
        for (int done = 0, first = 0, i = 0; done < count; done++) {
            long address = addresses[i] + codeOffset;
            ShortVector sum = ShortVector.fromMemorySegment(SHORTS, ADDRESS_SPACE, weights, LITTLE_ENDIAN);
            for (long row = weights + VECTOR_BYTES; row < endWeights; row += 4 * VECTOR_BYTES) {
                ShortVector codes = ShortVector.fromMemorySegment(SHORTS, ADDRESS_SPACE, address, LITTLE_ENDIAN);
                sum = codes.mul(ShortVector.fromMemorySegment(SHORTS, ADDRESS_SPACE, row, LITTLE_ENDIAN))
                        .add(codes.lanewise(LSHR, CODE_BITS)
                                .mul(ShortVector.fromMemorySegment(
                                        SHORTS, ADDRESS_SPACE, row + VECTOR_BYTES, LITTLE_ENDIAN)))
                        .add(codes.lanewise(LSHR, 2 * CODE_BITS)
                                .mul(ShortVector.fromMemorySegment(
                                        SHORTS, ADDRESS_SPACE, row + 2 * VECTOR_BYTES, LITTLE_ENDIAN)))
                        .add(codes.lanewise(LSHR, 3 * CODE_BITS)
                                .mul(ShortVector.fromMemorySegment(
                                        SHORTS, ADDRESS_SPACE, row + 3 * VECTOR_BYTES, LITTLE_ENDIAN)))
                        .add(sum);
                address += stride;
            }
            IntVector pairs = ShortVector.zero(SHORTS).add(sum).reinterpretAsInts();
            IntVector laneSums = pairs.lanewise(ASHR, Short.SIZE)
                    .add(pairs.lanewise(LSHL, Short.SIZE).lanewise(ASHR, Short.SIZE));
            if (isInterleaved) {
                laneSums.intoArray(sums, i * INTS.length());
            } else {
                sums[i] += laneSums.reduceLanes(ADD);
            }
            i += streamLength;
            if (i >= count) {
                i = ++first;
            }
        }
    }

    /** Turns the products of the coarse codes into the upper bounds that {@link VectorBlock} derives. */
    static void computeBounds(long[] blocks, int laneCount, QueryWeights query, int[] sums, float[] bounds) {
        FloatVector unit = FloatVector.broadcast(FLOATS, query.getUnit() * (1 << CODE_BITS));
        FloatVector errorFactor = FloatVector.broadcast(FLOATS, query.getErrorFactor());
        FloatVector roundingFactor = FloatVector.broadcast(FLOATS, query.getRoundingFactor());
        FloatVector margin = FloatVector.broadcast(FLOATS, query.getMargin());
        FloatVector queryCoefficient = FLOAT_ZERO.broadcast(query.getCoefficient());
        for (int i = 0; i < laneCount; i += INTS.length()) {
            long column = VectorBlock.getColumn(blocks, i);
            IntVector factors =
                    IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, column + VectorBlock.FACTOR_ROW, LITTLE_ENDIAN);
            FloatVector coefficients = FloatVector.fromMemorySegment(
                    FLOATS, ADDRESS_SPACE, column + VectorBlock.COEFFICIENT_ROW, LITTLE_ENDIAN);
            FloatVector products = factors.and(VectorBlock.BFLOAT16_MASK)
                    .reinterpretAsFloats()
                    .mul(unit)
                    .mul(IntVector.fromArray(INTS, sums, i).convert(I2F, 0));
            FloatVector errors = FloatVector.broadcast(FLOATS, VectorBlock.MAX_SQUARED_NORM)
                    .sub(coefficients.mul(coefficients))
                    .mul(roundingFactor)
                    .add(factors.lanewise(LSHL, Short.SIZE)
                            .reinterpretAsFloats()
                            .mul(errorFactor));
            queryCoefficient
                    .mul(coefficients)
                    .add(products.add(errors).add(margin))
                    .intoArray(bounds, i);
        }
    }

    /**
     * Writes from {@code firstSum} on {@link #SCORE_LANE_COUNT} sums of the products of {@code query} with the float32 vector at
     * {@code address}, and then as many of that vector's squares. It reads {@code length} components, a multiple of that count.
     * The compiler takes methods by their rate of calls, and with one call for each search it took this one seconds later.
     */
    static void computeExactSums(double[] query, long address, int length, double[] sums, int firstSum) {
        for (int lane = 0; lane < SCORE_LANE_COUNT; lane += DOUBLES.length()) {
            DoubleVector products = DoubleVector.fromArray(DOUBLES, ZEROS, 0);
            DoubleVector squares = DoubleVector.fromArray(DOUBLES, ZEROS, 0);
            for (int i = lane; i < length; i += SCORE_LANE_COUNT) {
                Vector<Double> stored = FloatVector.fromMemorySegment(
                                HALF_FLOATS, ADDRESS_SPACE, address + (long) i * Float.BYTES, LITTLE_ENDIAN)
                        .convertShape(F2D, DOUBLES, 0);
                products = DoubleVector.fromArray(DOUBLES, query, i).mul(stored).add(products);
                squares = ((DoubleVector) stored).mul(stored).add(squares);
            }
            DOUBLE_ZERO.add(products).intoArray(sums, firstSum + lane);
            DOUBLE_ZERO.add(squares).intoArray(sums, firstSum + SCORE_LANE_COUNT + lane);
        }
    }
}
