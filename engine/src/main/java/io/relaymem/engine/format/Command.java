package io.relaymem.engine.format;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.compat.CommandRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A write as the log stores it: a header, the namespace, and the mutations.
 *
 * @param version the format version, which also selects the rules by which the command is applied
 * @param slot the hash slot of {@code namespace}
 * @param keyPrefix the first 8 bytes of the request key, which is a fingerprint of the namespace and the request id
 * @param keySuffix the other 4 bytes of the request key
 * @param requestTimeMs the time in a UUIDv7 request id, or {@link #NO_REQUEST_TIME}
 * @param contentHash a hash of the encoded mutations, which detects a request id that is reused with other contents
 */
public record Command(
        int version,
        byte[] namespace,
        int slot,
        long keyPrefix,
        int keySuffix,
        long requestTimeMs,
        long contentHash,
        List<Mutation> mutations) {
    public static final int REQUEST_KEY_BYTES = 12;
    public static final long NO_REQUEST_TIME = -1;

    /** The version that this build writes, and the highest that it applies. */
    public static final byte FORMAT_VERSION = 4;

    /** The first byte of a slot move's command, which has none of this class's fields. */
    public static final byte MOVE_MARKER = (byte) 0x80;

    /** The request-id table stores a batch's count in 10 bits. */
    private static final int MAX_MUTATION_COUNT = 1_023;

    private static final int MIN_MUTATION_BYTES = Mutation.HEADER_BYTES + MemoryBody.HEADER_BYTES;

    // Offsets in the header, which starts with the format version.
    private static final int REQUEST_KEY = 1;
    private static final int REQUEST_TIME = REQUEST_KEY + REQUEST_KEY_BYTES;
    private static final int CONTENT_HASH = REQUEST_TIME + Long.BYTES;
    private static final int NAMESPACE_LENGTH = CONTENT_HASH + Long.BYTES;
    private static final int HEADER_BYTES = NAMESPACE_LENGTH + Short.BYTES;

    public static byte[] encode(byte[] namespace, byte[] requestKey, long requestTimeMs, List<Mutation> mutations) {
        int contentOffset = HEADER_BYTES + namespace.length;
        int contentLength = 0;
        for (Mutation mutation : mutations) {
            contentLength += mutation.getEncodedSize();
        }
        byte[] command = new byte[contentOffset + contentLength];
        UnsafeBuffer output = new UnsafeBuffer(command);
        int offset = contentOffset;
        for (Mutation mutation : mutations) {
            mutation.encode(output, offset);
            offset += mutation.getEncodedSize();
        }
        output.putByte(0, FORMAT_VERSION);
        output.putBytes(REQUEST_KEY, requestKey);
        output.putLong(REQUEST_TIME, requestTimeMs);
        output.putLong(CONTENT_HASH, StableHash.HASHER.hashBytesToLong(command, contentOffset, contentLength));
        output.putChar(NAMESPACE_LENGTH, (char) namespace.length);
        output.putBytes(HEADER_BYTES, namespace);
        return command;
    }

    /** Gives {@code target} the {@link #contentHash} of {@code source}. Both are encoded commands. */
    public static void copyContentHash(byte[] source, byte[] target) {
        System.arraycopy(source, CONTENT_HASH, target, CONTENT_HASH, Long.BYTES);
    }

    /** Returns the command, whose bodies are views of {@code input}, or null if it is malformed or truncated. */
    public static @Nullable Command decode(UnsafeBuffer input, int dimension) {
        return decode(input, readSlot(input), dimension);
    }

    /** Like {@link #decode(UnsafeBuffer, int)}, for a caller that has the result of {@link #readSlot}. */
    public static @Nullable Command decode(UnsafeBuffer input, int slot, int dimension) {
        if (input.capacity() < HEADER_BYTES
                || input.getByte(0) < CommandRules.VERSION_2
                || input.getByte(0) > FORMAT_VERSION) {
            return null;
        }
        int namespaceLength = input.getChar(NAMESPACE_LENGTH);
        List<Mutation> mutations = decodeMutations(input, HEADER_BYTES + namespaceLength, dimension);
        if (mutations == null) {
            return null;
        }
        return new Command(
                input.getByte(0),
                Buffers.copyRange(input, HEADER_BYTES, namespaceLength),
                slot,
                input.getLong(REQUEST_KEY),
                input.getInt(REQUEST_KEY + Long.BYTES),
                input.getLong(REQUEST_TIME),
                input.getLong(CONTENT_HASH),
                mutations);
    }

    /** Returns the {@link #slot} of an encoded command. For a malformed one, it returns any slot. */
    public static int readSlot(UnsafeBuffer input) {
        return HashSlots.computeSlot(readNamespace(input));
    }

    /** Returns the {@link #namespace} of an encoded command. For a malformed one, it is empty. */
    public static byte[] readNamespace(UnsafeBuffer input) {
        if (input.capacity() < HEADER_BYTES || input.getChar(NAMESPACE_LENGTH) > input.capacity() - HEADER_BYTES) {
            return new byte[0];
        }
        return Buffers.copyRange(input, HEADER_BYTES, input.getChar(NAMESPACE_LENGTH));
    }

    /**
     * Returns the header and the namespace of an encoded command, which suffice to answer a repeat. It leaves an unfiltered
     * forget-all whole: that has no data, and a version 2 result recognizes it only by its mutation.
     */
    public static byte[] stripMutations(byte[] command) {
        if (command.length < HEADER_BYTES || !CommandRules.canBeStripped(command[0])) {
            return command;
        }
        int contentOffset = HEADER_BYTES + new UnsafeBuffer(command).getChar(NAMESPACE_LENGTH);
        boolean hasData = command.length - contentOffset > Mutation.HEADER_BYTES;
        return hasData ? Arrays.copyOf(command, contentOffset) : command;
    }

    /** Returns the {@link #requestTimeMs} of an encoded command. */
    public static long readRequestTimeMs(byte[] command) {
        return readRequestTimeMs(new UnsafeBuffer(command));
    }

    /** Returns the {@link #requestTimeMs} of an encoded command. */
    public static long readRequestTimeMs(UnsafeBuffer input) {
        return input.capacity() < HEADER_BYTES || input.getByte(0) == MOVE_MARKER
                ? NO_REQUEST_TIME
                : input.getLong(REQUEST_TIME);
    }

    /** Returns whether a mutation of an encoded command has a TTL, or given times, which can include an expiry time. */
    public static boolean hasTtl(byte[] command) {
        return countMutations(new UnsafeBuffer(command), Mutation::hasTtlAt) > 0;
    }

    /** Returns the number of updates in an encoded command. */
    public static int countUpdates(byte[] command) {
        return countMutations(new UnsafeBuffer(command), Mutation::isUpdateAt);
    }

    /** Returns whether an encoded command has a remember or an update. */
    public static boolean storesContent(UnsafeBuffer input) {
        return countMutations(input, Mutation::storesContentAt) > 0;
    }

    /** Returns the version of an encoded command, or 0 if it is empty. */
    public static int readVersion(UnsafeBuffer input) {
        return input.capacity() > 0 ? input.getByte(0) : 0;
    }

    /** Returns an upper bound of the logical bytes that a command of {@code length} bytes adds. */
    public static long computeMaxGrowthBytes(int length) {
        return length + (long) computeMaxMutationCount(length) * (MemoryBody.FIXED_LOGICAL_BYTES - MIN_MUTATION_BYTES);
    }

    /** Returns an upper bound of the memories that a command of {@code length} bytes can store. */
    public static int computeMaxMutationCount(int length) {
        return Math.min(MAX_MUTATION_COUNT, length / MIN_MUTATION_BYTES);
    }

    /** Returns whether this is a result of {@link #stripMutations}, and so cannot be executed. */
    public boolean isStripped() {
        return CommandRules.canBeStripped(version) && mutations.isEmpty();
    }

    /** Returns whether this is a forget-all, with or without a filter. */
    public boolean isForgetAll() {
        return !mutations.isEmpty() && mutations.getFirst().isForgetAll();
    }

    public boolean hasForgetByFilter() {
        for (int i = 0; i < mutations.size(); i++) {
            if (mutations.get(i).kind() == Mutation.Kind.FORGET_MATCHING) {
                return true;
            }
        }
        return false;
    }

    /** Returns {@link #keyPrefix} with the slot in its low 14 bits. */
    public long getSlottedKeyPrefix() {
        return (keyPrefix & -HashSlots.SLOT_COUNT) | slot;
    }

    private static @Nullable List<Mutation> decodeMutations(UnsafeBuffer input, int startOffset, int dimension) {
        List<Mutation> mutations = new ArrayList<>(1);
        for (int offset = startOffset; offset != input.capacity(); ) {
            Mutation mutation = Mutation.decode(input, offset, dimension);
            if (mutation == null || mutations.size() == MAX_MUTATION_COUNT) {
                return null;
            }
            mutations.add(mutation);
            offset += mutation.getEncodedSize();
        }
        return mutations;
    }

    /** Reads only the headers, and accepts a malformed command. */
    private static int countMutations(UnsafeBuffer input, Mutation.HeaderPredicate condition) {
        if (input.capacity() < HEADER_BYTES || input.getByte(0) == MOVE_MARKER) {
            return 0;
        }
        int count = 0;
        for (long offset = (long) HEADER_BYTES + input.getChar(NAMESPACE_LENGTH);
                offset <= input.capacity() - Mutation.HEADER_BYTES;
                offset += Mutation.readEncodedSize(input, (int) offset)) {
            count += condition.test(input, (int) offset) ? 1 : 0;
        }
        return count;
    }
}
