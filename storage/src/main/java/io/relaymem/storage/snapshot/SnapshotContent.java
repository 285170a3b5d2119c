package io.relaymem.storage.snapshot;

import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.storage.file.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state machine as the snapshot store sees it: an ordered list of parts, each an opaque stream of bytes. */
public interface SnapshotContent {
    /** Captures the current state, on the replica's thread. If {@code full}, no part holds data that was removed. */
    Capture beginCapture(boolean full);

    /** Starts to replace the state with that of the snapshot described by {@code snapshot}. */
    Restore beginRestore(SnapshotDescriptor snapshot);

    /**
     * Like {@link #beginRestore}, but the current state stays in use until {@link Restore#finish}. Returns null unless
     * that state is empty, because both are in memory meanwhile.
     */
    default @Nullable Restore beginStagedRestore(SnapshotDescriptor snapshot) {
        return null;
    }

    /** A part. If {@code retained}, it equals the part {@code id} of the last committed or restored snapshot. */
    record Part(long id, boolean retained) {}

    /** Opens the parts of a stored snapshot for reads at any offset, by any threads. */
    interface PartFiles {
        DiskFile openPart(long id) throws IOException;
    }

    /** A captured state. It ends with one call of {@link #commit} or {@link #abort}. */
    interface Capture {
        List<Part> getParts();

        /** Copies the next bytes of the parts that are not retained. Returns -1 once at the end of each. */
        int read(ByteBuffer target);

        /** Precedes {@link #commit}. The files stay readable until a later commit has returned, or a restore has begun. */
        default void setPartFiles(PartFiles files) {}

        void commit();

        void abort();
    }

    /** Receives all parts in order. Its methods throw {@link IllegalArgumentException} for malformed content. */
    interface Restore {
        void beginPart(long id);

        void write(ByteBuffer source);

        /** Follows the last part, and throws what {@link #finish} would, without replacing the current state. */
        void verifyState();

        /** Like {@link Capture#setPartFiles}, before {@link #finish}. */
        default void setPartFiles(PartFiles files) {}

        void finish();

        /** Frees what an unfinished restore has built. */
        void cancel();
    }
}
