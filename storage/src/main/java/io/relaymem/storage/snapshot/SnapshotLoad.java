package io.relaymem.storage.snapshot;

import io.relaymem.storage.StorageException;
import io.relaymem.storage.StorageListener;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a stored snapshot to the state machine in steps of one verified block. */
final class SnapshotLoad {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotLoad.class);

    private final long startNanos = System.nanoTime();
    private final SnapshotManifest manifest;
    private final SnapshotContent.Restore restore;
    private final ReadAheadReader reader;
    private final StorageListener listener;
    private int partIndex;
    private int blockIndex;
    private long doneBytes;

    SnapshotLoad(SnapshotManifest manifest, SnapshotContent content, ReadAheadReader reader, StorageListener listener) {
        this.manifest = manifest;
        this.restore = content.beginRestore(manifest.getDescriptor());
        this.reader = reader;
        this.listener = listener;
    }

    /** Returns the restore, which the caller finishes or cancels. */
    SnapshotContent.Restore getRestore() {
        return restore;
    }

    /** Returns true once the restore holds the whole snapshot and matches its digest. */
    boolean loadNextBlock() throws IOException {
        try {
            if (partIndex == manifest.getParts().size()) {
                restore.verifyState();
                LOG.info(
                        "Loaded a snapshot of {} bytes in {} ms",
                        doneBytes,
                        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
                return true;
            }
            loadBlock(manifest.getParts().get(partIndex));
            return false;
        } catch (IllegalArgumentException error) {
            // The checksums matched, so the cause is the configuration or the release, and probably affects all nodes.
            throw new StorageException("the snapshot is intact but cannot be loaded", error);
        }
    }

    private void loadBlock(PartFile part) throws IOException {
        if (blockIndex == 0) {
            restore.beginPart(part.summary().id());
        }
        if (blockIndex == part.blockChecksums().length) {
            partIndex++;
            blockIndex = 0;
            return;
        }
        ByteBuffer block = reader.readBlock(part, blockIndex++);
        doneBytes += block.remaining();
        restore.write(block);
        listener.onLoadProgress("snapshot", doneBytes, manifest.getDescriptor().byteCount());
    }
}
