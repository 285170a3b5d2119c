package io.relaymem.storage.snapshot;

import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.StorageContext;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.OpenMode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes part files in bounded steps on the snapshot executor. Freeing gigabytes in one call would block that executor
 * for seconds, and delay the WAL's fsyncs behind the discards.
 */
final class PartDeleter {
    private static final Logger LOG = LoggerFactory.getLogger(PartDeleter.class);
    private static final int BLOCKS_PER_STEP = 16;

    private final StorageContext context;
    private final DataDirectory directory;
    private final TreeSet<Long> fileNumbers = new TreeSet<>();
    private final List<Consumer<Boolean>> callbacks = new ArrayList<>();
    private boolean stepScheduled;
    private boolean hasFailed;

    PartDeleter(StorageContext context) {
        this.context = context;
        this.directory = context.getDirectory();
    }

    /** Runs the first step at once. {@code callback} receives whether these and all earlier files are deleted. */
    void deleteFiles(List<Long> numbers, Consumer<Boolean> callback) {
        fileNumbers.addAll(numbers);
        callbacks.add(callback);
        if (!stepScheduled) {
            runStep();
        }
    }

    private void runStep() {
        try {
            freeBytes((long) BLOCKS_PER_STEP * context.getLimits().partBlockBytes());
        } catch (IOException error) {
            LOG.warn("Cannot delete an unreferenced snapshot part: {}", error.toString());
            fileNumbers.removeFirst();
            hasFailed = true;
        }
        stepScheduled = !fileNumbers.isEmpty();
        if (stepScheduled) {
            context.submitSnapshotTask(this::runStep);
            return;
        }
        boolean succeeded = !hasFailed;
        hasFailed = false;
        while (!callbacks.isEmpty()) {
            callbacks.removeFirst().accept(succeeded);
        }
    }

    private void freeBytes(long byteCount) throws IOException {
        for (long remainingBytes = byteCount; remainingBytes > 0 && !fileNumbers.isEmpty(); ) {
            String name = PartFile.getFileName(fileNumbers.getFirst());
            long size = directory.getFileSize(name);
            if (size <= remainingBytes) {
                directory.deleteBulkFile(name);
                fileNumbers.removeFirst();
            } else {
                try (DiskFile file = directory.openFile(name, OpenMode.BULK)) {
                    file.truncate(size - remainingBytes);
                }
            }
            remainingBytes -= size;
        }
    }
}
