package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.offheap.Allocator;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The request ids of some hash slots. Results leave oldest first. A UUIDv7 then moves to the {@link EvictedUuids}, and
 * any other id to the {@link Fingerprints}. Nothing here depends on another partition.
 *
 * <p>A serial task of another partition can evict ids while this partition's writer frees garbage. Both hold the monitor.
 */
public final class RequestIdPartition {
    /** A finite retention frees 512 bytes for each write, so that a full cluster soon accepts writes again. */
    private static final int FINGERPRINTS_PER_EVICTION = 32;

    /** Removing this many takes about as long as freeing 8 KiB of memories. */
    private static final int STORED_FINGERPRINTS_PER_STEP = 128;

    private final ResultLayout layout;
    private final IndexedLog results;
    private final EvictedUuids evictedUuids;
    private final Fingerprints fingerprints;

    /** Excludes {@link #containsId} while the writer adds or removes an id. */
    private final ShardLock lock = new ShardLock();

    /** Only a snapshot leaves pages to be freed later. Without one, an eviction frees what it discards. */
    private volatile boolean hasGarbage;

    private boolean isClosed;
    private long latestRestoredTimeMs = Command.NO_REQUEST_TIME;
    private long oldestTimestampMs = Long.MAX_VALUE;

    /** Snapshots and digests hold only the sum over all partitions, so this is a change since the state was loaded. */
    private long fingerprintCount;

    public RequestIdPartition(Allocator allocator, long hashSeed, ResultLayout layout) {
        this.layout = layout;
        results = new IndexedLog(allocator, hashSeed, Command.REQUEST_KEY_BYTES, ResultLayout.ENTRY_BYTES);
        evictedUuids = new EvictedUuids(allocator, hashSeed, layout);
        fingerprints = new Fingerprints(allocator, hashSeed, layout instanceof SlottedResultLayout);
    }

    /** Returns {@link RequestIdTable#LOGS_PER_PARTITION} logs, in an order that is part of the snapshot format. */
    List<IndexedLog> getLogs() {
        return List.of(results, evictedUuids.getDeferredIds(), fingerprints.getLog());
    }

    synchronized void unpinLogs() {
        listAllLogs().forEach(log -> log.getEntries().unpinRanges());
        updateGarbage();
    }

    boolean hasGarbage() {
        return hasGarbage;
    }

    void freeDiscardedPages(int byteCount) {
        if (hasGarbage) {
            synchronized (this) {
                if (getArchive().hasStoredPendingEntry()) {
                    changeIds(() -> getArchive().removeStoredPendingEntries(STORED_FINGERPRINTS_PER_STEP));
                }
                listAllLogs().forEach(log -> log.getEntries().freeDiscardedPages(byteCount));
                updateGarbage();
            }
        }
    }

    private void updateGarbage() {
        hasGarbage = getArchive().hasStoredPendingEntry()
                || listAllLogs().stream().anyMatch(log -> log.getEntries().hasGarbage());
    }

    private List<IndexedLog> listAllLogs() {
        return List.of(
                results,
                evictedUuids.getDeferredIds(),
                fingerprints.getLog(),
                getArchive().getPending());
    }

    FingerprintArchive getArchive() {
        return fingerprints.getArchive();
    }

    public IndexedLog getResults() {
        return results;
    }

    EvictedUuids getEvictedUuids() {
        return evictedUuids;
    }

    public EvictedIntervals getIntervals() {
        return evictedUuids.getIntervals();
    }

    Fingerprints getFingerprints() {
        return fingerprints;
    }

    /** Returns whether the id of the result at {@code entry} is a UUIDv7, and so will leave no fingerprint. */
    public boolean hasRequestTime(long entry) {
        return EvictedIntervals.canRepresent(layout.getRequestTimeMs(entry));
    }

    /** Runs {@code change}, which adds ids to the logs directly. */
    void changeIds(Runnable change) {
        lock.lockWrite();
        try {
            change.run();
        } finally {
            lock.unlockWrite();
        }
        updateOldestTimestamp();
    }

    long getFingerprintCount() {
        return fingerprintCount;
    }

    public void addFingerprintCount(long change) {
        fingerprintCount += change;
    }

    /** Returns false if no eviction under the settings of {@code policy} can change the partition, at any time. */
    public boolean canShrink(EvictionPolicy policy) {
        return results.getEntryCount() > 0
                || getDeferredCount() > policy.getMinDeferredCount()
                || (fingerprints.getLog().getEntryCount() > 0
                        && policy.settings().fingerprintRetentionMs() != Settings.UNLIMITED_RETENTION);
    }

    long getDeferredCount() {
        return evictedUuids.getDeferredIds().getEntryCount();
    }

    long getOldestTimestampMs() {
        return oldestTimestampMs;
    }

    @Nullable
    FirstResult findResult(Command command) {
        long entry = findEntry(command);
        return entry == NULL ? null : layout.readResult(entry, command);
    }

    private long findEntry(Command command) {
        return results.findEntry(layout.getKeyPrefix(command), command.keySuffix());
    }

    /** The id of a stripped command was known to its leader, even if a finite retention has freed it since. */
    public boolean mayBeEvicted(Command command) {
        return command.isStripped() || containsEvictedId(command) || isOnDisk(command);
    }

    private boolean isOnDisk(Command command) {
        return !EvictedIntervals.canRepresent(command.requestTimeMs())
                && fingerprints.isOnDisk(layout.getKeyPrefix(command));
    }

    private boolean containsEvictedId(Command command) {
        long fingerprint = layout.getKeyPrefix(command);
        return EvictedIntervals.canRepresent(command.requestTimeMs())
                ? evictedUuids.containsId(fingerprint, command.requestTimeMs())
                : fingerprints.isInMemory(fingerprint);
    }

    /** Returns whether the request id has a result or may be evicted. Any thread may call this. */
    boolean containsId(Command command) {
        lock.lockRead();
        try {
            if (!isClosed && (findEntry(command) != NULL || containsEvictedId(command))) {
                return true;
            }
        } finally {
            lock.unlockRead();
        }
        return isOnDisk(command);
    }

    void addResult(Command command, long timestampMs, int status, long epoch, long index, int count) {
        lock.lockWrite();
        try {
            long entry = results.appendEntry();
            putLong(entry, layout.getKeyPrefix(command));
            putInt(entry + Long.BYTES, command.keySuffix());
            layout.writeResult(entry, command, status, epoch, index, count);
            ResultLayout.setTimestampMs(entry, timestampMs);
            results.indexEntry(entry);
        } finally {
            lock.unlockWrite();
        }
        if (results.getEntryCount() == 1) {
            updateOldestTimestamp();
        }
    }

    void replaceResult(Command command, long timestampMs, int status, long epoch, long index, int count) {
        long entry = findEntry(command);
        if (entry != NULL) {
            results.updateEntry(entry, () -> {
                layout.writeResult(entry, command, status, epoch, index, count);
                ResultLayout.setTimestampMs(entry, timestampMs);
            });
        }
    }

    /**
     * Evicts up to {@code maxCount} results beyond {@code capacity}, and removes the fingerprints that are past a finite
     * retention. Returns how many results became fingerprints. It takes the lock only if it has work.
     */
    public int evictIds(int maxCount, long capacity, EvictionPolicy policy) {
        if (!canEvict(capacity, policy) && getDeferredCount() == 0 && !fingerprints.hasExpiredEntry(policy)) {
            return 0;
        }
        lock.lockWrite();
        try {
            int addedCount = moveResultsToEvictedIds(maxCount, capacity, policy);
            fingerprintCount -= fingerprints.removeExpired(maxCount * FINGERPRINTS_PER_EVICTION, policy);
            return addedCount;
        } finally {
            lock.unlockWrite();
        }
    }

    /** Only sweeps change the archive's days, so that a write with a UUIDv7 reads nothing of it. */
    void sweepArchive(int maxResultCount, EvictionPolicy policy) {
        if (fingerprints.isArchiveOutdated(policy)) {
            changeIds(() ->
                    fingerprintCount -= fingerprints.updateArchive(maxResultCount * FINGERPRINTS_PER_EVICTION, policy));
        }
    }

    private int moveResultsToEvictedIds(int maxCount, long capacity, EvictionPolicy policy) {
        int fingerprintCount = 0;
        for (int i = 0; i < maxCount && canEvict(capacity, policy); i++) {
            long fingerprint = getLong(results.getFirstEntry());
            long writtenAtMs = oldestTimestampMs;
            long requestTimeMs = removeOldestResult();
            if (EvictedIntervals.canRepresent(requestTimeMs)) {
                evictedUuids.addId(fingerprint, requestTimeMs, policy);
            } else {
                fingerprints.addFingerprint(fingerprint, writtenAtMs, policy);
                fingerprintCount++;
            }
        }
        evictedUuids.mergeDeferredIds(2 * maxCount, policy);
        return fingerprintCount;
    }

    public boolean canEvict(long capacity, EvictionPolicy policy) {
        return policy.isResultRetentionOver(oldestTimestampMs)
                && (results.getEntryCount() > capacity || policy.isEvictionForced(oldestTimestampMs));
    }

    /** Removes the oldest result without a record of its id. Returns the time in that id, or {@link Command#NO_REQUEST_TIME}. */
    public long discardOldestResult() {
        lock.lockWrite();
        try {
            return removeOldestResult();
        } finally {
            lock.unlockWrite();
        }
    }

    private long removeOldestResult() {
        long requestTimeMs = layout.getRequestTimeMs(results.getFirstEntry());
        results.removeFirstEntry();
        updateOldestTimestamp();
        return requestTimeMs;
    }

    void indexRestoredEntries() {
        getLogs().forEach(IndexedLog::indexRestoredEntries);
        updateOldestTimestamp();
        long latestMs = Math.max(results.findMaximum(layout::getRequestTimeMs), evictedUuids.findLatestTimeMs());
        latestRestoredTimeMs = latestMs < 0 ? Command.NO_REQUEST_TIME : latestMs + ResultLayout.MS_PER_SECOND - 1;
    }

    long getLatestRestoredTimeMs() {
        return latestRestoredTimeMs;
    }

    void close() {
        lock.lockWrite();
        isClosed = true;
        lock.unlockWrite();
        getArchive().close();
    }

    private void updateOldestTimestamp() {
        oldestTimestampMs =
                results.getEntryCount() == 0 ? Long.MAX_VALUE : ResultLayout.getTimestampMs(results.getFirstEntry());
    }

    /** Returns a digest of everything but the results and the archive. It is 0 before the first eviction. */
    long getEvictedDigest() {
        return evictedUuids.getDeferredIds().getDigest()
                + evictedUuids.getIntervals().getDigest()
                + fingerprints.getDigest();
    }

    int getMaxSummaryBytes() {
        return (RequestIdTable.LOGS_PER_PARTITION + 2) * Long.BYTES
                + evictedUuids.getIntervals().getMaxEncodedBytes();
    }

    /** Writes everything but the entries of the logs. */
    void encodeSummary(ByteBuffer output) {
        getLogs().forEach(log -> output.putLong(log.getEntries().getHeadOffset()));
        fingerprints.encodeMarkers(output);
        evictedUuids.getIntervals().encode(output);
    }

    void restoreSummary(ByteBuffer input) {
        getLogs().forEach(log -> log.getEntries().setInitialOffset(input.getLong()));
        fingerprints.restoreMarkers(input);
        evictedUuids.getIntervals().restore(input);
    }
}
