package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.ADDRESS_SPACE;
import static io.relaymem.engine.vector.Species.FLOATS;
import static io.relaymem.engine.vector.Species.INTS;
import static io.relaymem.engine.vector.VectorBlock.LANE_COUNT;
import static io.relaymem.engine.vector.VectorBlock.ROW_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * A query for {@link SignCodes}. Each component is rounded to four bits, and each of those forms a plane of signs, so a product
 * is four population counts. The kernels follow the rules of {@link SimdKernels}. One thread reuses an instance.
 */
public final class SignWeights {
    private static final int PLANE_COUNT = 4;
    private static final int MAX_LEVEL = (1 << PLANE_COUNT) - 1;

    /** The step of the best uniform quantizer of a normal distribution with 16 levels, in standard deviations. */
    private static final float STEP = 0.335f;

    /** The standard deviation of an estimate, over the point's factor and the query's distance from the center. */
    private static final float RELATIVE_ERROR = 0.6f;

    /** The standard deviation that the rounding adds, over the point's factor and the query's norm. */
    private static final float ROUNDING_ERROR = 0.11f;

    /** Above every similarity, and below {@link UpperBounds}'s highest threshold. */
    private static final float MAX_ESTIMATE = 1.45f;

    private static final FloatVector FLOAT_ZERO = FloatVector.zero(FLOATS);
    private static final IntVector INT_ZERO = IntVector.zero(INTS);
    private static final float[] FLOAT_ZEROS = new float[LANE_COUNT];
    private static final int[] INT_ZEROS = new int[LANE_COUNT];

    private final float[] point;
    private final int[] planes;
    private float squaredNorm;
    private float step;

    /** {@code length} is from {@link Rotation#computeLength}. */
    public SignWeights(int length) {
        point = new float[length];
        planes = new int[length / Integer.SIZE * PLANE_COUNT];
    }

    /** Makes the query {@code rotated} minus {@code origin}. */
    public void setPoint(float[] rotated, float[] origin) {
        squaredNorm = 0;
        for (int i = 0; i < point.length; i++) {
            point[i] = rotated[i] - origin[i];
            squaredNorm += point[i] * point[i];
        }
        step = STEP * (float) Math.sqrt(squaredNorm / point.length);
        float multiplier = step < Float.MIN_NORMAL ? 0 : 1 / step;
        for (int row = 0; row < point.length / Integer.SIZE; row++) {
            // Each half of a row has 16 bits of each plane in one long.
            long low = spreadLevels(row * Integer.SIZE, multiplier);
            long high = spreadLevels(row * Integer.SIZE + Short.SIZE, multiplier);
            for (int plane = 0; plane < PLANE_COUNT; plane++) {
                int shift = plane * Short.SIZE;
                planes[row * PLANE_COUNT + plane] = (char) (low >>> shift) | ((int) (high >>> shift) << Short.SIZE);
            }
        }
    }

    /** Returns the query, in an array that {@link #setPoint} reuses. */
    public float[] getPoint() {
        return point;
    }

    public float getSquaredNorm() {
        return squaredNorm;
    }

    /** Returns the query's squared distance from the float32 values at {@code center}. */
    public float measureSquaredDistance(long center) {
        return computeSquaredDistance(point, center);
    }

    /**
     * Writes, for each lane of the blocks from {@code start} to {@code end}, the estimated similarity plus {@code deviationCount}
     * standard deviations of its error. The blocks share a center at {@code squaredDistance} from the query.
     */
    public void estimateSimilarities(
            long[] blocks, int start, int end, float squaredDistance, float deviationCount, float[] estimates) {
        float deviation = (float) Math.sqrt(
                RELATIVE_ERROR * RELATIVE_ERROR * squaredDistance + ROUNDING_ERROR * ROUNDING_ERROR * squaredNorm);
        float maxProduct = step * MAX_LEVEL * point.length / 2 + deviationCount * deviation;
        computeEstimates(blocks, start * LANE_COUNT, end * LANE_COUNT, 1 - squaredDistance / 2, maxProduct, estimates);
    }

    private long spreadLevels(int first, float multiplier) {
        long bits = 0;
        for (int i = 0; i < Short.SIZE; i++) {
            int level = Math.max(0, Math.min(MAX_LEVEL, (int) (point[first + i] * multiplier + (MAX_LEVEL + 1) / 2f)));
            bits |= ((level * 0x2000_4000_8001L) & 0x0001_0001_0001_0001L) << i;
        }
        return bits;
    }

    private void computeEstimates(
            long[] blocks, int startLane, int endLane, float centerSimilarity, float maxProduct, float[] estimates) {
        int[] words = planes;
        for (int lane = startLane; lane < endLane; lane += INTS.length()) {
            long column = VectorBlock.getColumn(blocks, lane);
            long address = column + SignCodes.SIGN_ROWS;
            IntVector sum = IntVector.fromArray(INTS, INT_ZEROS, 0);
            for (int i = 0; i < words.length; i += PLANE_COUNT, address += ROW_BYTES) {
                IntVector signs = IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, address, LITTLE_ENDIAN);
                sum = signs.lanewise(XOR, words[i])
                        .lanewise(BIT_COUNT)
                        .add(signs.lanewise(XOR, words[i + 1])
                                .lanewise(BIT_COUNT)
                                .lanewise(LSHL, 1))
                        .add(signs.lanewise(XOR, words[i + 2])
                                .lanewise(BIT_COUNT)
                                .lanewise(LSHL, 2))
                        .add(signs.lanewise(XOR, words[i + 3])
                                .lanewise(BIT_COUNT)
                                .lanewise(LSHL, 3))
                        .add(sum);
            }
            FLOAT_ZERO
                    .broadcast(-step)
                    .mul(INT_ZERO.add(sum).convert(I2F, 0))
                    .add(maxProduct)
                    .mul(FloatVector.fromMemorySegment(
                            FLOATS, ADDRESS_SPACE, column + SignCodes.FACTOR_ROW, LITTLE_ENDIAN))
                    .add(FloatVector.fromMemorySegment(
                            FLOATS, ADDRESS_SPACE, column + SignCodes.BIAS_ROW, LITTLE_ENDIAN))
                    .add(centerSimilarity)
                    .min(MAX_ESTIMATE)
                    .intoArray(estimates, lane);
        }
    }

    /** Like {@link #measureSquaredDistance}, for any point of a rotation's length. */
    public static float computeSquaredDistance(float[] query, long center) {
        FloatVector sum = FloatVector.fromArray(FLOATS, FLOAT_ZEROS, 0);
        for (int i = 0; i < query.length; i += FLOATS.length()) {
            FloatVector difference = FloatVector.fromArray(FLOATS, query, i)
                    .sub(FloatVector.fromMemorySegment(
                            FLOATS, ADDRESS_SPACE, center + (long) i * Float.BYTES, LITTLE_ENDIAN));
            sum = difference.mul(difference).add(sum);
        }
        return FLOAT_ZERO.add(sum).reduceLanes(ADD);
    }
}
