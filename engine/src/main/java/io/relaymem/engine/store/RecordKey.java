package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.compareBytes;

/** A position in the order of a {@link VersionIndex}, which stays valid when the record with this version and id is removed. */
@SuppressWarnings("ArrayRecordComponent") // Keys are compared only with records.
public record RecordKey(long version, byte[] id) {
    /** Precedes every record. */
    public static final RecordKey FIRST = new RecordKey(Long.MIN_VALUE, new byte[0]);

    public static RecordKey of(long record) {
        return new RecordKey(MemoryRecord.getVersion(record), MemoryRecord.copyId(record));
    }

    /** Returns the key between the records up to {@code version} and those above it. */
    public static RecordKey after(long version) {
        return new RecordKey(version, new byte[0]);
    }

    /** Returns whether {@code record} sorts before this key. Within one version, the ids descend. */
    public boolean follows(long record) {
        long recordVersion = MemoryRecord.getVersion(record);
        return recordVersion < version
                || (recordVersion == version
                        && compareBytes(MemoryRecord.getIdAddress(record), MemoryRecord.getIdLength(record), id) > 0);
    }

    /** Returns the position of the last record that sorts before this key. */
    public long findPreviousPosition(long namespace) {
        return VersionIndex.findPrefixEnd(namespace, version, this::follows);
    }
}
