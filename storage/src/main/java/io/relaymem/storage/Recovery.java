package io.relaymem.storage;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.storage.compat.UnparameterizedWal;
import io.relaymem.storage.file.CorruptionException;
import io.relaymem.storage.snapshot.FileSnapshotStore;
import io.relaymem.storage.snapshot.SnapshotManifest;
import io.relaymem.storage.wal.WalReader;
import io.relaymem.storage.wal.WalTail;
import io.relaymem.storage.wal.Witness;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a data directory into a {@link RecoveryTarget} and classifies it as current, unverified or stale. */
final class Recovery {
    private final StorageContext context;
    private final Witness witness;
    private final FileSnapshotStore snapshots;
    private final RecoveryTarget target;

    /** The classification, its reason, and where the WAL continues; {@code tail} is null if a new WAL is needed. */
    record Result(
            DiskStatus status, String detail, @Nullable WalTail tail) {}

    Recovery(StorageContext context, Witness witness, FileSnapshotStore snapshots, RecoveryTarget target) {
        this.context = context;
        this.witness = witness;
        this.snapshots = snapshots;
        this.target = target;
    }

    Result recoverState(Quarantine quarantine) throws IOException {
        DataDirectory directory = context.getDirectory();
        // A killed process may have left a rename that is visible but not yet durable.
        directory.sync();
        if (directory.listDataFiles().isEmpty()) {
            return startEmpty("the data directory is empty");
        }
        try {
            return readFiles();
        } catch (CorruptionException damage) {
            String detail = "the data directory is damaged: " + damage.getMessage();
            quarantine.moveDataFiles(detail);
            target.discardState();
            return startEmpty(detail);
        }
    }

    private Result startEmpty(String detail) throws CorruptionException {
        attachSnapshot(null);
        return new Result(DiskStatus.STALE, detail, null);
    }

    private Result readFiles() throws IOException {
        Witness.Content witnessed;
        try {
            witnessed = witness.readContent();
        } catch (CorruptionException damage) {
            // The witness may have named a batch that this disk lacks.
            return new Result(DiskStatus.STALE, "the witness is damaged: " + damage.getMessage(), loadState(null));
        }
        WalTail tail = loadState(witnessed);
        return switch (tail.witnessMatch()) {
            case NOT_WITNESSED ->
                new Result(DiskStatus.STALE, "the node had not rejoined its cluster when it last stopped", tail);
            case NO_WITNESS -> new Result(DiskStatus.UNVERIFIED, "there is no witness, as after a reboot", tail);
            case EXACT -> new Result(DiskStatus.CURRENT, "the WAL contains the batch that the witness names", tail);
            case NEWER ->
                new Result(
                        DiskStatus.UNVERIFIED,
                        "the data directory is newer than the witness, as after its use on another host",
                        tail);
            case OLDER ->
                new Result(
                        DiskStatus.STALE,
                        "the data directory is an old copy: its WAL ends at batch %d and lacks the batch %d that the witness names"
                                .formatted(
                                        tail.lastBatch().sequence(),
                                        Objects.requireNonNull(witnessed)
                                                .batch()
                                                .sequence()),
                        tail);
        };
    }

    private WalTail loadState(Witness.@Nullable Content witnessed) throws IOException {
        WalTail tail = WalReader.replayRecords(context, witnessed, target.getRecordSink());
        SnapshotManifest manifest = SnapshotManifest.readLatest(context.getDirectory());
        attachSnapshot(manifest == null ? null : manifest.getDescriptor());
        if (manifest != null) {
            snapshots.loadAtStart(manifest);
        } else if (!tail.hasParameters()) {
            UnparameterizedWal.verifyReplay(context.getDirectory(), target);
        }
        return tail;
    }

    private void attachSnapshot(@Nullable SnapshotDescriptor snapshot) throws CorruptionException {
        if (!target.attachSnapshot(snapshot)) {
            throw new CorruptionException(
                    "the snapshot is " + (snapshot == null ? "missing" : "older than the start of the WAL"));
        }
    }
}
