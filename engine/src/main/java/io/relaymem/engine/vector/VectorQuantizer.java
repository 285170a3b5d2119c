package io.relaymem.engine.vector;

import static io.relaymem.engine.offheap.NativeMemory.copyFloats;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.vector.VectorBlock.COMPONENTS_PER_WORD;

/** Encodes vectors into the lanes of a {@link VectorBlock}. One thread reuses an instance. */
public final class VectorQuantizer {
    private static final int CODE_SHIFT = Integer.SIZE - Byte.SIZE;

    /** The value of a word whose top byte is the largest code. */
    private static final double MAX_WORD_VALUE = Byte.MAX_VALUE << CODE_SHIFT;

    /** Keeps the scale a normal float32 if the residual is zero or nearly so. */
    private static final double MIN_MAGNITUDE = 0x1p-30;

    private final float[] vector;
    private final Projection projection;

    public VectorQuantizer(int dimension) {
        vector = new float[dimension];
        projection = new Projection(dimension);
    }

    /** Quantizes the float32 vector at {@code vectorAddress}, relative to the one at {@code axisAddress}. */
    public void encodeLane(long block, int lane, long vectorAddress, long axisAddress, int tagSignature) {
        copyFloats(vectorAddress, vector);
        projection.projectVector(vector, axisAddress);
        int scaleBits = roundUpToBfloat16(findMaxMagnitude(projection.getResidual()) / MAX_WORD_VALUE);
        double scale = Float.intBitsToFloat(scaleBits);
        long column = block + (long) lane * Integer.BYTES;
        double error = scale * encodeComponents(column, projection.getResidual(), 1 / scale);
        // The first pass rounds at most dimension + 8 times, each by 2^-24 of |p| * |d| at most. Twice that also covers
        // the second-order terms.
        double roundingError = (vector.length + 8) * 0x1p-23 * (projection.getResidualNorm() + error);
        putInt(column + VectorBlock.SIGNATURE_ROW, tagSignature);
        putInt(column + VectorBlock.FACTOR_ROW, scaleBits | (roundUpToBfloat16(error + roundingError) >>> Short.SIZE));
        putInt(column + VectorBlock.COEFFICIENT_ROW, Float.floatToRawIntBits((float) projection.getCoefficient()));
    }

    private static double findMaxMagnitude(double[] values) {
        // Non-negative doubles order like their bits, and the integer maximum needs no NaN handling.
        long maxBits = Double.doubleToRawLongBits(MIN_MAGNITUDE);
        for (double value : values) {
            maxBits = Math.max(maxBits, Double.doubleToRawLongBits(value) & Long.MAX_VALUE);
        }
        return Double.longBitsToDouble(maxBits);
    }

    /** Stores the components times {@code multiplier}, and returns the norm of the error in the same unit. */
    private static double encodeComponents(long column, double[] components, double multiplier) {
        long squaredError = 0;
        long address = column + VectorBlock.COMPONENT_ROWS;
        for (int first = 0; first < components.length; first += COMPONENTS_PER_WORD) {
            int word = 0;
            for (int j = 0; j < COMPONENTS_PER_WORD; j++) {
                word >>>= Byte.SIZE;
                if (first + j < components.length) {
                    int target = (int) (components[first + j] * multiplier);
                    word |= (target - word + (1 << (CODE_SHIFT - 1))) & (-1 << CODE_SHIFT);
                    long error = (long) target - word;
                    squaredError += error * error;
                }
            }
            putInt(address, word);
            address += VectorBlock.ROW_BYTES;
        }
        return Math.sqrt((double) squaredError);
    }

    /** Returns the float32 bits of a bfloat16 that is greater than the positive {@code value}. */
    private static int roundUpToBfloat16(double value) {
        return (Float.floatToRawIntBits((float) value) + (1 << Short.SIZE)) & VectorBlock.BFLOAT16_MASK;
    }
}
