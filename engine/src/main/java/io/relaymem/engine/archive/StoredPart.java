package io.relaymem.engine.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A part of the last committed or restored snapshot, which the engine reads in place. Several threads may read at once. */
public interface StoredPart extends Closeable {
    /** Fills the remainder of {@code target} from {@code offset}. */
    void read(ByteBuffer target, long offset) throws IOException;

    @Override
    default void close() throws IOException {}

    /** Opens the parts of one snapshot. Each must stay readable until the engine closes it. */
    interface Source {
        /** The source of a snapshot whose owner has named none. */
        Source NONE = partId -> {
            throw new IOException("no source was set for snapshot part " + partId);
        };

        StoredPart openPart(long partId) throws IOException;
    }
}
