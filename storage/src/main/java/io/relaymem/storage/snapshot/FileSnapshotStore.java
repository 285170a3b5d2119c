package io.relaymem.storage.snapshot;

import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.port.SnapshotStore;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.StorageContext;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.file.CorruptionException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the latest snapshot as a manifest and immutable part files. All state is confined to the snapshot executor,
 * where each task handles one block, so that reads for peers interleave with a running snapshot.
 *
 * <p>A failure before the manifest is replaced changes nothing and is reported to the caller. A failure to replace the
 * manifest or to read the latest snapshot stops the node, because the WAL no longer covers that state.
 */
public final class FileSnapshotStore implements SnapshotStore, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(FileSnapshotStore.class);

    private final StorageContext context;
    private final DataDirectory directory;
    private final SnapshotContent content;
    private Runnable installListener = () -> {};
    private final ReadAheadReader reader;
    private final PartDeleter deleter;
    private @Nullable PartWriter writer;
    private @Nullable SnapshotManifest latest;
    private @Nullable SnapshotDownload download;

    /** Belongs to the last download, and outlives its commit. */
    private StagedLoad stagedLoad = new StagedLoad(null);

    /** Why a download could not be loaded after the state machine had freed its state for it. */
    private @Nullable StorageException loadFailure;

    /**
     * The parts of the snapshot that the state machine last wrote or loaded. They outlive their manifest until a
     * committed download is loaded.
     */
    private List<PartFile> retainableParts = List.of();

    private Set<Long> retainedIds = Set.of();

    /** The snapshots among {@link #retainedIds} that are no longer the latest, by id. */
    private final Map<Long, SnapshotManifest> replacedSnapshots = new HashMap<>();

    public FileSnapshotStore(StorageContext context, SnapshotContent content) {
        this.context = context;
        this.directory = context.getDirectory();
        this.content = content;
        this.reader = new ReadAheadReader(context);
        this.deleter = new PartDeleter(context);
    }

    /** Loads the snapshot found at start, on the calling thread, and adopts it as the latest if it is intact. */
    public void loadAtStart(SnapshotManifest manifest) throws IOException {
        SnapshotLoad load = new SnapshotLoad(manifest, content, reader, context.getListener());
        boolean complete = false;
        while (!complete) {
            complete = load.loadNextBlock();
        }
        load.getRestore().setPartFiles(manifest.getPartFiles(directory));
        load.getRestore().finish();
        latest = manifest;
        retainableParts = manifest.getParts();
    }

    /** Deletes the part files that the snapshot found at start does not name, on the calling thread. */
    public void deleteUnreferencedPartsAtStart() throws IOException {
        for (long number : listUnreferencedParts(Long.MAX_VALUE)) {
            directory.deleteFile(PartFile.getFileName(number));
        }
    }

    /** Calls {@code callback}, on the snapshot executor, with whether all parts of earlier snapshots are deleted. */
    public void deleteReplacedParts(Consumer<Boolean> callback) {
        context.submitSnapshotTask(() -> {
            // Higher numbers belong to a snapshot or download in progress.
            long endNumber = getReferencedFileNumbers().stream().reduce(0L, Math::max);
            deleter.deleteFiles(listUnreferencedParts(endNumber), callback);
        });
    }

    @Override
    public void createSnapshot(
            SnapshotMetadata metadata, boolean full, Consumer<@Nullable SnapshotDescriptor> callback) {
        SnapshotContent.Capture capture = content.beginCapture(full);
        context.submitSnapshotTask(() -> {
            discardDownload();
            continueCreation(new SnapshotCreation(capture, retainableParts, getWriter()), metadata, snapshot -> {
                if (snapshot.isPresent()) {
                    capture.setPartFiles(snapshot.get().getPartFiles(directory));
                    capture.commit();
                    deleteUnreferencedParts();
                } else {
                    capture.abort();
                }
                context.submitCallback(() -> callback.accept(
                        snapshot.map(SnapshotManifest::getDescriptor).orElse(null)));
            });
        });
    }

    @Override
    public void retainSnapshots(Set<Long> snapshotIds) {
        context.submitSnapshotTask(() -> {
            retainedIds = snapshotIds;
            if (replacedSnapshots.keySet().retainAll(snapshotIds)) {
                deleteReplacedParts(_ -> {});
            }
        });
    }

    @Override
    public void readChunk(long snapshotId, long offset, int maxBytes, Consumer<byte @Nullable []> callback) {
        context.submitSnapshotTask(() -> {
            SnapshotManifest manifest = latest != null && latest.getDescriptor().id() == snapshotId
                    ? latest
                    : replacedSnapshots.get(snapshotId);
            byte[] chunk = manifest == null ? null : manifest.readChunk(reader, offset, maxBytes);
            context.submitCallback(() -> callback.accept(chunk));
        });
    }

    @Override
    public void writeChunk(SnapshotDescriptor snapshot, long offset, byte[] chunk, Consumer<Boolean> callback) {
        context.submitSnapshotTask(() -> {
            if (offset == 0) {
                beginDownload(snapshot);
            }
            boolean stored = tryWrite(() -> getDownloadAt(snapshot, offset).writeChunk(ByteBuffer.wrap(chunk)));
            context.submitCallback(() -> callback.accept(stored));
        });
    }

    @Override
    public void commitDownload(SnapshotDescriptor snapshot, Consumer<Boolean> callback) {
        context.submitSnapshotTask(() -> {
            SnapshotManifest manifest = tryStageManifest(
                    () -> getDownloadAt(snapshot, snapshot.byteCount()).createManifest());
            if (manifest == null) {
                context.submitCallback(() -> callback.accept(false));
            } else if (stagedLoad.isCancelled()) {
                // This frees the current state, so the steps that a full disk can fail precede it.
                SnapshotLoad load = new SnapshotLoad(manifest, content, reader, context.getListener());
                stagedLoad = new StagedLoad(load.getRestore());
                continueLoad(load, manifest, callback);
            } else {
                commitVerifiedDownload(manifest, callback);
            }
        });
    }

    /** {@code listener} runs on the replica's thread, once the replica continues from a downloaded snapshot. */
    public void setInstallListener(Runnable listener) {
        installListener = listener;
    }

    @Override
    public void loadSnapshot(Runnable callback) {
        installListener.run();
        context.submitSnapshotTask(() -> {
            SnapshotManifest manifest = Objects.requireNonNull(latest, "there is no snapshot to load");
            retainableParts = manifest.getParts();
            deleteUnreferencedParts();
            stagedLoad.finishLoad(manifest.getPartFiles(directory));
            context.submitCallback(callback);
        });
    }

    @Override
    public void cancelLoad(Runnable callback) {
        context.submitSnapshotTask(() -> {
            if (loadFailure != null) {
                throw new StorageException("a peer's snapshot was refused, and this disk is unchanged", loadFailure);
            }
            context.submitCallback(callback);
        });
    }

    /** Closes the part file that is being written, if any. */
    @Override
    public void close() throws IOException {
        if (writer != null) {
            writer.close();
        }
    }

    private void continueCreation(
            SnapshotCreation creation, SnapshotMetadata metadata, Consumer<Optional<SnapshotManifest>> completion)
            throws IOException {
        if (creation.isComplete()) {
            SnapshotManifest manifest = tryStageManifest(() -> new SnapshotManifest(metadata, creation.getParts()));
            if (manifest != null) {
                commitManifest(manifest, /* isLocal= */ true);
                completion.accept(Optional.of(manifest));
                return;
            }
        } else if (tryWrite(creation::writeNextBlock)) {
            context.submitSnapshotTask(() -> continueCreation(creation, metadata, completion));
            return;
        }
        completion.accept(Optional.empty());
    }

    private void continueLoad(SnapshotLoad load, SnapshotManifest manifest, Consumer<Boolean> callback)
            throws IOException {
        try {
            if (!load.loadNextBlock()) {
                context.submitSnapshotTask(() -> continueLoad(load, manifest, callback));
                return;
            }
        } catch (StorageException error) {
            loadFailure = error;
            directory.deleteStagedManifest(DataDirectory.SNAPSHOT_MANIFEST);
            abandonSnapshot(error);
            context.submitCallback(() -> callback.accept(false));
            return;
        }
        commitVerifiedDownload(manifest, callback);
    }

    private void commitVerifiedDownload(SnapshotManifest manifest, Consumer<Boolean> callback) throws IOException {
        commitManifest(manifest, /* isLocal= */ false);
        deleteUnreferencedParts();
        context.submitCallback(() -> callback.accept(true));
    }

    /** Runs a step whose failure leaves the latest snapshot intact. Returns whether it succeeded. */
    private boolean tryWrite(StorageContext.IoTask step) {
        try {
            step.run();
            return true;
        } catch (IOException error) {
            abandonSnapshot(error);
            return false;
        }
    }

    /** Returns the manifest that {@link #commitManifest} can make the latest, or null after a failure. */
    private @Nullable SnapshotManifest tryStageManifest(ManifestSupplier supplier) {
        try {
            SnapshotManifest manifest = supplier.get();
            directory.stageManifest(DataDirectory.SNAPSHOT_MANIFEST, manifest.encode());
            return manifest;
        } catch (IOException error) {
            abandonSnapshot(error);
            return null;
        }
    }

    /** Makes the staged {@code manifest} the latest. Throws if it is unknown whether that succeeded. */
    private void commitManifest(SnapshotManifest manifest, boolean isLocal) throws IOException {
        directory.commitManifest(DataDirectory.SNAPSHOT_MANIFEST);
        if (latest != null && retainedIds.contains(latest.getDescriptor().id())) {
            replacedSnapshots.put(latest.getDescriptor().id(), latest);
        }
        latest = manifest;
        if (isLocal) {
            retainableParts = manifest.getParts();
        }
    }

    /** Abandons any unfinished snapshot or download, and starts to delete the part files that are no longer needed. */
    private void deleteUnreferencedParts() {
        download = null;
        try {
            // Also fixes the next file number, so that no new part gets the name of one that awaits deletion.
            getWriter().close();
            deleter.deleteFiles(listUnreferencedParts(Long.MAX_VALUE), _ -> {});
        } catch (IOException error) {
            LOG.warn("Cannot close or list snapshot parts: {}", error.toString());
        }
    }

    private List<Long> listUnreferencedParts(long endNumber) throws IOException {
        Set<Long> referenced = getReferencedFileNumbers();
        return directory.listNumbers(DataDirectory.Series.SNAPSHOT_PART).stream()
                .filter(number -> number < endNumber && !referenced.contains(number))
                .toList();
    }

    private void abandonSnapshot(Exception error) {
        LOG.warn("Cannot store a snapshot: {}", error.toString());
        stagedLoad.cancelLoad();
        deleteUnreferencedParts();
    }

    private void beginDownload(SnapshotDescriptor snapshot) throws IOException {
        discardDownload();
        stagedLoad = new StagedLoad(content.beginStagedRestore(snapshot));
        download = new SnapshotDownload(
                snapshot, getWriter(), write -> context.submitHousekeepingTask(write::run), stagedLoad);
    }

    private void discardDownload() {
        stagedLoad.cancelLoad();
        if (download != null) {
            deleteUnreferencedParts();
        }
    }

    private SnapshotDownload getDownloadAt(SnapshotDescriptor snapshot, long offset) throws CorruptionException {
        if (download == null || !download.isAt(snapshot, offset)) {
            throw new CorruptionException("no download of snapshot " + snapshot.id() + " is at offset " + offset);
        }
        return download;
    }

    private Set<Long> getReferencedFileNumbers() {
        List<PartFile> latestParts = latest == null ? List.of() : latest.getParts();
        Stream<PartFile> replacedParts =
                replacedSnapshots.values().stream().flatMap(manifest -> manifest.getParts().stream());
        return Stream.concat(Stream.concat(latestParts.stream(), retainableParts.stream()), replacedParts)
                .map(PartFile::fileNumber)
                .collect(Collectors.toSet());
    }

    private PartWriter getWriter() throws IOException {
        if (writer == null) {
            List<Long> numbers = directory.listNumbers(DataDirectory.Series.SNAPSHOT_PART);
            writer = new PartWriter(directory, numbers.isEmpty() ? 0 : numbers.getLast());
        }
        return writer;
    }

    /** Yields a manifest whose part files are complete and fsynced. */
    private interface ManifestSupplier {
        SnapshotManifest get() throws IOException;
    }
}
