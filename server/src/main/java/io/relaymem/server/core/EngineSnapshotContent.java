package io.relaymem.server.core;

import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.engine.EngineRestore;
import io.relaymem.engine.EngineSnapshot;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.archive.StoredPart;
import io.relaymem.engine.store.EngineState;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.snapshot.SnapshotContent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adapts the engine's snapshots to the snapshot store; neither module depends on the other. */
record EngineSnapshotContent(Supplier<MemoryEngine> engine, StateMachineHook hook) implements SnapshotContent {
    /** A smaller snapshot gains little from a second thread, and one thread costs the least CPU time. */
    private static final long MIN_BYTES_PER_LOAD_THREAD = 256 << 20;

    /** A node that loads serves no request. One more thread reads and distributes the frames, with a tenth of the work. */
    private static final int MAX_LOAD_THREADS =
            Math.min(Runtime.getRuntime().availableProcessors(), EngineState.PARTITION_COUNT);

    @Override
    public Capture beginCapture(boolean full) {
        return new CaptureAdapter(
                full ? engine.get().beginFullSnapshot() : engine.get().beginSnapshot());
    }

    @Override
    public Restore beginRestore(SnapshotDescriptor snapshot) {
        return adaptRestore(engine.get().beginRestore(countLoadThreads(snapshot)), snapshot);
    }

    @Override
    public @Nullable Restore beginStagedRestore(SnapshotDescriptor snapshot) {
        return engine.get().getAppliedIndex() == 0
                ? adaptRestore(engine.get().beginStagedRestore(countLoadThreads(snapshot)), snapshot)
                : null;
    }

    private Restore adaptRestore(EngineRestore restore, SnapshotDescriptor snapshot) {
        return hook.decorate(new RestoreAdapter(
                restore,
                () -> hook.onSnapshotLoaded(snapshot.metadata(), engine.get().getDigest())));
    }

    private static int countLoadThreads(SnapshotDescriptor snapshot) {
        return Math.clamp(snapshot.byteCount() / MIN_BYTES_PER_LOAD_THREAD, 1, MAX_LOAD_THREADS);
    }

    private record FileAdapter(DiskFile file) implements StoredPart {
        @Override
        public void read(ByteBuffer target, long offset) throws IOException {
            file.read(target, offset);
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }

    private record CaptureAdapter(EngineSnapshot snapshot) implements Capture {
        @Override
        public List<Part> getParts() {
            return snapshot.getParts().stream()
                    .map(part -> new Part(part.id(), part.retained()))
                    .toList();
        }

        @Override
        public int read(ByteBuffer target) {
            return snapshot.read(target);
        }

        @Override
        public void setPartFiles(PartFiles files) {
            snapshot.setPartSource(id -> new FileAdapter(files.openPart(id)));
        }

        @Override
        public void commit() {
            snapshot.commit();
        }

        @Override
        public void abort() {
            snapshot.abort();
        }
    }

    private record RestoreAdapter(EngineRestore restore, Runnable completion) implements Restore {
        @Override
        public void beginPart(long id) {
            restore.beginPart(id);
        }

        @Override
        public void write(ByteBuffer source) {
            restore.write(source);
        }

        @Override
        public void verifyState() {
            restore.verifyState();
        }

        @Override
        public void setPartFiles(PartFiles files) {
            restore.setPartSource(id -> new FileAdapter(files.openPart(id)));
        }

        @Override
        public void finish() {
            restore.finish();
            completion.run();
        }

        @Override
        public void cancel() {
            restore.cancel();
        }
    }
}
