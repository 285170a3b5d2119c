package io.relaymem.storage;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The configuration that is fixed when a cluster is created. Stored entries and votes are valid only under these values.
 *
 * @param slots the cluster's hash slots in a canonical ASCII form, such as {@code 0-8191}
 */
public record ClusterParameters(int nodeCount, int dimension, String slots) {
    /** Consumes the remainder of {@code input}. */
    public static ClusterParameters decode(ByteBuffer input) {
        return new ClusterParameters(
                input.getInt(),
                input.getInt(),
                StandardCharsets.US_ASCII.decode(input).toString());
    }

    public int getEncodedSize() {
        return 2 * Integer.BYTES + slots.length();
    }

    public void encode(ByteBuffer output) {
        output.putInt(nodeCount).putInt(dimension).put(slots.getBytes(StandardCharsets.US_ASCII));
    }

    @Override
    public String toString() {
        return nodeCount + " nodes, dimension " + dimension + " and the slots " + slots;
    }
}
