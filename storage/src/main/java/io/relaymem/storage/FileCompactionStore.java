package io.relaymem.storage;

import io.relaymem.consensus.port.CompactionStore;
import io.relaymem.storage.file.CorruptionException;
import io.relaymem.storage.snapshot.FileSnapshotStore;
import io.relaymem.storage.wal.WalEraser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the steps of a compaction on the WAL, the snapshot parts and the quarantine, and stores its time. */
final class FileCompactionStore implements CompactionStore {
    private static final Logger LOG = LoggerFactory.getLogger(FileCompactionStore.class);
    private static final String MANIFEST = "compaction.manifest";

    /** The start of the last compaction, and the time of the first check that found deletable files in quarantine. */
    private record Times(long compactionMs, long quarantineMs) {}

    private final StorageContext context;
    private final DataDirectory directory;
    private final WalEraser wal;
    private final FileSnapshotStore snapshots;
    private final Quarantine quarantine;
    private final long storedTimeMs;

    // Confined to the housekeeping executor.
    private long compactionMs;
    private long quarantineMs;

    FileCompactionStore(StorageContext context, WalEraser wal, FileSnapshotStore snapshots, Quarantine quarantine)
            throws IOException {
        this.context = context;
        this.directory = context.getDirectory();
        this.wal = wal;
        this.snapshots = snapshots;
        this.quarantine = quarantine;
        Times times = readTimes(directory);
        this.storedTimeMs = times.compactionMs();
        this.compactionMs = times.compactionMs();
        this.quarantineMs = times.quarantineMs();
    }

    @Override
    public long getStoredTimeMs() {
        return storedTimeMs;
    }

    @Override
    public boolean hasQuarantine() {
        return quarantine.getNewestDirectory() != null;
    }

    @Override
    public void startCleanSegments(Consumer<Boolean> callback) {
        wal.startCleanSegments(started -> submitResult(callback, started));
    }

    @Override
    public void deleteObsoleteFiles(Consumer<Boolean> callback) {
        wal.deleteEarlierSegments(segmentsDeleted ->
                snapshots.deleteReplacedParts(partsDeleted -> submitResult(callback, segmentsDeleted && partsDeleted)));
    }

    @Override
    public void finishCompaction(long startMs, long quarantineRetentionMs, Consumer<Boolean> callback) {
        context.submitHousekeepingTask(
                () -> submitResult(callback, storeTimes(startMs, startMs, quarantineRetentionMs)));
    }

    @Override
    public void checkQuarantine(long nowMs, long quarantineRetentionMs, Consumer<Boolean> callback) {
        context.submitHousekeepingTask(
                () -> submitResult(callback, storeTimes(compactionMs, nowMs, quarantineRetentionMs)));
    }

    private boolean storeTimes(long startMs, long nowMs, long quarantineRetentionMs) {
        try {
            expireQuarantine(nowMs, quarantineRetentionMs);
            ByteBuffer payload =
                    Buffers.allocate(2 * Long.BYTES).putLong(startMs).putLong(quarantineMs);
            directory.stageManifest(MANIFEST, payload.flip());
            // This also makes the deletions durable.
            directory.commitManifest(MANIFEST);
            compactionMs = startMs;
            return true;
        } catch (IOException error) {
            LOG.warn("Cannot update the quarantine or {}: {}", MANIFEST, error.toString());
            return false;
        }
    }

    private void expireQuarantine(long nowMs, long retentionMs) throws IOException {
        if (retentionMs == Long.MAX_VALUE || quarantine.getNewestDirectory() == null) {
            quarantineMs = NO_TIME;
            return;
        }
        if (quarantineMs == NO_TIME || quarantineMs > nowMs) {
            quarantineMs = nowMs;
        }
        if (nowMs - quarantineMs >= retentionMs) {
            quarantine.deleteAll();
            quarantineMs = NO_TIME;
        }
    }

    private void submitResult(Consumer<Boolean> callback, boolean succeeded) {
        context.submitCallback(() -> callback.accept(succeeded));
    }

    private static Times readTimes(DataDirectory directory) throws IOException {
        if (!directory.disk().listFiles(directory.config().dataDirectory()).contains(MANIFEST)) {
            return new Times(NO_TIME, NO_TIME);
        }
        try {
            return directory.readManifest(MANIFEST, input -> new Times(input.getLong(), input.getLong()));
        } catch (CorruptionException damage) {
            LOG.warn("A compaction is due now, because {}", damage.getMessage());
            return new Times(0, NO_TIME);
        }
    }
}
