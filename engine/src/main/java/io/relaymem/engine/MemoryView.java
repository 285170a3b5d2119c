package io.relaymem.engine;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.query.VectorDecoder;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.Tags;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A flyweight over one stored memory, valid during {@link RecallSink#onMemory}. All getters that return a {@link
 * ByteView} return the same object, so each must be consumed before the next is requested.
 */
public final class MemoryView {
    private final ByteView bytes = new ByteView();
    private final VectorDecoder decoder = new VectorDecoder(1);
    private byte @Nullable [] namespace;
    private long record;
    private double score;
    private long wallOffsetMs;
    private long currentTag;
    private int currentTagIndex;

    MemoryView() {}

    /** Returns the name of the namespace in a recall across namespaces, and otherwise null. */
    public byte @Nullable [] getNamespace() {
        return namespace;
    }

    /** Returns the address of the {@link MemoryRecord}, for an encoder that reads it directly. */
    public long getRecord() {
        return record;
    }

    public ByteView getId() {
        return bytes.setRange(MemoryRecord.getIdAddress(record), MemoryRecord.getIdLength(record));
    }

    public ByteView getText() {
        return bytes.setRange(MemoryRecord.getTextAddress(record), MemoryRecord.getTextLength(record));
    }

    /** Returns at least the total length of all fields but the vector. */
    public int getStoredBytes() {
        return MemoryRecord.getBodyLength(record);
    }

    public int getTagCount() {
        return MemoryRecord.getTagCount(record);
    }

    /** Returns a tag. Tags are in bytewise order, and reading them in that order takes constant time for each. */
    public ByteView getTag(int tagIndex) {
        Objects.checkIndex(tagIndex, getTagCount());
        if (tagIndex < currentTagIndex) {
            currentTag = MemoryRecord.getFirstTag(record);
            currentTagIndex = 0;
        }
        for (; currentTagIndex < tagIndex; currentTagIndex++) {
            currentTag = Tags.getNext(currentTag);
        }
        return bytes.setRange(Tags.getAddress(currentTag), Tags.getLength(currentTag));
    }

    public boolean hasMetadata() {
        return MemoryRecord.getMetadataLength(record) != 0;
    }

    public ByteView getMetadata() {
        return bytes.setRange(MemoryRecord.getMetadataAddress(record), MemoryRecord.getMetadataLength(record));
    }

    /** Returns whether a vector is stored, whether or not the recall asked for it. */
    public boolean hasVector() {
        return MemoryRecord.hasVector(record);
    }

    /** Returns the vector as little-endian float32 values. */
    public ByteView getVector() {
        return bytes.setRange(findVectorAddress(), getVectorBytes());
    }

    /** Returns the address of {@link #getVector}'s bytes, for an encoder that reads them directly. */
    public long findVectorAddress() {
        return decoder.findFloats(record, 0);
    }

    public int getVectorBytes() {
        return MemoryRecord.getDimension(record) * Float.BYTES;
    }

    public float[] copyVector() {
        float[] vector = new float[MemoryRecord.getDimension(record)];
        Buffers.wrap(getVector().toByteArray()).asFloatBuffer().get(vector);
        return vector;
    }

    public long getVersion() {
        return MemoryRecord.getContentVersion(record);
    }

    public long getCreatedAtMs() {
        return MemoryRecord.getCreatedAtMs(record);
    }

    public long getUpdatedAtMs() {
        return MemoryRecord.getUpdatedAtMs(record);
    }

    public boolean hasExpiry() {
        return MemoryRecord.hasExpiry(record);
    }

    /** Returns the expiry time on the cluster's wall clock. A step of that clock changes it, but not the time left. */
    public long getExpiresAtMs() {
        return hasExpiry() ? MemoryRecord.getExpiresAtMs(record) + wallOffsetMs : MemoryRecord.NO_EXPIRY;
    }

    public boolean hasScore() {
        return !Double.isNaN(score);
    }

    /** Returns the cosine similarity of a search result, as a multiple of 1e-7. */
    public double getScore() {
        return score;
    }

    /** {@code recordScore} is NaN unless the recall is a search. */
    void setRecord(long recordAddress, double recordScore) {
        record = recordAddress;
        score = recordScore;
        currentTagIndex = Integer.MAX_VALUE;
    }

    void setNamespace(byte[] name) {
        namespace = name;
    }

    long getWallOffsetMs() {
        return wallOffsetMs;
    }

    void setWallOffsetMs(long offsetMs) {
        wallOffsetMs = offsetMs;
    }
}
