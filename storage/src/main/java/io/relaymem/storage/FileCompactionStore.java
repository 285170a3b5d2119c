package io.relaymem.storage;

import io.relaymem.consensus.port.CompactionStore;
import io.relaymem.storage.compat.MetadataConverter;
import io.relaymem.storage.file.CorruptionException;
import io.relaymem.storage.snapshot.FileSnapshotStore;
import io.relaymem.storage.wal.WalEraser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the steps of a compaction on the WAL, the snapshot parts and the quarantine, and stores its time. */
final class FileCompactionStore implements CompactionStore {
    private static final Logger LOG = LoggerFactory.getLogger(FileCompactionStore.class);
    private static final String MANIFEST = "compaction.manifest";

    /** The start of the last compaction, the age of the deletable files in quarantine, and an index that release 1da26b19 ignores. */
    private record Times(long compactionMs, QuarantineAge quarantineAge, long erasedIndex) {
        static Times decode(ByteBuffer payload) {
            ByteBuffer input = MetadataConverter.convertCompactionManifest(payload);
            return new Times(
                    input.getLong(),
                    new QuarantineAge(input.getLong(), input.getLong(), input.getLong()),
                    input.getLong());
        }
    }

    /** The age of the quarantined files at the last check, and the readings of the clocks at that check. */
    private record QuarantineAge(long wallClockMs, long uptimeMs, long ageMs) {
        static final QuarantineAge NONE = new QuarantineAge(NO_TIME, 0, 0);

        /** A step invalidates the wall clock's difference, and a reboot or a moved disk the uptime's, so the smaller counts. */
        QuarantineAge advanceTo(QuarantineCheck check) {
            long elapsedMs = wallClockMs == NO_TIME
                    ? 0
                    : Math.min(check.wallClockMs() - wallClockMs, check.uptimeMs() - uptimeMs);
            return new QuarantineAge(check.wallClockMs(), check.uptimeMs(), ageMs + Math.max(0, elapsedMs));
        }
    }

    private final StorageContext context;
    private final DataDirectory directory;
    private final WalEraser wal;
    private final FileSnapshotStore snapshots;
    private final Quarantine quarantine;
    private final long storedTimeMs;
    private final long storedErasedIndex;

    // Confined to the housekeeping executor.
    private long compactionMs;
    private long erasedIndex;
    private QuarantineAge quarantineAge;

    FileCompactionStore(StorageContext context, WalEraser wal, FileSnapshotStore snapshots, Quarantine quarantine)
            throws IOException {
        this.context = context;
        this.directory = context.getDirectory();
        this.wal = wal;
        this.snapshots = snapshots;
        this.quarantine = quarantine;
        Times times = readTimes(directory);
        this.storedTimeMs = times.compactionMs();
        this.storedErasedIndex = times.erasedIndex();
        this.compactionMs = times.compactionMs();
        this.erasedIndex = times.erasedIndex();
        this.quarantineAge = times.quarantineAge();
    }

    @Override
    public long getStoredTimeMs() {
        return storedTimeMs;
    }

    @Override
    public long getStoredErasedIndex() {
        return storedErasedIndex;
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
    public void finishCompaction(
            long startMs, long newErasedIndex, @Nullable QuarantineCheck check, Consumer<Boolean> callback) {
        context.submitHousekeepingTask(() -> {
            erasedIndex = newErasedIndex;
            submitResult(callback, storeTimes(startMs, check));
        });
    }

    @Override
    public void checkQuarantine(@Nullable QuarantineCheck check, Consumer<Boolean> callback) {
        context.submitHousekeepingTask(() -> submitResult(callback, storeTimes(compactionMs, check)));
    }

    private boolean storeTimes(long startMs, @Nullable QuarantineCheck check) {
        try {
            if (check != null) {
                expireQuarantine(check);
            }
            ByteBuffer payload = Buffers.allocate(5 * Long.BYTES)
                    .putLong(startMs)
                    .putLong(quarantineAge.wallClockMs())
                    .putLong(quarantineAge.uptimeMs())
                    .putLong(quarantineAge.ageMs())
                    .putLong(erasedIndex);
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

    private void expireQuarantine(QuarantineCheck check) throws IOException {
        if (check.retentionMs() == Long.MAX_VALUE || quarantine.getNewestDirectory() == null) {
            quarantineAge = QuarantineAge.NONE;
            return;
        }
        quarantineAge = quarantineAge.advanceTo(check);
        if (quarantineAge.ageMs() >= check.retentionMs()) {
            quarantine.deleteAll();
            LOG.info("Deleted the quarantined files after a retention of {} ms", quarantineAge.ageMs());
            quarantineAge = QuarantineAge.NONE;
        }
    }

    private void submitResult(Consumer<Boolean> callback, boolean succeeded) {
        context.submitCallback(() -> callback.accept(succeeded));
    }

    private static Times readTimes(DataDirectory directory) throws IOException {
        if (!directory.disk().listFiles(directory.config().dataDirectory()).contains(MANIFEST)) {
            return new Times(NO_TIME, QuarantineAge.NONE, 0);
        }
        try {
            return directory.readManifest(MANIFEST, Times::decode);
        } catch (CorruptionException damage) {
            LOG.warn("A compaction is due now, because {}", damage.getMessage());
            return new Times(0, QuarantineAge.NONE, 0);
        }
    }
}
