package io.relaymem.engine.query;

import static io.relaymem.engine.offheap.NativeMemory.equalsBytes;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import io.relaymem.engine.compat.ListCursorVersion1;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.VersionHistory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of a paged list. A memory's <em>list version</em> is its version at {@code startIndex}, and all pages are in
 * the order of list versions, so a write does not move a memory past the cursor. A cursor names no local state, so it
 * is valid on every node. Its text is the URL-safe Base64 of a format version, the fields and a checksum.
 *
 * @param allowsDuplicates whether list versions are lower bounds, so that a memory can be returned again. Once it is set,
 *     all later cursors keep it: an exact list version could lie before a cursor that has passed it.
 * @param startIndex the index of the first page
 * @param pageIndex the highest index of the pages so far
 * @param maxPendingVersion an upper bound of the list versions of the memories that follow the cursor and whose version is
 *     above {@code startIndex} and at most {@code pageIndex}; {@link VersionHistory#ABSENT} if there is none
 * @param version the list version of the last memory returned
 * @param id the id of that memory
 */
public record ListCursor(
        boolean allowsDuplicates, long startIndex, long pageIndex, long maxPendingVersion, long version, byte[] id) {

    /** The fields of {@link #FORMAT_VERSION}, for a list that allows duplicates. */
    private static final byte DUPLICATES_FORMAT_VERSION = 2;

    private static final byte FORMAT_VERSION = 3;
    private static final byte[] DUPLICATES_PREFIX =
            RecallRequest.DUPLICATES_CURSOR_PREFIX.getBytes(StandardCharsets.US_ASCII);
    private static final int FIXED_BYTES = 1 + 4 * Long.BYTES + Integer.BYTES;
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

    /**
     * Returns the {@code minIndex} with which to serve {@code request}. A page must not be older than the previous one,
     * because an older state lacks memories whose positions the cursor would pass.
     */
    public static long computeMinIndex(RecallRequest request) {
        ListCursor cursor =
                request.minIndex() != RecallRequest.LINEARIZABLE && request instanceof RecallRequest.ListByTags list
                        ? decodeOrNull(list.cursor())
                        : null;
        return cursor == null ? request.minIndex() : Math.max(request.minIndex(), cursor.pageIndex);
    }

    /** Returns whether the {@code minIndex} of {@code request}, or the {@code pageIndex} of its cursor, meets {@code condition}. */
    public static boolean namesIndex(RecallRequest request, LongPredicate condition) {
        ListCursor cursor = request instanceof RecallRequest.ListByTags list ? decodeOrNull(list.cursor()) : null;
        return condition.test(request.minIndex()) || (cursor != null && condition.test(cursor.pageIndex));
    }

    static ListCursor decode(byte[] text) {
        ListCursor cursor = decodeOrNull(text);
        if (cursor == null) {
            throw new RequestException(
                    ErrorCode.INVALID_ARGUMENT, "cursor is malformed: pass the cursor of the previous page unchanged");
        }
        return cursor;
    }

    /** Returns null if {@code text} is null or malformed. */
    static @Nullable ListCursor decodeOrNull(byte @Nullable [] text) {
        if (text == null) {
            return null;
        }
        boolean hasPrefix = Arrays.mismatch(text, DUPLICATES_PREFIX) == DUPLICATES_PREFIX.length;
        byte[] bytes;
        try {
            bytes = Base64.getUrlDecoder()
                    .decode(hasPrefix ? Arrays.copyOfRange(text, DUPLICATES_PREFIX.length, text.length) : text);
        } catch (IllegalArgumentException notBase64) {
            return null;
        }
        ByteBuffer input = Buffers.wrap(bytes);
        if (bytes.length <= ListCursorVersion1.FIXED_BYTES
                || input.getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes)) {
            return null;
        }
        byte formatVersion = input.get();
        if (formatVersion == ListCursorVersion1.FORMAT_VERSION) {
            return ListCursorVersion1.decode(input);
        }
        return (formatVersion != FORMAT_VERSION && formatVersion != DUPLICATES_FORMAT_VERSION)
                        || bytes.length <= FIXED_BYTES
                ? null
                : new ListCursor(
                        hasPrefix || formatVersion == DUPLICATES_FORMAT_VERSION,
                        input.getLong(),
                        input.getLong(),
                        input.getLong(),
                        input.getLong(),
                        Buffers.readArray(input, bytes.length - FIXED_BYTES));
    }

    byte[] encode() {
        byte[] bytes = new byte[FIXED_BYTES + id.length];
        Buffers.wrap(bytes)
                .put(allowsDuplicates ? DUPLICATES_FORMAT_VERSION : FORMAT_VERSION)
                .putLong(startIndex)
                .putLong(pageIndex)
                .putLong(maxPendingVersion)
                .putLong(version)
                .put(id)
                .putInt(computeChecksum(bytes));
        return ENCODER.encode(bytes);
    }

    /**
     * Returns the index above which a page that reaches down to {@code minListVersion} must look for rewritten memories.
     * Most pages need only the writes since the previous page.
     */
    long selectBaseIndex(long minListVersion) {
        return maxPendingVersion == VersionHistory.ABSENT || maxPendingVersion < minListVersion
                ? pageIndex
                : startIndex;
    }

    /** Returns whether {@code record} is unchanged since {@code startIndex} and belongs to a later page. */
    boolean precedesRecord(long record) {
        return precedesRecord(record, MemoryRecord.getVersion(record));
    }

    boolean precedesRecord(long record, long listVersion) {
        return listVersion < version
                || (listVersion == version && Arrays.compareUnsigned(MemoryRecord.copyId(record), id) > 0);
    }

    boolean hasIdOf(long record) {
        return equalsBytes(MemoryRecord.getIdAddress(record), MemoryRecord.getIdLength(record), id);
    }

    private static int computeChecksum(byte[] bytes) {
        return StableHash.HASHER.hashBytesToInt(bytes, 0, bytes.length - Integer.BYTES);
    }
}
