package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

import io.relaymem.engine.archive.FingerprintBlock;
import io.relaymem.engine.archive.RunMerge;
import io.relaymem.engine.archive.RunSet;
import io.relaymem.engine.archive.StoredPart;
import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.offheap.Allocator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/**
 * The fingerprints of one partition from cluster version 2 on. The replicated state is a multiset of fingerprints, each with a
 * day by which it was written. Where one is stored differs between nodes and affects no result: it is <i>pending</i> in RAM until
 * a snapshot has written it to a run.
 *
 * <p>The partition's writer changes it, under the lock of the {@link RequestIdPartition}.
 */
public final class FingerprintArchive {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    /** This day, in 2149, also stands for all later ones, so it never expires. */
    private static final int MAX_DAY = Character.MAX_VALUE;

    /** In the order of their days. It holds no expired entry. */
    private final IndexedLog pending;

    private final RunSet runs = new RunSet();

    /** The number and the digest of the fingerprints of each day from {@link #firstDay} on. */
    private final LongArrayList dayCounts = new LongArrayList(0);

    private final LongArrayList dayDigests = new LongArrayList(0);

    /** The fingerprints of earlier days have expired, although runs may still hold them. */
    private volatile int firstDay;

    private long entryCount;
    private long digestSum;

    FingerprintArchive(Allocator allocator, long hashSeed) {
        pending = new IndexedLog(allocator, hashSeed, Long.BYTES, RunMerge.PENDING_ENTRY_BYTES);
    }

    public IndexedLog getPending() {
        return pending;
    }

    public RunSet getRuns() {
        return runs;
    }

    public int getFirstDay() {
        return firstDay;
    }

    /** Returns the number of fingerprints that have not expired. */
    public long getEntryCount() {
        return entryCount;
    }

    /** Returns the offset of the first pending entry that no run holds. */
    public long getUnstoredOffset() {
        return Math.max(pending.getEntries().getHeadOffset(), runs.getEndOffset());
    }

    /** Adds the remaining entries of a snapshot's frame to the pending ones. */
    public void restorePending(ByteBuffer entries) {
        while (entries.hasRemaining()) {
            addEntry(entries.getLong(), (int) entries.getLong());
        }
    }

    /** Counts the entries of a snapshot's run. */
    public void restoreBlock(FingerprintBlock block) {
        for (int i = 0; i < block.getEntryCount(); i++) {
            if (block.getDay(i) >= firstDay) {
                countEntry(FingerprintBlock.toFingerprint(block.getKey(i)), block.getDay(i));
            }
        }
    }

    boolean isPending(long fingerprint) {
        return pending.findEntry(fingerprint, 0) != NULL;
    }

    /** Reads the disk. It needs no lock, but must follow {@link #isPending}, because entries move from there to the runs. */
    boolean isStored(long fingerprint) {
        return !runs.getRuns().isEmpty() && runs.containsFingerprint(fingerprint, firstDay);
    }

    void addFingerprint(long fingerprint, long writtenAtMs) {
        int minDay = Math.max(1, firstDay + Math.max(0, dayCounts.size() - 1));
        int day = Math.clamp(Math.ceilDiv(writtenAtMs, DAY_MS), minDay, MAX_DAY);
        if (dayCounts.isEmpty()) {
            firstDay = day;
        }
        setDayCount(day - firstDay + 1);
        addEntry(fingerprint, day);
    }

    boolean hasExpiredDay(EvictionPolicy policy) {
        return entryCount > 0 && firstDay < MAX_DAY && policy.isFingerprintRetentionOver(firstDay * DAY_MS);
    }

    /** Removes the days that are past a finite retention, and returns the number of their fingerprints. */
    long removeExpired(EvictionPolicy policy) {
        long previousCount = entryCount;
        while (hasExpiredDay(policy)) {
            entryCount -= dayCounts.removeLong(0);
            digestSum -= dayDigests.removeLong(0);
            int nextDay = firstDay + 1;
            firstDay = nextDay;
        }
        while (entryCount < previousCount
                && pending.getEntryCount() > 0
                && getLong(pending.getFirstEntry() + Long.BYTES) < firstDay) {
            pending.removeFirstEntry();
        }
        return previousCount - entryCount;
    }

    boolean hasStoredPendingEntry() {
        return pending.getEntries().getHeadOffset() < runs.getEndOffset();
    }

    /** Removes up to {@code maxCount} of the pending entries that a run holds. */
    void removeStoredPendingEntries(int maxCount) {
        for (int i = 0; i < maxCount && hasStoredPendingEntry(); i++) {
            pending.removeFirstEntry();
        }
    }

    /** Is 0 before the first fingerprint. */
    long getDigest() {
        return firstDay == 0 ? 0 : StableHash.HASHER.hashLongLongLongToLong(digestSum, firstDay, dayCounts.size());
    }

    void encodeDays(ByteBuffer output) {
        output.putChar((char) firstDay).putChar((char) dayCounts.size());
    }

    void restoreDays(ByteBuffer input) {
        firstDay = input.getChar();
        setDayCount(input.getChar());
    }

    void close() {
        runs.replaceRuns(List.of(), StoredPart.Source.NONE);
    }

    private void setDayCount(int dayCount) {
        dayCounts.size(dayCount);
        dayDigests.size(dayCount);
    }

    private void addEntry(long fingerprint, int day) {
        countEntry(fingerprint, day);
        long entry = pending.appendEntry();
        putLong(entry, fingerprint);
        putLong(entry + Long.BYTES, day);
        pending.indexEntry(entry);
    }

    private void countEntry(long fingerprint, int day) {
        int index = day - firstDay;
        if (index < 0 || index >= dayCounts.size()) {
            throw new IllegalArgumentException(
                    "a fingerprint has day " + day + ", expected one of " + dayCounts.size() + " from " + firstDay);
        }
        long hash = StableHash.HASHER.hashLongLongToLong(fingerprint, day);
        dayCounts.elements()[index]++;
        dayDigests.elements()[index] += hash;
        entryCount++;
        digestSum += hash;
    }
}
