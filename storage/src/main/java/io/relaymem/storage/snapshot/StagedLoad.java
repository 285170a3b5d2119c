package io.relaymem.storage.snapshot;

import io.relaymem.storage.file.CorruptionException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a snapshot's state during its download, beside the state machine's current one. The bytes are not verified
 * yet, so malformed ones only cancel this load; the download's checksums, or a later {@link SnapshotLoad}, find the cause.
 */
final class StagedLoad {
    private static final Logger LOG = LoggerFactory.getLogger(StagedLoad.class);

    private SnapshotContent.@Nullable Restore restore;

    /** Without a {@code restore}, the load starts as cancelled. */
    StagedLoad(SnapshotContent.@Nullable Restore restore) {
        this.restore = restore;
    }

    void beginPart(long id) {
        runStep(target -> target.beginPart(id));
    }

    void writeBytes(ByteBuffer bytes) {
        runStep(target -> target.write(bytes));
    }

    /** Follows the download's checksums. Throws if this load has taken all bytes and cannot finish. */
    void verifyState() throws CorruptionException {
        try {
            if (restore != null) {
                restore.verifyState();
            }
        } catch (IllegalArgumentException error) {
            throw new CorruptionException("the downloaded snapshot", error);
        }
    }

    boolean isCancelled() {
        return restore == null;
    }

    /** Passes the verified state to the state machine. Its download must be committed. */
    void finishLoad(SnapshotContent.PartFiles files) {
        Objects.requireNonNull(restore, "there is no snapshot to load").setPartFiles(files);
        restore.finish();
        restore = null;
    }

    void cancelLoad() {
        if (restore != null) {
            restore.cancel();
            restore = null;
        }
    }

    private void runStep(Consumer<SnapshotContent.Restore> step) {
        try {
            if (restore != null) {
                step.accept(restore);
            }
        } catch (IllegalArgumentException error) {
            LOG.warn("Cannot load the snapshot during its download: {}", error.toString());
            cancelLoad();
        }
    }
}
