package io.relaymem.engine.format;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A write as the log stores it.
 *
 * @param requestKey a fingerprint of the namespace and the request id
 * @param requestTimeMs the time in a UUIDv7 request id, or {@link #NO_REQUEST_TIME}
 * @param contentHash a hash of the encoded mutations, which detects a request id that is reused with other contents
 */
public record Command(
        byte[] namespace, byte[] requestKey, long requestTimeMs, int contentHash, List<Mutation> mutations) {
    public static final int REQUEST_KEY_BYTES = 12;
    public static final long NO_REQUEST_TIME = -1;

    private static final byte FORMAT_VERSION = 1;

    public static byte[] encode(byte[] namespace, byte[] requestKey, long requestTimeMs, List<Mutation> mutations) {
        int contentOffset = 1 + Short.BYTES + namespace.length + REQUEST_KEY_BYTES + Long.BYTES + Integer.BYTES;
        int contentLength = 0;
        for (Mutation mutation : mutations) {
            contentLength += mutation.getEncodedSize();
        }
        byte[] command = new byte[contentOffset + contentLength];
        ByteBuffer output = Buffers.wrap(command).position(contentOffset);
        for (Mutation mutation : mutations) {
            mutation.encode(output);
        }
        output.rewind().put(FORMAT_VERSION).putChar((char) namespace.length).put(namespace);
        output.put(requestKey).putLong(requestTimeMs);
        output.putInt(StableHash.HASHER.hashBytesToInt(command, contentOffset, contentLength));
        return command;
    }

    /**
     * Decodes all remaining bytes of {@code input}.
     *
     * @throws IllegalArgumentException if the command is malformed
     * @throws java.nio.BufferUnderflowException if it is truncated
     */
    public static Command decode(ByteBuffer input, int dimension) {
        byte version = input.get();
        if (version != FORMAT_VERSION) {
            throw new IllegalArgumentException("command format version is " + version + ", expected " + FORMAT_VERSION);
        }
        byte[] namespace = Buffers.readArray(input, input.getChar());
        byte[] requestKey = Buffers.readArray(input, REQUEST_KEY_BYTES);
        long requestTimeMs = input.getLong();
        int contentHash = input.getInt();
        List<Mutation> mutations = new ArrayList<>(1);
        while (input.hasRemaining()) {
            mutations.add(Mutation.decode(input, dimension));
        }
        return new Command(namespace, requestKey, requestTimeMs, contentHash, mutations);
    }
}
