package io.relaymem.engine.snapshot;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.store.DeletionLog;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.VersionIndex;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;

/** Applies each frame to the state at once, on the calling thread. */
final class SerialMemoryLoader implements MemoryLoader {
    private final EngineState state;
    private final IntPredicate isOwnPartition;
    private MemoryStore memories;
    private long namespace;
    private int slot;

    /** Skips the deletions of the partitions that do not meet {@code isOwnPartition}. */
    SerialMemoryLoader(EngineState state, IntPredicate isOwnPartition) {
        this.state = state;
        this.isOwnPartition = isOwnPartition;
        this.memories = state.getStores().getFirst();
    }

    @Override
    public void loadFrame(FrameType type, ByteBuffer payload) {
        if (type == FrameType.RECORD) {
            applyRecord(payload);
            return;
        }
        if (type == FrameType.EXPIRY) {
            requireNamespace(type);
            memories.getExpirer().deleteRecordsThrough(namespace, payload.getLong());
            return;
        }
        closeNamespace();
        if (type == FrameType.NAMESPACE) {
            openNamespace(Buffers.readArray(payload, payload.remaining()));
        } else if (type == FrameType.DELETIONS) {
            DeletionLog.replayDeletions(payload, state, isOwnPartition);
        }
    }

    @Override
    public void finishLoading() {
        closeNamespace();
    }

    private void openNamespace(byte[] name) {
        slot = HashSlots.computeSlot(name);
        memories = state.findStore(name);
        namespace = memories.findNamespace(name);
        if (namespace == NULL) {
            namespace = memories.createNamespace(name);
        }
    }

    private void closeNamespace() {
        if (namespace != NULL) {
            memories.finishChanges(namespace);
            namespace = NULL;
        }
    }

    private void requireNamespace(FrameType type) {
        if (namespace == NULL) {
            throw new IllegalArgumentException("a frame of type " + type + " in the snapshot has no NAMESPACE frame");
        }
    }

    private void applyRecord(ByteBuffer image) {
        requireNamespace(FrameType.RECORD);
        memories.compactForWrite(image.remaining());
        long record = MemoryRecord.createFromImage(memories.getRecordAllocator(), image, state.getDimension());
        long lastPosition = VersionIndex.getLastPosition(namespace);
        if (lastPosition != VersionIndex.NO_POSITION
                && MemoryRecord.compareVersionOrder(VersionIndex.getRecord(namespace, lastPosition), record) >= 0) {
            throw new IllegalArgumentException(
                    "version " + MemoryRecord.getVersion(record) + " is out of order in the snapshot");
        }
        memories.getRecordSizeBounds().raiseMaxRecordBytes(slot, namespace, record);
        byte[] id = MemoryRecord.copyId(record);
        long idHash = memories.hashId(id);
        memories.putRecord(namespace, record, memories.findRecord(namespace, id, idHash), idHash);
    }
}
