package io.relaymem.storage;

import io.relaymem.storage.wal.Witness;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a running node's witness again after its deletion, which would otherwise make the next start unverified. */
final class WitnessRestorer implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessRestorer.class);

    private final StorageContext context;
    private final Witness witness;
    private final AtomicBoolean checkScheduled = new AtomicBoolean();

    // Confined to the WAL executor.
    private final Deque<Closeable> restoredFiles = new ArrayDeque<>();
    private boolean hasFailed;

    WitnessRestorer(StorageContext context, Witness witness) {
        this.context = context;
        this.witness = witness;
    }

    void submitCheck() {
        if (!checkScheduled.getAndSet(true)) {
            context.submitWalTask(this::restoreIfDeleted);
        }
    }

    @Override
    public void close() {
        NodeStorage.closeAll(restoredFiles);
    }

    private void restoreIfDeleted() {
        checkScheduled.set(false);
        DataDirectory directory = context.getDirectory();
        Deque<Closeable> openedFiles = new ArrayDeque<>();
        try {
            if (hasFailed || !Witness.exists(directory.disk(), directory.config())) {
                witness.replaceFile(NodeStorage.openWitnessFile(directory, openedFiles));
                NodeStorage.closeAll(restoredFiles);
                restoredFiles.push(openedFiles.pop());
                hasFailed = false;
                LOG.warn("Restored the deleted witness {}", directory.config().getWitnessFile());
            }
        } catch (IOException | StorageException error) {
            if (!hasFailed) {
                LOG.warn("Cannot restore the deleted witness, so a restart counts as a reboot: {}", error.toString());
            }
            hasFailed = true;
            NodeStorage.closeAll(openedFiles);
        }
    }
}
