package io.relaymem.engine.query;

import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.vector.CompactVector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Gives the vectors of records as float32 values in native memory, whatever their type. One thread reuses an instance. */
public final class VectorDecoder {
    private final int bufferCount;
    private float[] components = {};
    private MemorySegment buffers = MemorySegment.NULL;

    public VectorDecoder(int bufferCount) {
        this.bufferCount = bufferCount;
    }

    /** Returns the address of the values, which are valid until {@code bufferIndex} or another dimension is used again. */
    public long findFloats(long record, int bufferIndex) {
        return MemoryRecord.hasCompactVector(record)
                ? decodeVector(record, bufferIndex)
                : MemoryRecord.getVectorAddress(record);
    }

    private long decodeVector(long record, int bufferIndex) {
        int dimension = MemoryRecord.getDimension(record);
        if (components.length != dimension) {
            components = new float[dimension];
            // The last buffer is followed by what a padded copy may read.
            buffers = Arena.ofAuto().allocate(ValueLayout.JAVA_FLOAT, (long) bufferCount * dimension + Long.BYTES);
        }
        CompactVector.decodeVector(
                MemoryRecord.getVectorType(record), MemoryRecord.getVectorAddress(record), components);
        long offset = (long) bufferIndex * dimension * Float.BYTES;
        MemorySegment.copy(components, 0, buffers, ValueLayout.JAVA_FLOAT, offset, dimension);
        return buffers.address() + offset;
    }
}
