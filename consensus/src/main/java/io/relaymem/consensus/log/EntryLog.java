package io.relaymem.consensus.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The retained entries of one layer, in their encoded form. Entries through the base position are compacted; the base
 * itself counts as held.
 */
public final class EntryLog {

    private static final int CHUNK_BYTES_PER_BUCKET = 32;

    private record ControlEntry(long index, EntryType type, long token) {}

    private final Layer layer;
    private final ChunkPool pool;
    private final List<LogChunk> chunks = new ArrayList<>();
    private final List<ControlEntry> controlEntries = new ArrayList<>();

    private final RecentWrites recentWrites;

    private Position base;

    /** The position in {@link #chunks} of the last search's result. Most readers visit consecutive entries. */
    private int lastFoundChunk;

    private long lastIndex;

    public EntryLog(Layer layer, ChunkPool pool) {
        this.layer = layer;
        this.pool = pool;
        this.base = new Position(layer, 0, 0);
        this.recentWrites = new RecentWrites(Integer.highestOneBit(pool.getChunkBytes() / CHUNK_BYTES_PER_BUCKET + 1));
    }

    public Position getBase() {
        return base;
    }

    public long getLastIndex() {
        return lastIndex;
    }

    public Position getEnd() {
        return getPosition(lastIndex);
    }

    /** Returns the position at {@code index}, which must be between the base and the end. */
    public Position getPosition(long index) {
        return index == base.index()
                ? base
                : new Position(layer, getEntry(index).getEpoch(), index);
    }

    /** Returns whether the log provably holds {@code position}. A position below the base cannot be checked. */
    public boolean contains(Position position) {
        return position.index() >= base.index()
                && position.index() <= lastIndex
                && getPosition(position.index()).epoch() == position.epoch();
    }

    public Entry getEntry(long index) {
        LogChunk chunk = findChunk(index);
        return new Entry(chunk.buffer, chunk.getOffset(index));
    }

    /** Returns the size of the retained entries after {@code previousIndex}, through {@code index}. */
    public long getByteCount(long previousIndex, long index) {
        return getEndByte(index) - getEndByte(previousIndex);
    }

    /** Like {@link #getByteCount}, but includes the unused ends of the chunks between those entries. */
    public long getBufferByteCount(long previousIndex, long index) {
        return getEndByte(index, chunk -> chunk.firstBufferByte)
                - getEndByte(previousIndex, chunk -> chunk.firstBufferByte);
    }

    /** Returns entries after {@code previousIndex}, at most through {@code maxIndex}: at least one, if there is any. */
    public EntryBatch getBatch(long previousIndex, long maxIndex, int maxBytes) {
        if (previousIndex >= Math.min(maxIndex, lastIndex)) {
            return EntryBatch.EMPTY;
        }
        LogChunk chunk = findChunk(previousIndex + 1);
        int offset = chunk.getOffset(previousIndex + 1);
        long limitIndex = Math.min(maxIndex, chunk.getLastIndex());
        long index = previousIndex + 1;
        while (index < limitIndex && chunk.getOffset(index + 2) - offset <= maxBytes) {
            index++;
        }
        return new EntryBatch(
                (int) (index - previousIndex), chunk.buffer.slice(offset, chunk.getOffset(index + 1) - offset));
    }

    /** Like {@link #getBatch}, but throws {@link DamagedEntryException} if an entry fails its checksum. */
    public EntryBatch getVerifiedBatch(long previousIndex, long maxIndex, int maxBytes) {
        EntryBatch batch = getBatch(previousIndex, maxIndex, maxBytes);
        EntryFormat.requireIntact(batch, getPosition(previousIndex));
        return batch;
    }

    /** Returns a copy of all retained entries as one batch. */
    public EntryBatch copyEntries() {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(getByteCount(base.index(), lastIndex)));
        for (long index = base.index(); index < lastIndex; ) {
            EntryBatch batch = getBatch(index, lastIndex, Integer.MAX_VALUE);
            bytes.put(batch.bytes());
            index += batch.entryCount();
        }
        return new EntryBatch((int) (lastIndex - base.index()), bytes.flip());
    }

    /** Returns the first index above {@code previousIndex} of a control entry with this type and token, or 0. */
    public long findControlEntry(EntryType type, long token, long previousIndex) {
        for (ControlEntry entry : controlEntries) {
            if (entry.type == type && entry.token == token && entry.index > previousIndex) {
                return entry.index;
            }
        }
        return 0;
    }

    /** Returns the index of the last membership entry above {@code previousIndex}, or 0. */
    public long findLastMembership(long previousIndex) {
        for (int i = controlEntries.size() - 1; i >= 0 && controlEntries.get(i).index > previousIndex; i--) {
            if (controlEntries.get(i).type == EntryType.MEMBERSHIP) {
                return controlEntries.get(i).index;
            }
        }
        return 0;
    }

    /**
     * Returns an index, at least the base, at or after the last write to the namespace through {@code maxIndex}. The
     * search for a tighter bound stops at {@code minIndex}.
     */
    public long findLastWrite(long namespaceHash, long minIndex, long maxIndex) {
        long index = recentWrites.findLastWrite(
                namespaceHash, Math.max(minIndex, base.index()), Math.min(maxIndex, lastIndex));
        return Math.max(index, base.index());
    }

    /** Returns the namespace hash of the retained entry at {@code index} if it is a recent write. Otherwise it returns 0. */
    public long findWriteKey(long index) {
        return recentWrites.findWriteKey(index);
    }

    public void append(EntryType type, long epoch, long timestampMs, long key, byte[] payload) {
        int size = EntryFormat.HEADER_BYTES + payload.length;
        LogChunk chunk = getWritableChunk(size);
        EntryFormat.encode(chunk.buffer, chunk.reserveEntry(size), type, epoch, timestampMs, key, payload);
        indexLastEntry(type, key);
    }

    /**
     * Like {@link #append}, with a checksum.
     *
     * @throws DamagedEntryException if the log's copy of {@code payload} does not have {@code payloadChecksum}
     */
    public void appendWithChecksum(
            EntryType type, long epoch, long timestampMs, long key, byte[] payload, int payloadChecksum) {
        int size = EntryFormat.HEADER_BYTES + payload.length + EntryFormat.CHECKSUM_BYTES;
        LogChunk chunk = getWritableChunk(size);
        int offset = chunk.reserveEntry(size);
        EntryFormat.encode(chunk.buffer, offset, type, epoch, timestampMs, key, payload);
        EntryFormat.addChecksum(chunk.buffer, offset, payloadChecksum);
        if (!EntryFormat.isIntact(chunk.buffer, offset)) {
            throw new DamagedEntryException("a command");
        }
        indexLastEntry(type, key);
    }

    /** Appends a copy of the encoded entry at {@code offset} of {@code source}. */
    public void appendEncoded(ByteBuffer source, int offset) {
        int size = EntryFormat.getSize(source, offset);
        LogChunk chunk = getWritableChunk(size);
        chunk.buffer.put(chunk.reserveEntry(size), source, offset, size);
        indexLastEntry(EntryFormat.getType(source, offset), EntryFormat.getKey(source, offset));
    }

    public void truncateAfter(long index) {
        if (index >= lastIndex) {
            return;
        }
        while (!chunks.isEmpty() && chunks.getLast().firstIndex > index) {
            pool.releaseBuffer(chunks.removeLast().buffer);
        }
        if (!chunks.isEmpty()) {
            chunks.getLast().truncateAfter(index);
        }
        controlEntries.removeIf(entry -> entry.index > index);
        lastIndex = index;
    }

    /** Makes {@code index} the base, unless the base is already higher. */
    public void compactThrough(long index) {
        if (index <= base.index()) {
            return;
        }
        base = getPosition(index);
        while (!chunks.isEmpty() && chunks.getFirst().getLastIndex() <= index) {
            pool.releaseBuffer(chunks.removeFirst().buffer);
        }
        controlEntries.removeIf(entry -> entry.index <= index);
    }

    /** Returns unused memory of both logs, which share one pool. Call it at each timer tick. */
    public void freeIdleMemory() {
        pool.freeIdleBuffer();
    }

    /** Makes the log hold {@code position}: unless it already does, it restarts empty from there. */
    public void restartUnlessContains(Position position) {
        if (!contains(position)) {
            truncateAfter(0);
            base = position;
            lastIndex = position.index();
        }
    }

    private void indexLastEntry(EntryType type, long key) {
        lastIndex++;
        if (type == EntryType.EXPIRE) {
            recentWrites.addExpiry(lastIndex, ExpirySlots.decodeSlots(getEntry(lastIndex)));
            return;
        }
        recentWrites.addEntry(lastIndex, type, key);
        if (type != EntryType.WRITE) {
            controlEntries.add(new ControlEntry(lastIndex, type, key));
        }
    }

    private LogChunk getWritableChunk(int entryBytes) {
        if (chunks.isEmpty() || !chunks.getLast().hasCapacity(entryBytes)) {
            long firstBufferByte = chunks.isEmpty()
                    ? 0
                    : chunks.getLast().firstBufferByte + chunks.getLast().buffer.capacity();
            chunks.add(new LogChunk(
                    pool.acquireBuffer(entryBytes + Integer.BYTES),
                    lastIndex + 1,
                    getEndByte(lastIndex),
                    firstBufferByte));
        }
        return chunks.getLast();
    }

    private long getEndByte(long index) {
        return getEndByte(index, chunk -> chunk.firstByte);
    }

    private long getEndByte(long index, ToLongFunction<LogChunk> firstByte) {
        if (chunks.isEmpty()) {
            return 0;
        }
        long retainedIndex = Math.clamp(index, base.index(), lastIndex);
        LogChunk chunk = retainedIndex == base.index() ? chunks.getFirst() : findChunk(retainedIndex);
        return firstByte.applyAsLong(chunk) + chunk.getOffset(retainedIndex + 1);
    }

    private LogChunk findChunk(long index) {
        if (index <= base.index() || index > lastIndex) {
            throw new IllegalStateException("%s index %d is outside the retained range (%d, %d]"
                    .formatted(layer, index, base.index(), lastIndex));
        }
        int high = chunks.size() - 1;
        if (chunks.get(high).firstIndex <= index) {
            return chunks.get(high);
        }
        LogChunk cachedChunk = chunks.get(Math.min(lastFoundChunk, high));
        if (cachedChunk.firstIndex <= index && index <= cachedChunk.getLastIndex()) {
            return cachedChunk;
        }
        int low = 0;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (chunks.get(middle).firstIndex <= index) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        lastFoundChunk = low;
        return chunks.get(low);
    }
}
