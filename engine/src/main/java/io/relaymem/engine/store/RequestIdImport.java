package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.copyFromArray;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.Command;
import java.nio.ByteBuffer;

/**
 * Adds what a {@link RequestIdExport} has read, except the ids that this cluster has kept from an earlier move. Each retention
 * starts again, so that the logs stay in the order of their timestamps. The caller is the partition's writer.
 */
public final class RequestIdImport {
    private final RequestIdPartition partition;
    private final EvictionPolicy policy;

    public RequestIdImport(EngineState state, int partition, long timestampMs) {
        this.partition = state.getRequestIds().getPartition(partition);
        this.policy = state.createEvictionPolicy(Command.FORMAT_VERSION, timestampMs);
    }

    /** Returns the slot of an entry of any kind. */
    public static int readSlot(byte[] entry) {
        return Buffers.wrap(entry).getChar() & (HashSlots.SLOT_COUNT - 1);
    }

    public void addEntry(RequestIdExport.Kind kind, byte[] entry) {
        ByteBuffer fields = Buffers.wrap(entry);
        long key = fields.getLong();
        // Outside the lock, because this reads the disk.
        if (kind == RequestIdExport.Kind.FINGERPRINT
                && partition.getFingerprints().containsFingerprint(key)) {
            return;
        }
        partition.changeIds(() -> {
            switch (kind) {
                case RESULT -> addResult(key, fields.getInt(), entry);
                case DEFERRED_UUID -> addDeferredUuid(key, fields.getLong() * ResultLayout.MS_PER_SECOND);
                case FINGERPRINT -> addFingerprint(key);
                case INTERVAL ->
                    partition.getIntervals().addInterval(readSlot(entry), fields.getLong(), policy.wallClockMs());
            }
        });
    }

    private void addResult(long keyPrefix, int keySuffix, byte[] bytes) {
        IndexedLog results = partition.getResults();
        if (results.findEntry(keyPrefix, keySuffix) == NULL) {
            long entry = results.appendEntry();
            copyFromArray(bytes, 0, entry, bytes.length);
            ResultLayout.setTimestampMs(entry, policy.timestampMs());
            results.indexEntry(entry);
            partition.addFingerprintCount(partition.hasRequestTime(entry) ? 0 : 1);
        }
    }

    private void addDeferredUuid(long fingerprint, long timeMs) {
        if (!partition.getEvictedUuids().containsId(fingerprint, timeMs)) {
            partition.getEvictedUuids().addId(fingerprint, timeMs, policy);
        }
    }

    private void addFingerprint(long fingerprint) {
        partition.getFingerprints().addFingerprint(fingerprint, policy.timestampMs(), policy);
        partition.addFingerprintCount(1);
    }
}
