package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.getLong;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.archive.RunMerge;
import io.relaymem.engine.offheap.ByteLog;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.function.LongConsumer;

/**
 * Follows the fingerprints of some slots in a {@link FingerprintArchive}: first those of the runs, by key, and then the pending
 * ones. If pending ones have left RAM unread, it scans the runs that were written since. So it can repeat a fingerprint.
 */
final class ArchiveExport {
    /** A range of keys has about one block, whose fingerprints take this much as frames. */
    private static final int RANGE_BYTES = 6 << 10;

    private final FingerprintArchive archive;
    private final BitSet slots;

    /** The pending entries before this offset are exported, or belong to the current scan. */
    private long pendingOffset = -1;

    /** The value of {@link #pendingOffset} before the current scan. */
    private long scanOffset;

    private OptionalLong scanKey = OptionalLong.empty();

    ArchiveExport(FingerprintArchive archive, BitSet slots) {
        this.archive = archive;
        this.slots = slots;
    }

    /** Reads about {@code budgetBytes}, as the partition's writer. Returns whether no fingerprint remains. */
    boolean exportFingerprints(int budgetBytes, LongConsumer sink) {
        ByteLog pending = archive.getPending().getEntries();
        for (int remainingBytes = Math.max(1, budgetBytes);
                scanKey.isPresent() || pendingOffset < pending.getTailOffset(); ) {
            if (remainingBytes <= 0) {
                return false;
            }
            if (scanKey.isPresent()) {
                scanKey = archive.getRuns()
                        .visitRange(scanKey.getAsLong(), slots, scanOffset, archive.getFirstDay(), sink);
                remainingBytes -= scanKey.isPresent() ? RANGE_BYTES : 0;
            } else if (pendingOffset < pending.getHeadOffset()) {
                scanOffset = pendingOffset;
                scanKey = OptionalLong.of(Long.MIN_VALUE);
                pendingOffset = archive.getUnstoredOffset();
            } else {
                ByteLog.Range range = pending.findRange(pendingOffset);
                exportRange(range, sink);
                pendingOffset += range.length();
                remainingBytes -= range.length();
            }
        }
        return true;
    }

    private void exportRange(ByteLog.Range range, LongConsumer sink) {
        for (int offset = 0; offset < range.length(); offset += RunMerge.PENDING_ENTRY_BYTES) {
            long fingerprint = getLong(range.address() + offset);
            if (slots.get((int) fingerprint & (HashSlots.SLOT_COUNT - 1))) {
                sink.accept(fingerprint);
            }
        }
    }
}
