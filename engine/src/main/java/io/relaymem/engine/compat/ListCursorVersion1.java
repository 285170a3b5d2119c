package io.relaymem.engine.compat;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.query.ListCursor;
import io.relaymem.engine.store.VersionHistory;
import java.nio.ByteBuffer;

/** The list cursor of release 0.1.0: the format version, the version and the id of the last memory, and a checksum. */
public final class ListCursorVersion1 {
    public static final byte FORMAT_VERSION = 1;

    /** No later format has fewer bytes beside the id. */
    public static final int FIXED_BYTES = 1 + Long.BYTES + Integer.BYTES;

    private ListCursorVersion1() {}

    /** Decodes the fields that follow the format version. They name no start index, so the list allows duplicates. */
    public static ListCursor decode(ByteBuffer input) {
        long version = input.getLong();
        byte[] id = Buffers.readArray(input, input.remaining() - Integer.BYTES);
        return new ListCursor(true, version, version, VersionHistory.ABSENT, version, id);
    }
}
