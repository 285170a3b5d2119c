package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.ADDRESS_SPACE;
import static io.relaymem.engine.vector.Species.FLOATS;
import static io.relaymem.engine.vector.Species.INTS;
import static io.relaymem.engine.vector.Species.VECTOR_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;

import io.relaymem.api.vector.VectorEncoding;
import io.relaymem.api.vector.VectorType;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * A query for the {@link CompactVector}s of one type, whose scores it bounds in float32. Each 32-bit lane holds several codes,
 * so the query is permuted to match. The kernels follow the rules of {@link SimdKernels}. One thread reuses an instance.
 */
public final class CompactWeights {
    private static final FloatVector FLOAT_ZERO = FloatVector.zero(FLOATS);
    private static final float[] ZEROS = new float[VectorBlock.LANE_COUNT];

    // A float16 becomes a float32 by an arithmetic shift, this mask, and the difference of the exponents' biases.
    private static final int FLOAT16_SHIFT = 3;
    private static final int FLOAT16_MASK = 0x8FFF_E000;
    private static final int FLOAT16_BIAS = (127 - 15) << 23;

    /** That conversion treats a subnormal float16 as normal, which is quick on every CPU and errs by at most this. */
    private static final float MAX_SUBNORMAL_ERROR = 0x1p-15f;

    /** Above every score, and below {@link UpperBounds}'s highest threshold. */
    private static final float MAX_BOUND = 1.25f;

    private final VectorType type;
    private final int codesOffset;
    private final int codesPerLane;
    private final float[] weights;

    /** Covers the roundings of the longest chain of additions, with the 4 lanes of the narrowest CPU. */
    private final float margin;

    private float subnormalError;

    CompactWeights(VectorType type, int dimension) {
        this.type = type;
        codesOffset = VectorEncoding.getCodesOffset(type, dimension);
        codesPerLane = type == VectorType.INT8 ? Integer.BYTES : Integer.BYTES / Short.BYTES;
        int codesPerVector = codesPerLane * FLOATS.length();
        weights = new float[Math.ceilDiv(dimension, codesPerVector) * codesPerVector];
        margin = (dimension / 8 + 32) * 0x1p-23f;
    }

    /** Writes an upper bound of the score of the vector at each of the first {@code count} addresses. */
    public void computeUpperBounds(long[] addresses, int count, float[] bounds) {
        if (type == VectorType.INT8) {
            computeInt8Products(addresses, count, codesOffset, weights, bounds);
        } else {
            computeFloat16Products(addresses, count, codesOffset, weights, bounds);
            for (int i = 0; i < count; i++) {
                bounds[i] = (bounds[i] + subnormalError) * CompactVector.getScale(addresses[i], 0);
            }
        }
        for (int i = 0; i < count; i++) {
            float bound = bounds[i] * CompactVector.getInverseNorm(addresses[i]) + margin;
            bounds[i] = bound < MAX_BOUND ? bound : MAX_BOUND;
        }
    }

    void setVector(double[] unitVector) {
        int laneCount = FLOATS.length();
        double magnitudeSum = 0;
        for (int first = 0; first < unitVector.length; first += codesPerLane * laneCount) {
            for (int position = 0; position < codesPerLane; position++) {
                for (int lane = 0, i = first + position; lane < laneCount && i < unitVector.length; lane++) {
                    weights[first + position * laneCount + lane] = (float) unitVector[i];
                    magnitudeSum += Math.abs(unitVector[i]);
                    i += codesPerLane;
                }
            }
        }
        subnormalError = (float) (1.01 * MAX_SUBNORMAL_ERROR * magnitudeSum);
    }

    private static void computeInt8Products(
            long[] addresses, int count, int codesOffset, float[] weights, float[] products) {
        int laneCount = FLOATS.length();
        for (int vector = 0; vector < count; vector++) {
            long address = addresses[vector];
            FloatVector sum = FloatVector.fromArray(FLOATS, ZEROS, 0);
            for (int i = 0; i < weights.length; i += (int) VECTOR_BYTES) {
                IntVector codes =
                        IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, address + codesOffset + i, LITTLE_ENDIAN);
                sum = FloatVector.fromArray(FLOATS, weights, i)
                        .mul(codes.lanewise(LSHL, 24).lanewise(ASHR, 24).convert(I2F, 0))
                        .add(FloatVector.fromArray(FLOATS, weights, i + laneCount)
                                .mul(codes.lanewise(LSHL, 16).lanewise(ASHR, 24).convert(I2F, 0)))
                        .add(FloatVector.fromArray(FLOATS, weights, i + 2 * laneCount)
                                .mul(codes.lanewise(LSHL, 8).lanewise(ASHR, 24).convert(I2F, 0)))
                        .add(FloatVector.fromArray(FLOATS, weights, i + 3 * laneCount)
                                .mul(codes.lanewise(ASHR, 24).convert(I2F, 0)))
                        .mul(CompactVector.getScale(address, i / VectorEncoding.BLOCK_SIZE))
                        .add(sum);
            }
            products[vector] = FLOAT_ZERO.add(sum).reduceLanes(ADD);
        }
    }

    private static void computeFloat16Products(
            long[] addresses, int count, int codesOffset, float[] weights, float[] products) {
        int laneCount = FLOATS.length();
        for (int vector = 0; vector < count; vector++) {
            long address = addresses[vector] + codesOffset;
            FloatVector sum = FloatVector.fromArray(FLOATS, ZEROS, 0);
            for (int i = 0; i < weights.length; i += 2 * laneCount, address += VECTOR_BYTES) {
                IntVector codes = IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, address, LITTLE_ENDIAN);
                sum = FloatVector.fromArray(FLOATS, weights, i)
                        .mul(codes.lanewise(LSHL, Short.SIZE)
                                .lanewise(ASHR, FLOAT16_SHIFT)
                                .and(FLOAT16_MASK)
                                .add(FLOAT16_BIAS)
                                .reinterpretAsFloats())
                        .add(FloatVector.fromArray(FLOATS, weights, i + laneCount)
                                .mul(codes.lanewise(ASHR, FLOAT16_SHIFT)
                                        .and(FLOAT16_MASK)
                                        .add(FLOAT16_BIAS)
                                        .reinterpretAsFloats()))
                        .add(sum);
            }
            products[vector] = FLOAT_ZERO.add(sum).reduceLanes(ADD);
        }
    }
}
