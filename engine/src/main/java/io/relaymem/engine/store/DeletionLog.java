package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.copyBytes;
import static io.relaymem.engine.offheap.NativeMemory.putShort;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.offheap.ByteLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The format of the log of deletions since the last snapshot, from which a delta is written. An entry is a namespace's
 * name and an id, each after its 16-bit length. An empty id stands for the whole namespace.
 */
public final class DeletionLog {
    private DeletionLog() {}

    static void appendDeletion(ByteLog log, long namespace, long idAddress, int idLength) {
        int nameLength = Namespace.getNameLength(namespace);
        long entry = log.appendEntry(2 * Short.BYTES + nameLength + idLength);
        putShort(entry, nameLength);
        copyBytes(namespace + Namespace.NAME, entry + Short.BYTES, nameLength);
        long idField = entry + Short.BYTES + nameLength;
        putShort(idField, idLength);
        copyBytes(idAddress, idField + Short.BYTES, idLength);
    }

    /**
     * Applies the remaining entries whose partition meets {@code isSelected}. A memory that was created and deleted between
     * two snapshots is absent.
     */
    public static void replayDeletions(ByteBuffer entries, EngineState state, IntPredicate isSelected) {
        WritePrefetch prefetch = new WritePrefetch();
        List<MemoryChange> batch = new ArrayList<>();
        while (entries.hasRemaining()) {
            byte[] name = Buffers.readArray(entries, entries.getChar());
            byte[] id = Buffers.readArray(entries, entries.getChar());
            MemoryStore store = state.findStore(name);
            if (isSelected.test(store.getPartition())) {
                batch.add(new MemoryChange(store, name, id, null, MemoryRecord.NO_EXPIRY));
                prefetch.addChange(batch.getLast());
            }
            if (batch.size() == WritePrefetch.MAX_CHANGE_COUNT || !entries.hasRemaining()) {
                prefetch.runStages();
                batch.forEach(DeletionLog::replayDeletion);
                batch.clear();
            }
        }
    }

    private static void replayDeletion(MemoryChange deletion) {
        MemoryStore store = deletion.getStore();
        long namespace = deletion.findNamespace();
        long record = store.findRecord(namespace, deletion.getId(), deletion.getIdHash());
        if (record != NULL) {
            store.deleteRecord(namespace, record, deletion.getIdHash());
            store.finishChanges(namespace);
        } else if (namespace != NULL && deletion.getId().length == 0) {
            store.deleteNamespace(namespace);
        }
        store.reclaimBytes(Long.MAX_VALUE);
    }
}
