package io.relaymem.engine.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.ByteLog;
import io.relaymem.engine.offheap.Prefetcher;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every request id that has had a result, in {@link RequestIdPartition}s by hash slot. Only the writer thread changes
 * the table.
 */
public final class RequestIdTable implements SummarySection {
    static final int PARTITION_COUNT = 16;
    static final int LOGS_PER_PARTITION = 3;

    private static final int MEAN_INDEX_BYTES = 16;

    /** What a result counts towards the table's size: its own bytes and its share of the hash index. */
    static final int LOGICAL_RESULT_BYTES = ResultLayout.ENTRY_BYTES + MEAN_INDEX_BYTES;

    /**
     * More than the one result that a write adds, so that a partition shrinks after a burst. All results of one second
     * expire together, so a higher limit concentrates their cache misses in a few batches, which delays recalls.
     */
    private static final int EVICTIONS_PER_WRITE = 2;

    private final Version2RequestIds version2Ids;

    /** The partition of {@link #version2Ids}, then one for each remainder of the slot by {@link #PARTITION_COUNT}. */
    private final RequestIdPartition[] partitions = new RequestIdPartition[1 + PARTITION_COUNT];

    private final List<IndexedLog> logs = new ArrayList<>();
    private int unfreedLogIndex;
    private long resultCount;
    private long fingerprintCount;

    /** The current commands applied while version 2 results exist. Each reduces the capacity for those by one. */
    private long displacedResultCount;

    RequestIdTable(Allocator allocator, Hasher64 tableHasher) {
        version2Ids = new Version2RequestIds(allocator, tableHasher);
        ResultLayout layout = new SlottedResultLayout();
        for (int i = 0; i < partitions.length; i++) {
            partitions[i] =
                    i == 0 ? version2Ids.getPartition() : new RequestIdPartition(allocator, tableHasher, layout);
            logs.addAll(partitions[i].getLogs());
        }
    }

    /** Returns what the request id counts towards max-memory. It counts from the write on, so no eviction exceeds the limit. */
    public static int getFingerprintBytes(Command command) {
        return command.version() == Command.VERSION_2 || EvictedIntervals.canRepresent(command.requestTimeMs())
                ? 0
                : Fingerprints.BYTES;
    }

    public long getFingerprintBytes() {
        return fingerprintCount * Fingerprints.BYTES;
    }

    public long getFingerprintCount() {
        return fingerprintCount;
    }

    /** Returns whether the log at {@code logIndex} of {@link #getLogs} holds results, and not evicted ids. */
    public static boolean isResultLog(int logIndex) {
        return logIndex % LOGS_PER_PARTITION == 0;
    }

    /** Returns the logs of all partitions. Snapshots store their indexes. The first holds the version 2 results. */
    public List<IndexedLog> getLogs() {
        return logs;
    }

    public Version2RequestIds getVersion2Ids() {
        return version2Ids;
    }

    public long getResultCount() {
        return resultCount;
    }

    /** Returns the size of the results and the deferred UUIDv7 ids, which are outside max-memory. */
    public long getLogicalBytes() {
        long deferredCount = 0;
        for (RequestIdPartition partition : partitions) {
            deferredCount += partition.getDeferredCount();
        }
        return resultCount * LOGICAL_RESULT_BYTES + deferredCount * (EvictedUuids.ENTRY_BYTES + MEAN_INDEX_BYTES);
    }

    /** Returns when the oldest result was added, or {@link Long#MAX_VALUE} if there is none. */
    public long getOldestTimestampMs() {
        long oldestMs = Long.MAX_VALUE;
        for (RequestIdPartition partition : partitions) {
            oldestMs = Math.min(oldestMs, partition.getOldestTimestampMs());
        }
        return oldestMs;
    }

    public @Nullable FirstResult findResult(Command command) {
        FirstResult result = getSlotPartition(command).findResult(command);
        return result != null ? result : version2Ids.getPartition().findResult(command);
    }

    /** Returns true for every request id whose result was evicted, unless a finite fingerprint retention has passed. */
    public boolean mayBeEvicted(Command command, EvictionPolicy policy) {
        return getSlotPartition(command).mayBeEvicted(command)
                || version2Ids.getPartition().mayBeEvicted(command)
                || version2Ids.isRefusedByWatermark(command, policy);
    }

    public void addResult(Command command, long timestampMs, int status, long epoch, long index, int count) {
        RequestIdPartition partition =
                command.version() == Command.VERSION_2 ? version2Ids.getPartition() : getSlotPartition(command);
        partition.addResult(command, timestampMs, status, epoch, index, count);
        resultCount++;
        fingerprintCount += getFingerprintBytes(command) / Fingerprints.BYTES;
    }

    /**
     * Runs the evictions of the current command at {@code index}: in its own partition, and in one that the index
     * selects, so that a partition without writes shrinks too. Each depends only on the entry and that partition.
     */
    public void evictResults(Command command, long index, EvictionPolicy policy) {
        long capacity = policy.getPartitionCapacity();
        evictFromPartition(getSlotPartition(command), EVICTIONS_PER_WRITE, capacity, policy);
        evictFromPartition(partitions[1 + (int) (index % PARTITION_COUNT)], 1, capacity, policy);
        if (version2Ids.getPartition().getResults().getEntryCount() > 0) {
            displacedResultCount++;
        }
        // A version 2 id did not count towards max-memory when it was written.
        int addedCount = evictFromPartition(
                version2Ids.getPartition(),
                EVICTIONS_PER_WRITE,
                policy.getResultCapacity() - displacedResultCount,
                policy);
        fingerprintCount += addedCount;
    }

    /** Runs the evictions of a version 2 command that is no repeat. */
    public void evictVersion2Results(EvictionPolicy policy) {
        IndexedLog results = version2Ids.getPartition().getResults();
        long previousCount = results.getEntryCount();
        version2Ids.evictToWatermark(policy);
        resultCount -= previousCount - results.getEntryCount();
    }

    /** Ends a snapshot's access to the logs. */
    public void unpinLogs() {
        logs.forEach(log -> log.getEntries().unpinRanges());
        unfreedLogIndex = 0;
    }

    /** Frees up to about {@code byteCount} bytes of the entries that were evicted during a snapshot. */
    public void freeDiscardedPages(int byteCount) {
        for (; unfreedLogIndex < logs.size(); unfreedLogIndex++) {
            ByteLog entries = logs.get(unfreedLogIndex).getEntries();
            if (entries.hasDiscardedPages()) {
                entries.freeDiscardedPages(byteCount);
                return;
            }
        }
    }

    /** Builds the hash tables after the last {@link IndexedLog#restoreEntries}. It uses nothing that the memories use. */
    public void indexRestoredEntries() {
        Prefetcher prefetcher = new Prefetcher();
        logs.forEach(log -> log.indexRestoredEntries(prefetcher));
        for (RequestIdPartition partition : partitions) {
            partition.updateOldestTimestamp();
            resultCount += partition.getResults().getEntryCount();
        }
    }

    @Override
    public byte[] encodeSection() {
        int maxBytes = 2 * Long.BYTES;
        for (RequestIdPartition partition : partitions) {
            maxBytes += 1 + partition.getMaxSummaryBytes();
        }
        ByteBuffer output = Buffers.allocate(maxBytes).putLong(fingerprintCount).putLong(displacedResultCount);
        for (int i = 0; i < partitions.length; i++) {
            if (partitions[i].getResults().getEntries().getTailOffset() > 0) {
                partitions[i].encodeSummary(output.put((byte) i));
            }
        }
        return Buffers.readArray(output.flip(), output.limit());
    }

    @Override
    public void restoreSection(ByteBuffer input) {
        fingerprintCount = input.getLong();
        displacedResultCount = input.getLong();
        while (input.hasRemaining()) {
            int partitionIndex = Byte.toUnsignedInt(input.get());
            if (partitionIndex >= partitions.length) {
                throw new IllegalArgumentException(
                        "request id partition is " + partitionIndex + ", expected at most " + PARTITION_COUNT);
            }
            partitions[partitionIndex].restoreSummary(input);
        }
    }

    /** Covers everything that {@link Version2RequestIds#getDigest} does not. */
    @Override
    public long getSectionDigest() {
        long digest = fingerprintCount + (displacedResultCount << Integer.SIZE) + partitions[0].getEvictedDigest();
        for (int i = 1; i < partitions.length; i++) {
            digest += partitions[i].getResults().getDigest() + partitions[i].getEvictedDigest();
        }
        return digest;
    }

    /** The remainder spreads the contiguous slot range of one cluster over all partitions. */
    RequestIdPartition getSlotPartition(Command command) {
        return partitions[1 + command.getSlot() % PARTITION_COUNT];
    }

    /** Returns the number of results that became fingerprints. */
    private int evictFromPartition(RequestIdPartition partition, int maxCount, long capacity, EvictionPolicy policy) {
        long previousCount = partition.getResults().getEntryCount();
        int addedCount = partition.evictResults(maxCount, capacity, policy);
        resultCount -= previousCount - partition.getResults().getEntryCount();
        fingerprintCount -= partition.removeExpiredFingerprints(maxCount, policy);
        return addedCount;
    }
}
