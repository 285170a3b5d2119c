package io.relaymem.engine;

import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.RequestIdTable;

/**
 * The sizes of an engine's state.
 *
 * @param logicalBytes what the memories count towards {@code maxMemoryBytes}, including the counted overhead
 * @param offHeapBytes the native memory in use, including indexes and request ids
 * @param requestIdAgeMs the age of the oldest request id at the last write, in whole-second precision
 * @param fingerprintCount the known request ids that are no UUIDv7
 * @param fingerprintBytes what those count towards {@code maxMemoryBytes}, which is nothing from cluster version 2 on
 */
public record EngineStatistics(
        long memoryCount,
        long namespaceCount,
        long logicalBytes,
        long maxMemoryBytes,
        long offHeapBytes,
        long requestIdCount,
        long requestIdBytes,
        long requestIdAgeMs,
        long fingerprintCount,
        long fingerprintBytes,
        long maxFingerprintCount) {
    static EngineStatistics of(EngineState state) {

        RequestIdTable requestIds = state.getRequestIds();
        return new EngineStatistics(
                state.sumStores(MemoryStore::getMemoryCount),
                state.sumStores(MemoryStore::getNamespaceCount),
                state.sumStores(MemoryStore::getLogicalBytes) + state.computeOverheadBytes(0),
                state.getSettings().maxMemoryBytes(),
                state.getAllocatedBytes(),
                requestIds.getResultCount(),
                requestIds.getLogicalBytes(),
                Math.max(0, state.getLastTimestampMs() - requestIds.getOldestTimestampMs()),
                requestIds.getFingerprintCount(),
                state.getFingerprintBytes(),
                state.getSettings().maxFingerprintCount());
    }
}
