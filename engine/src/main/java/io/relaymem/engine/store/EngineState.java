package io.relaymem.engine.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.relaymem.api.HashSlots;
import io.relaymem.engine.approximate.ApproximateIndexes;
import io.relaymem.engine.compat.CommandRules;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.keyword.KeywordIndexes;
import io.relaymem.engine.move.SlotTableSection;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.SharedChunks;
import io.relaymem.engine.quota.Quotas;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The whole replicated state. Its memories and request ids are partitioned by hash slot, and each partition has one
 * writer at a time. Loading a snapshot replaces the instance.
 */
public final class EngineState implements AutoCloseable {
    /** The eviction of request ids depends on this number, so it is equal on all nodes. */
    public static final int PARTITION_COUNT = 16;

    /** The deletion logs may reach this size plus a 32nd of the logical bytes. Beyond that, a full snapshot follows. */
    private static final long MIN_DELETION_LOG_BYTES = 16 << 10;

    private final SharedChunks chunks = new SharedChunks();
    private final List<Allocator> allocators = new ArrayList<>();
    private final SummarySections sections = new SummarySections();
    private final WallOffset wallOffset = new WallOffset();
    private final Quotas quotas = new Quotas(this);
    private final SlotTableSection slots = new SlotTableSection();
    private final AtomicLong appliedIndex = new AtomicLong();
    private final PartitionSignals signals = new PartitionSignals();
    private final ApproximateIndexes approximateIndexes = new ApproximateIndexes();
    private final KeywordIndexes keywordIndexes =
            new KeywordIndexes(() -> getSettings().maxMemoryBytes() / 2);
    private final PostingsBudget postingsBudget =
            new PostingsBudget(() -> getSettings().maxMemoryBytes() / 4);
    private final int dimension;
    private final List<MemoryStore> stores;
    private final RequestIdTable requestIds;
    private Settings settings;
    private long settingsHash;
    private long lastTimestampMs;

    public EngineState(int dimension, Settings settings, long hashSeed) {
        // PolymurHash is universal: without the seed, no choice of ids makes a hash table degrade.
        Hasher64 tableHasher = Hashing.polymurHash2_0(0, hashSeed);
        this.dimension = dimension;
        this.settings = settings;
        this.settingsHash = settings.computeHash();
        this.stores = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> new MemoryStore(this, partition, tableHasher))
                .toList();
        sections.addSection(SummarySection.Id.CLOCK, wallOffset);
        sections.addSection(SummarySection.Id.QUOTAS, quotas);
        sections.addSection(SummarySection.Id.SLOTS, slots);
        this.requestIds = new RequestIdTable(this::createAllocator, tableHasher.hashLongToLong(0));
        sections.addSection(SummarySection.Id.REQUEST_IDS, requestIds);
        sections.addSection(SummarySection.Id.FINGERPRINTS, new FingerprintDays(requestIds.getArchives()));
    }

    /** The remainder spreads the contiguous slot range of one cluster over all partitions. */
    public static int getPartition(int slot) {
        return slot % PARTITION_COUNT;
    }

    public static int computePartition(byte[] namespaceName) {
        return getPartition(HashSlots.computeSlot(namespaceName));
    }

    /** Returns the memories of each partition. */
    public List<MemoryStore> getStores() {
        return stores;
    }

    public MemoryStore findStore(byte[] namespaceName) {
        return stores.get(computePartition(namespaceName));
    }

    public long sumStores(ToLongFunction<MemoryStore> value) {
        long sum = 0;
        for (MemoryStore store : stores) {
            sum += value.applyAsLong(store);
        }
        return sum;
    }

    /** Returns an index that all partitions have applied. Any thread may call this. */
    public long getAppliedIndex() {
        return appliedIndex.get();
    }

    public void setAppliedIndex(long index) {
        appliedIndex.set(index);
    }

    public PartitionSignals getSignals() {
        return signals;
    }

    public long getAllocatedBytes() {
        return allocators.stream().mapToLong(Allocator::getAllocatedBytes).sum() + countSearchIndexBytes();
    }

    public long getReservedBytes() {
        return chunks.getReservedBytes() + countSearchIndexBytes();
    }

    /** Returns what the fingerprints count towards max-memory. */
    public long getFingerprintBytes() {
        return requestIds.getFingerprintCount() * RequestIdTable.getBytesPerFingerprint(settings);
    }

    /** Returns what the request id of {@code command} counts towards max-memory. */
    public int getFingerprintBytes(Command command) {
        return RequestIdTable.producesFingerprint(command) ? RequestIdTable.getBytesPerFingerprint(settings) : 0;
    }

    public long getOverheadExcess() {
        return sumStores(MemoryStore::getOverheadExcess);
    }

    /** Returns what the {@link Overhead} counts towards max-memory after a change of its excess by {@code addedExcess}. */
    public long computeOverheadBytes(long addedExcess) {
        return Overhead.computeCountedBytes(getOverheadExcess() + addedExcess, settings.clusterVersion());
    }

    /**
     * Returns whether max-memory allows a change by {@code command}. One that frees space is allowed even above a lowered limit.
     * Fingerprints count only for a write that adds one.
     */
    public boolean canAddBytes(Command command, long addedBytes, long addedExcess) {
        boolean countsFingerprints =
                CommandRules.alwaysCountsFingerprints(command.version()) || getFingerprintBytes(command) > 0;
        long usedBytes = sumStores(MemoryStore::getLogicalBytes) + (countsFingerprints ? getFingerprintBytes() : 0);
        long overheadBytes = computeOverheadBytes(0);
        long growthBytes = addedBytes + computeOverheadBytes(addedExcess) - overheadBytes;
        return growthBytes <= 0 || growthBytes <= settings.maxMemoryBytes() - usedBytes - overheadBytes;
    }

    public int getDimension() {
        return dimension;
    }

    public ApproximateIndexes getApproximateIndexes() {
        return approximateIndexes;
    }

    public KeywordIndexes getKeywordIndexes() {
        return keywordIndexes;
    }

    public RequestIdTable getRequestIds() {
        return requestIds;
    }

    /** Returns whether the request id of {@code command} has a result or counts as evicted. Any thread may call this. */
    public boolean containsRequestId(Command command) {
        return requestIds.getSlotPartition(command).containsId(command)
                || requestIds.getVersion2Ids().getPartition().containsId(command);
    }

    public SummarySections getSections() {
        return sections;
    }

    public Quotas getQuotas() {
        return quotas;
    }

    public SlotTableSection getSlots() {
        return slots;
    }

    public WallOffset getWallOffset() {
        return wallOffset;
    }

    public Settings getSettings() {
        return settings;
    }

    public void setSettings(Settings settings) {
        this.settings = settings;
        this.settingsHash = settings.computeHash();
    }

    public EvictionPolicy createEvictionPolicy(int commandVersion, long timestampMs) {
        return new EvictionPolicy(
                settings,
                commandVersion,
                timestampMs,
                wallOffset.toWallClockMs(timestampMs),
                timestampMs + wallOffset.getStableOffsetMs(timestampMs));
    }

    /** Returns the timestamp of the last write or expiry entry. */
    public long getLastTimestampMs() {
        return lastTimestampMs;
    }

    public void setLastTimestampMs(long lastTimestampMs) {
        this.lastTimestampMs = lastTimestampMs;
    }

    /** Combines the sums of the memories' and request ids' hashes with the settings and sections. Takes constant time. */
    public long computeDigest() {
        return StableHash.HASHER.hashLongLongLongToLong(
                        sumStores(MemoryStore::getDigest),
                        requestIds.getVersion2Ids().getDigest(),
                        settingsHash)
                + sections.computeDigest();
    }

    /** Waits for running recalls, then frees all native memory. */
    @Override
    public void close() {
        stores.forEach(MemoryStore::close);
        keywordIndexes.close();
        approximateIndexes.close();
        requestIds.close();
        allocators.forEach(Allocator::close);
        chunks.close();
    }

    private long countSearchIndexBytes() {
        return keywordIndexes.getByteCount() + approximateIndexes.getByteCount();
    }

    PostingsBudget getPostingsBudget() {
        return postingsBudget;
    }

    Allocator createAllocator() {
        allocators.add(chunks.createAllocator());
        return allocators.getLast();
    }

    /** Other writers may change the sizes meanwhile. That affects only whether the next snapshot is a delta. */
    boolean areDeletionLogsFull() {
        return sumStores(store -> store.getDeletions().getByteCount())
                > MIN_DELETION_LOG_BYTES + sumStores(MemoryStore::getLogicalBytes) / 32;
    }
}
