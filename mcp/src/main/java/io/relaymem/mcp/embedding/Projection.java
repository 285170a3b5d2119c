package io.relaymem.mcp.embedding;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * A linear map of the local model's vectors to fewer dimensions. Its encoding is a version byte, then each axis as big-endian float16 values.
 *
 * @param axes in descending order of importance
 */
record Projection(float[][] axes) {
    /** Part of the model's tag on each memory. It must increase when the axes change. */
    static final byte VERSION = 1;

    private static final String RESOURCE_NAME = "principal-axes.bin";
    private static final int VECTOR_BYTES = LocalModel.DIMENSION * Short.BYTES;

    /** Loads the principal axes that {@code ProjectionFitter} computed. */
    static Projection loadPrincipalAxes() {
        try (InputStream input = Objects.requireNonNull(Projection.class.getResourceAsStream(RESOURCE_NAME))) {
            ByteBuffer bytes = ByteBuffer.wrap(input.readAllBytes());
            if (bytes.get() != VERSION) {
                throw new IOException(RESOURCE_NAME + " must have version " + VERSION);
            }
            float[][] axes = new float[bytes.remaining() / VECTOR_BYTES][];
            Arrays.setAll(axes, _ -> readVector(bytes));
            return new Projection(axes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    byte[] encode() {
        ByteBuffer bytes = ByteBuffer.allocate(1 + axes.length * VECTOR_BYTES).put(VERSION);
        for (float[] axis : axes) {
            writeVector(axis, bytes);
        }
        return bytes.array();
    }

    /** Returns the coordinates on the first {@code dimension} axes, padded with zeros if there are fewer axes. */
    float[] projectVector(float[] vector, int dimension) {
        float[] projected = new float[dimension];
        for (int axis = 0; axis < Math.min(dimension, axes.length); axis++) {
            for (int i = 0; i < vector.length; i++) {
                projected[axis] += vector[i] * axes[axis][i];
            }
        }
        return projected;
    }

    private static float[] readVector(ByteBuffer bytes) {
        float[] vector = new float[LocalModel.DIMENSION];
        for (int i = 0; i < vector.length; i++) {
            vector[i] = Float.float16ToFloat(bytes.getShort());
        }
        return vector;
    }

    private static void writeVector(float[] vector, ByteBuffer bytes) {
        for (float component : vector) {
            bytes.putShort(Float.floatToFloat16(component));
        }
    }
}
