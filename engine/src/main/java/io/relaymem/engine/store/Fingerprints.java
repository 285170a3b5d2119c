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
 *
 * <p>From cluster version 2 on, those with a slot go to the {@link FingerprintArchive} instead, and the earlier ones follow.
 */
public final class Fingerprints {
    public static final int BYTES = Long.BYTES;

    private final IndexedLog log;
    private final FingerprintArchive archive;
    private final boolean hasSlots;
    private long removedMarkerSecond;
    private long addedMarkerSecond;

    Fingerprints(Allocator allocator, long hashSeed, boolean hasSlots) {
        this.hasSlots = hasSlots;
        log = new IndexedLog(allocator, hashSeed, BYTES, BYTES);
        archive = new FingerprintArchive(allocator, hashSeed);
    }

    FingerprintArchive getArchive() {
        return archive;
    }

    IndexedLog getLog() {
        return log;
    }

    boolean containsFingerprint(long fingerprint) {
        return isInMemory(fingerprint) || isOnDisk(fingerprint);
    }

    boolean isInMemory(long fingerprint) {
        return log.findEntry(toEntryValue(fingerprint), 0) != NULL || archive.isPending(toEntryValue(fingerprint));
    }

    /** See {@link FingerprintArchive#isStored}. */
    boolean isOnDisk(long fingerprint) {
        return archive.isStored(toEntryValue(fingerprint));
    }

    void addFingerprint(long fingerprint, long writtenAtMs, EvictionPolicy policy) {
        if (isArchiving(policy)) {
            archive.addFingerprint(toEntryValue(fingerprint), writtenAtMs);
            return;
        }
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

    /** Returns whether {@link #updateArchive} has work. */
    boolean isArchiveOutdated(EvictionPolicy policy) {
        return isArchiving(policy) && (log.getEntryCount() > 0 || archive.hasExpiredDay(policy));
    }

    /** Moves up to {@code maxCount} entries of cluster version 1 to the archive. Returns how many fingerprints have expired there. */
    long updateArchive(int maxCount, EvictionPolicy policy) {
        for (int i = 0; i < maxCount && log.getEntryCount() > 0; i++) {
            long value = getLong(log.getFirstEntry());
            if (isMarker(value)) {
                removedMarkerSecond = value;
            } else {
                archive.addFingerprint(value, removedMarkerSecond * MS_PER_SECOND);
            }
            log.removeFirstEntry();
        }
        return archive.removeExpired(policy);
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

    private boolean isArchiving(EvictionPolicy policy) {
        return hasSlots && policy.settings().archivesFingerprints();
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
