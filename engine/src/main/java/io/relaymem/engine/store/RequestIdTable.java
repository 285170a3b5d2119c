package io.relaymem.engine.store;

import io.relaymem.engine.compat.CommandRules;
import io.relaymem.engine.compat.Version2RequestIds;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.offheap.Allocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Every request id that has had a result, in {@link RequestIdPartition}s by hash slot. Each is changed by the
 * writer of its partition, or by a write that runs alone. All writers read the version 2 ids, so only a write that runs alone changes those.
 */
public final class RequestIdTable implements SummarySection {

    /** The partition number of the version 2 ids. */
    public static final int VERSION_2_PARTITION = -1;

    /** The most that one write adds to {@link #getFingerprintCount}: its own id, and the version 2 ids that it evicts. */
    public static final int MAX_FINGERPRINTS_PER_WRITE = 1 + RequestIdTable.EVICTIONS_PER_WRITE;

    static final int LOGS_PER_PARTITION = 3;

    private static final int MEAN_INDEX_BYTES = 16;

    /** What a result counts towards the table's size: its own bytes and its share of the hash index. */
    public static final int LOGICAL_RESULT_BYTES = ResultLayout.ENTRY_BYTES + MEAN_INDEX_BYTES;

    /**
     * More than the one result that a write adds, so that a partition shrinks after a burst. All results of one second
     * expire together, so a higher limit concentrates their cache misses in a few batches, which delays recalls.
     */
    private static final int EVICTIONS_PER_WRITE = 2;

    /** Frees up to 8 KiB of fingerprints. */
    private static final int EVICTIONS_PER_BATCH = 32;

    private final Version2RequestIds version2Ids;

    /** The partition of {@link #version2Ids}, then one for each partition of the state. */
    private final RequestIdPartition[] partitions = new RequestIdPartition[1 + EngineState.PARTITION_COUNT];

    private final List<IndexedLog> logs = new ArrayList<>();

    /** The blocks have few sizes and leave in order, so each partition has an allocator apart from its indexes. */
    RequestIdTable(Supplier<Allocator> allocators, long hashSeed) {
        version2Ids = new Version2RequestIds(allocators.get(), hashSeed);
        ResultLayout layout = new SlottedResultLayout();
        for (int i = 0; i < partitions.length; i++) {
            partitions[i] =
                    i == 0 ? version2Ids.getPartition() : new RequestIdPartition(allocators.get(), hashSeed, layout);
            logs.addAll(partitions[i].getLogs());
        }
    }

    /** Returns whether the id counts as a fingerprint. It does from the write on, so no eviction exceeds a limit. */
    public static boolean producesFingerprint(Command command) {
        return producesFingerprint(command.version(), command.requestTimeMs());
    }

    public static boolean producesFingerprint(int commandVersion, long requestTimeMs) {
        return !CommandRules.usesVersion2Ids(commandVersion) && !EvictedIntervals.canRepresent(requestTimeMs);
    }

    /** Returns what one fingerprint counts towards max-memory. */
    public static int getBytesPerFingerprint(Settings settings) {
        return settings.archivesFingerprints() ? 0 : Fingerprints.BYTES;
    }

    /** Returns the partition's share of {@link #getFingerprintCount}, from an arbitrary origin. */
    public long getPartitionFingerprintCount(int partition) {
        return partitions[1 + partition].getFingerprintCount();
    }

    public FingerprintArchive getArchive(int partition) {
        return partitions[1 + partition].getArchive();
    }

    public List<FingerprintArchive> getArchives() {
        return IntStream.range(0, EngineState.PARTITION_COUNT)
                .mapToObj(this::getArchive)
                .toList();
    }

    public long getFingerprintCount() {
        return sumPartitions(RequestIdPartition::getFingerprintCount);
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
        return sumPartitions(partition -> partition.getResults().getEntryCount());
    }

    public long getPartitionResultCount(int partition) {
        return partitions[1 + partition].getResults().getEntryCount();
    }

    /** Returns the size of the results and the deferred UUIDv7 ids, which are outside max-memory. */
    public long getLogicalBytes() {
        long deferredCount = sumPartitions(RequestIdPartition::getDeferredCount);
        return getResultCount() * LOGICAL_RESULT_BYTES + deferredCount * (EvictedUuids.ENTRY_BYTES + MEAN_INDEX_BYTES);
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
        return getSlotPartition(command).mayBeEvicted(command) || version2Ids.mayBeEvicted(command, policy);
    }

    public void addResult(Command command, long timestampMs, int status, long epoch, long index, int count) {
        RequestIdPartition partition = CommandRules.usesVersion2Ids(command.version())
                ? version2Ids.getPartition()
                : getSlotPartition(command);
        partition.addResult(command, timestampMs, status, epoch, index, count);
        partition.addFingerprintCount(producesFingerprint(command) ? 1 : 0);
    }

    /** Corrects the result of a current command, unless it is evicted. Its position in the order of eviction stays. */
    public void replaceResult(Command command, long timestampMs, int status, long epoch, long index, int count) {
        getSlotPartition(command).replaceResult(command, timestampMs, status, epoch, index, count);
    }

    /** Runs the evictions of a current command in its own partition. */
    public void evictResults(Command command, EvictionPolicy policy) {
        getSlotPartition(command).evictIds(EVICTIONS_PER_WRITE, policy.getPartitionCapacity(), policy);
    }

    /**
     * Evicts a batch of ids for {@code command}, which max-memory would refuse and which runs alone. It tries the command's
     * partition first. Returns false if another call cannot free space for it.
     */
    public boolean evictExpiredIds(Command command, EvictionPolicy policy) {
        if (!CommandRules.evictsExpiredIds(command.version())
                || !producesFingerprint(command)
                || policy.settings().archivesFingerprints()
                || policy.settings().fingerprintRetentionMs() == Settings.UNLIMITED_RETENTION) {
            return false;
        }
        int firstPartition = EngineState.getPartition(command.slot());
        for (int i = 0; i < EngineState.PARTITION_COUNT; i++) {
            if (evictBatch(partitions[1 + (firstPartition + i) % EngineState.PARTITION_COUNT], policy)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a result or a fingerprint has left {@code partition}, whose writer may be another thread. */
    private static boolean evictBatch(RequestIdPartition partition, EvictionPolicy policy) {
        synchronized (partition) {
            long resultCount = partition.getResults().getEntryCount();
            long fingerprintCount = partition.getFingerprintCount();
            partition.evictIds(EVICTIONS_PER_BATCH, policy.getPartitionCapacity(), policy);
            return partition.getResults().getEntryCount() < resultCount
                    || partition.getFingerprintCount() < fingerprintCount;
        }
    }

    /** Evicts up to {@code maxCount} results without a write to {@code partition}. */
    public void sweepPartition(int partition, int maxCount, EvictionPolicy policy) {
        partitions[1 + partition].evictIds(maxCount, policy.getPartitionCapacity(), policy);
        partitions[1 + partition].sweepArchive(maxCount, policy);
    }

    /** Ends a snapshot's access to the logs of {@code partition}. */
    public void unpinLogs(int partition) {
        partitions[1 + partition].unpinLogs();
    }

    /** Frees up to about {@code byteCount} bytes of the entries that were evicted during a snapshot. */
    public void freeDiscardedPages(int partition, int byteCount) {
        partitions[1 + partition].freeDiscardedPages(byteCount);
    }

    /**
     * Builds the hash tables of {@code partition} after the last {@link IndexedLog#restoreEntries}. It uses nothing that the
     * memories or other partitions use.
     */
    public void indexRestoredEntries(int partition) {
        partitions[1 + partition].indexRestoredEntries();
    }

    /** Returns at least the time of each UUIDv7 that the loaded snapshot knows, or {@link Command#NO_REQUEST_TIME}. */
    public long getLatestRestoredTimeMs() {
        return Arrays.stream(partitions)
                .mapToLong(RequestIdPartition::getLatestRestoredTimeMs)
                .max()
                .orElseThrow();
    }

    @Override
    public byte[] encodeSection() {
        int maxBytes = 2 * Long.BYTES;
        for (RequestIdPartition partition : partitions) {
            maxBytes += 1 + partition.getMaxSummaryBytes();
        }
        ByteBuffer output = Buffers.allocate(maxBytes)
                .putLong(getFingerprintCount())
                .putLong(version2Ids.getDisplacedResultCount());
        for (int i = 0; i < partitions.length; i++) {
            // A slot move can bring evicted ids to a partition that has never had a result.
            if (partitions[i].getResults().getEntries().getTailOffset() > 0 || partitions[i].getEvictedDigest() != 0) {
                partitions[i].encodeSummary(output.put((byte) i));
            }
        }
        return Buffers.readArray(output.flip(), output.limit());
    }

    @Override
    public void restoreSection(ByteBuffer input) {
        partitions[0].addFingerprintCount(input.getLong());
        version2Ids.setDisplacedResultCount(input.getLong());
        while (input.hasRemaining()) {
            int partitionIndex = Byte.toUnsignedInt(input.get());
            if (partitionIndex >= partitions.length) {
                throw new IllegalArgumentException("request id partition is " + partitionIndex + ", expected at most "
                        + EngineState.PARTITION_COUNT);
            }
            partitions[partitionIndex].restoreSummary(input);
        }
    }

    /** Covers everything that {@link Version2RequestIds#getDigest} does not. */
    @Override
    public long getSectionDigest() {
        long digest = getFingerprintCount()
                + (version2Ids.getDisplacedResultCount() << Integer.SIZE)
                + partitions[0].getEvictedDigest();
        for (int i = 1; i < partitions.length; i++) {
            digest += partitions[i].getResults().getDigest() + partitions[i].getEvictedDigest();
        }
        return digest;
    }

    /** Waits for the running lookups, and lets the later ones find nothing. */
    void close() {
        for (RequestIdPartition partition : partitions) {
            partition.close();
        }
    }

    boolean hasGarbage(int partition) {
        return partitions[1 + partition].hasGarbage();
    }

    RequestIdPartition getPartition(int partition) {
        return partitions[1 + partition];
    }

    RequestIdPartition getSlotPartition(Command command) {
        return partitions[1 + EngineState.getPartition(command.slot())];
    }

    private long sumPartitions(ToLongFunction<RequestIdPartition> value) {
        long sum = 0;
        for (RequestIdPartition partition : partitions) {
            sum += value.applyAsLong(partition);
        }
        return sum;
    }
}
