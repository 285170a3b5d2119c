package io.relaymem.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.engine.archive.StoredPart;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/** Plays storage's role for one snapshot: it reads the new parts in steps, and takes the others from the previous copy. */
final class SnapshotCopy {
    final EngineSnapshot snapshot;
    final Map<Long, byte[]> parts = new LinkedHashMap<>();

    private final Deque<Long> unreadPartIds = new ArrayDeque<>();
    private final ByteArrayOutputStream currentPart = new ByteArrayOutputStream();
    private long writtenBytes;

    /** {@code previous} is null for an engine that has no snapshot. */
    SnapshotCopy(MemoryEngine engine, SnapshotCopy previous) {
        this(engine.beginSnapshot(), previous);
    }

    SnapshotCopy(EngineSnapshot snapshot, SnapshotCopy previous) {
        this.snapshot = snapshot;
        for (SnapshotPart part : snapshot.getParts()) {
            assertThat(part.retained()).isEqualTo(previous != null && previous.parts.containsKey(part.id()));
            parts.put(part.id(), part.retained() ? previous.parts.get(part.id()) : null);
            if (!part.retained()) {
                unreadPartIds.add(part.id());
            }
        }
    }

    /** Reads up to {@code maxBytes}, and returns whether that completed and committed the snapshot. */
    boolean readChunk(int maxBytes) {
        byte[] chunk = new byte[maxBytes];
        int length = snapshot.read(ByteBuffer.wrap(chunk));
        if (length >= 0) {
            currentPart.write(chunk, 0, length);
            writtenBytes += length;
            return false;
        }
        parts.put(unreadPartIds.remove(), currentPart.toByteArray());
        currentPart.reset();
        if (unreadPartIds.isEmpty()) {
            snapshot.setPartSource(this::openPart);
            snapshot.commit();
        }
        return unreadPartIds.isEmpty();
    }

    SnapshotCopy readAll() {
        while (!unreadPartIds.isEmpty()) {
            readChunk(4096);
        }
        return this;
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    long getTotalBytes() {
        return parts.values().stream().mapToLong(part -> part.length).sum();
    }

    /** Uses one to three threads, depending on the index, so that all tests cover the serial and the parallel load. */
    void restoreInto(MemoryEngine engine, int chunkBytes) {
        EngineRestore restore = engine.beginRestore(1 + (int) (snapshot.getIndex() % 3));
        parts.forEach((id, bytes) -> {
            restore.beginPart(id);
            for (int offset = 0; offset < bytes.length; offset += chunkBytes) {
                restore.write(ByteBuffer.wrap(bytes, offset, Math.min(chunkBytes, bytes.length - offset)));
            }
        });
        restore.setPartSource(this::openPart);
        restore.finish();
    }

    private StoredPart openPart(long id) {
        byte[] bytes = parts.get(id);
        return (target, offset) -> target.put(bytes, (int) offset, target.remaining());
    }
}
