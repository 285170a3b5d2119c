package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.store.ResultLayout.MS_PER_SECOND;

import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.offheap.Allocator;
import java.nio.ByteBuffer;

/**
 * The evicted request ids of one partition that carry no time, oldest first. A fingerprint is the first 8 bytes of the
 * request key.
 *
 * <p>An entry whose high 32 bits are zero is a time marker. It holds a second at or before which the ids up to the next
 * marker were written. Markers are at least one result retention apart.
 */
final class Fingerprints {
    static final int BYTES = Long.BYTES;

    private final IndexedLog log;
    private long removedMarkerSecond;
    private long addedMarkerSecond;

    Fingerprints(Allocator allocator, long hashSeed) {
        log = new IndexedLog(allocator, hashSeed, BYTES, BYTES);
    }

    IndexedLog getLog() {
        return log;
    }

    boolean containsFingerprint(long fingerprint) {
        return log.findEntry(toEntryValue(fingerprint), 0) != NULL;
    }

    void addFingerprint(long fingerprint, long writtenAtMs, EvictionPolicy policy) {
        if (writtenAtMs > addedMarkerSecond * MS_PER_SECOND) {
            addedMarkerSecond = Math.ceilDiv(writtenAtMs + policy.settings().requestIdRetentionMs(), MS_PER_SECOND);
            appendValue(addedMarkerSecond);
        }
        appendValue(toEntryValue(fingerprint));
    }

    boolean hasExpiredEntry(EvictionPolicy policy) {
        return log.getEntryCount() > 0 && policy.isFingerprintRetentionOver(removedMarkerSecond * MS_PER_SECOND);
    }

    /** Removes up to {@code maxCount} entries that are past a finite retention, and returns how many were fingerprints. */
    int removeExpired(int maxCount, EvictionPolicy policy) {
        int removedCount = 0;
        for (int i = 0; i < maxCount && log.getEntryCount() > 0; i++) {
            if (!policy.isFingerprintRetentionOver(removedMarkerSecond * MS_PER_SECOND)) {
                break;
            }
            long value = getLong(log.getFirstEntry());
            if (isMarker(value)) {
                removedMarkerSecond = value;
            } else {
                removedCount++;
            }
            log.removeFirstEntry();
        }
        return removedCount;
    }

    long getDigest() {
        return addedMarkerSecond == 0
                ? 0
                : StableHash.HASHER.hashLongLongLongToLong(log.getDigest(), removedMarkerSecond, addedMarkerSecond);
    }

    void encodeMarkers(ByteBuffer output) {
        output.putLong(removedMarkerSecond).putLong(addedMarkerSecond);
    }

    void restoreMarkers(ByteBuffer input) {
        removedMarkerSecond = input.getLong();
        addedMarkerSecond = input.getLong();
    }

    private void appendValue(long value) {
        long entry = log.appendEntry();
        putLong(entry, value);
        log.indexEntry(entry);
    }

    private static long toEntryValue(long fingerprint) {
        return isMarker(fingerprint) ? fingerprint | Long.MIN_VALUE : fingerprint;
    }

    static boolean isMarker(long value) {
        return value >>> Integer.SIZE == 0;
    }
}
