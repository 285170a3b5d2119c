package io.relaymem.engine.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.offheap.Allocator;
import java.util.function.Supplier;

/** The whole replicated state, and the allocators that hold it. Loading a snapshot replaces the instance. */
public final class EngineState implements AutoCloseable {
    private final Allocator indexAllocator;

    /** It holds nothing but records, so that the {@link Compactor} can move any of its blocks. */
    private final Allocator recordAllocator;

    /** Its blocks have few sizes and leave in order, so they are kept apart from the long-lived indexes. */
    private final Allocator requestIdAllocator = new Allocator();

    private final CommandQueue commands = new CommandQueue(this);
    private final SummarySections sections = new SummarySections();
    private final WallOffset wallOffset = new WallOffset();
    private final int dimension;
    private final long hashSeed;
    private final MemoryStore memories;
    private final RequestIdTable requestIds;
    private Settings settings;
    private long lastTimestampMs;

    public EngineState(int dimension, Settings settings, long hashSeed) {
        this(dimension, settings, hashSeed, Allocator::new);
    }

    private EngineState(int dimension, Settings settings, long hashSeed, Supplier<Allocator> allocatorFactory) {
        this.indexAllocator = allocatorFactory.get();
        this.recordAllocator = allocatorFactory.get();
        // PolymurHash is universal: without the seed, no choice of ids makes a hash table degrade.
        Hasher64 tableHasher = Hashing.polymurHash2_0(0, hashSeed);
        this.dimension = dimension;
        this.hashSeed = hashSeed;
        this.settings = settings;
        this.memories = new MemoryStore(indexAllocator, recordAllocator, tableHasher, dimension);
        sections.addSection(SummarySection.Id.CLOCK, wallOffset);
        this.requestIds = new RequestIdTable(requestIdAllocator, tableHasher);
        sections.addSection(SummarySection.Id.REQUEST_IDS, requestIds);
    }

    /** Returns an empty state with the same parameters, in which another thread can build memories for this one. */
    public EngineState createEmptyCopy() {
        return new EngineState(dimension, settings, hashSeed, Allocator::createForLoading);
    }

    /** Takes over the memories of a state from {@link #createEmptyCopy}, without copying them, and closes it. */
    public void adoptMemories(EngineState other) {
        memories.adoptNamespaces(other.memories);
        indexAllocator.adoptChunks(other.indexAllocator);
        recordAllocator.adoptChunks(other.recordAllocator);
        other.close();
    }

    public long getAllocatedBytes() {
        return indexAllocator.getAllocatedBytes()
                + recordAllocator.getAllocatedBytes()
                + requestIdAllocator.getAllocatedBytes();
    }

    public long getReservedBytes() {
        return indexAllocator.getReservedBytes()
                + recordAllocator.getReservedBytes()
                + requestIdAllocator.getReservedBytes();
    }

    /** Returns whether max-memory allows the change. One that frees space is allowed even above a lowered limit. */
    public boolean canAddBytes(long addedBytes) {
        return addedBytes <= 0
                || addedBytes
                        <= settings.maxMemoryBytes() - memories.getLogicalBytes() - requestIds.getFingerprintBytes();
    }

    public Allocator getRecordAllocator() {
        return recordAllocator;
    }

    public int getDimension() {
        return dimension;
    }

    public CommandQueue getCommands() {
        return commands;
    }

    public MemoryStore getMemories() {
        return memories;
    }

    public RequestIdTable getRequestIds() {
        return requestIds;
    }

    public SummarySections getSections() {
        return sections;
    }

    public WallOffset getWallOffset() {
        return wallOffset;
    }

    public Settings getSettings() {
        return settings;
    }

    public void setSettings(Settings settings) {
        this.settings = settings;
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
                        memories.getDigest(), requestIds.getVersion2Ids().getDigest(), settings.computeHash())
                + sections.computeDigest();
    }

    /** Waits for running recalls, then frees all native memory. */
    @Override
    public void close() {
        memories.close();
        indexAllocator.close();
        recordAllocator.close();
        requestIdAllocator.close();
    }
}
