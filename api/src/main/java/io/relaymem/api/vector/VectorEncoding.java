package io.relaymem.api.vector;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The stored form of a {@code float16} or {@code int8} vector. Each component is exactly its code times its scale, in float32,
 * and encoding those values again gives the same ones. See journal/vector-types.md.
 *
 * <pre>
 * inverse norm (4) | scales (4 each): one for float16, one for each 64 components of int8 | codes
 * </pre>
 *
 * <p>The inverse norm only serves the estimate of a score. It is NaN if that could overflow or underflow.
 */
public final class VectorEncoding {
    public static final int INVERSE_NORM = 0;
    public static final int SCALES = Float.BYTES;

    /** The components that share a scale. One large component, as many models have, costs only these their precision. */
    public static final int BLOCK_SIZE = 64;

    private static final int MAX_CODE = 127;

    /** With 17 significant bits, the product of a scale and a code is exact. */
    private static final int SCALE_MASK = -1 << 7;

    // Within these exponents of the largest component, the scale of float16 is 1.
    private static final int MIN_UNSCALED_EXPONENT = -6;
    private static final int MAX_UNSCALED_EXPONENT = 14;

    /** The largest float16 value below 2, so that no scaled component rounds up to infinity. */
    private static final float MAX_SCALED_VALUE = 2 - 0x1p-10f;

    private static final double MAX_ESTIMATED_NORM = 1e18;

    private VectorEncoding() {}

    public static int getByteCount(VectorType type, int dimension) {
        return getCodesOffset(type, dimension) + (type == VectorType.INT8 ? dimension : dimension * Short.BYTES);
    }

    public static int getCodesOffset(VectorType type, int dimension) {
        return SCALES + Float.BYTES * (type == VectorType.INT8 ? Math.ceilDiv(dimension, BLOCK_SIZE) : 1);
    }

    /** Encodes a finite vector that is not all zero. The result is not all zero either. */
    public static byte[] encodeVector(VectorType type, float[] vector) {
        return encodeAndRound(type, vector.clone());
    }

    /** Returns the values that a node stores and returns for {@code vector}. */
    public static float[] roundVector(VectorType type, float[] vector) {
        float[] rounded = vector.clone();
        if (type != VectorType.FLOAT32) {
            var _ = encodeAndRound(type, rounded);
        }
        return rounded;
    }

    /** Also replaces the components of {@code vector} by their stored values. */
    private static byte[] encodeAndRound(VectorType type, float[] vector) {
        ByteBuffer output =
                ByteBuffer.allocate(getByteCount(type, vector.length)).order(ByteOrder.LITTLE_ENDIAN);
        output.position(getCodesOffset(type, vector.length));
        double norm = Math.sqrt(type == VectorType.INT8 ? encodeInt8(vector, output) : encodeFloat16(vector, output));
        boolean isExtreme = norm > MAX_ESTIMATED_NORM || norm < 1 / MAX_ESTIMATED_NORM;
        return output.putFloat(INVERSE_NORM, isExtreme ? Float.NaN : (float) (1 / norm))
                .array();
    }

    /** Like {@link #encodeFloat16}, returns the squared norm of the stored values. */
    private static double encodeInt8(float[] vector, ByteBuffer output) {
        double squaredNorm = 0;
        for (int start = 0; start < vector.length; start += BLOCK_SIZE) {
            int end = Math.min(vector.length, start + BLOCK_SIZE);
            float scale = computeInt8Scale(findMaxMagnitude(vector, start, end));
            output.putFloat(SCALES + start / BLOCK_SIZE * Float.BYTES, scale);
            double multiplier = 1.0 / scale;
            int squaredCodes = 0;
            for (int i = start; i < end; i++) {
                int code = Math.max(-MAX_CODE, Math.min(MAX_CODE, (int) Math.rint(vector[i] * multiplier)));
                output.put((byte) code);
                vector[i] = scale * code;
                squaredCodes += code * code;
            }
            squaredNorm += (double) scale * scale * squaredCodes;
        }
        return squaredNorm;
    }

    /** Rounds down, so that the largest component always gets {@link #MAX_CODE} and never overflows. */
    private static float computeInt8Scale(float maxMagnitude) {
        float scale = maxMagnitude == 0 ? 1 : maxMagnitude / MAX_CODE;
        if (scale >= Float.MIN_NORMAL) {
            return Float.intBitsToFloat(Float.floatToRawIntBits(scale) & SCALE_MASK);
        }
        // A subnormal scale has too few bits to round down. With a power of two, a second encoding changes nothing.
        float power = Float.MIN_VALUE;
        while (power * MAX_CODE < maxMagnitude) {
            power *= 2;
        }
        return power;
    }

    private static double encodeFloat16(float[] vector, ByteBuffer output) {
        int exponent = Math.getExponent((double) findMaxMagnitude(vector, 0, vector.length));
        boolean isScaled = exponent < MIN_UNSCALED_EXPONENT || exponent > MAX_UNSCALED_EXPONENT;
        float scale = isScaled ? Math.scalb(1f, exponent) : 1;
        float limit = isScaled ? MAX_SCALED_VALUE : Float.MAX_VALUE;
        output.putFloat(SCALES, scale);
        double squaredNorm = 0;
        for (int i = 0; i < vector.length; i++) {
            short code = Float.floatToFloat16(Math.max(-limit, Math.min(limit, vector[i] / scale)));
            output.putShort(code);
            vector[i] = scale * Float.float16ToFloat(code);
            squaredNorm += (double) vector[i] * vector[i];
        }
        return squaredNorm;
    }

    private static float findMaxMagnitude(float[] vector, int start, int end) {
        float maxMagnitude = 0;
        for (int i = start; i < end; i++) {
            maxMagnitude = Math.max(maxMagnitude, Math.abs(vector[i]));
        }
        return maxMagnitude;
    }
}
