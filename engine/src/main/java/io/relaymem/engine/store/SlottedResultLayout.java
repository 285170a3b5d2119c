package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.format.Command;

/**
 * The entry of a current command, whose key starts with the hash slot.
 *
 * <p>The index and the epoch have 53 bits each. The other 11 bits of their words and one 32-bit field hold the 54-bit
 * outcome. From the low bits up, that is the status, the count's width, the count, and as much of the content hash as
 * fits: 46 bits for one change, 37 for a batch of 1,000, and 27 for a forget-all of a million memories.
 */
final class SlottedResultLayout implements ResultLayout {
    private static final int OUTCOME_LOW_BITS = 12;
    private static final int INDEX_WORD = 16;
    private static final int EPOCH_WORD = 24;
    private static final int REQUEST_SECOND = 32;

    private static final int POSITION_BITS = 53;
    private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;
    private static final int SPARE_BITS = Long.SIZE - POSITION_BITS;
    private static final long OUTCOME_MASK = (1L << (Integer.SIZE + 2 * SPARE_BITS)) - 1;

    private static final int STATUS_MASK = 3;
    private static final int COUNT_WIDTH_SHIFT = 2;
    private static final int COUNT_WIDTH_MASK = 31;
    private static final int COUNT_SHIFT = 7;

    @Override
    public long getKeyPrefix(Command command) {
        return command.getSlottedKeyPrefix();
    }

    @Override
    public int getSlot(long fingerprint) {
        return (int) fingerprint & (HashSlots.SLOT_COUNT - 1);
    }

    @Override
    public long getRequestTimeMs(long entry) {
        long stored = Integer.toUnsignedLong(getInt(entry + REQUEST_SECOND));
        return stored == 0 ? Command.NO_REQUEST_TIME : (stored - 1) * MS_PER_SECOND;
    }

    @Override
    public FirstResult readResult(long entry, Command repeat) {
        long indexWord = getLong(entry + INDEX_WORD);
        long epochWord = getLong(entry + EPOCH_WORD);
        long highBits = ((epochWord >>> POSITION_BITS) << SPARE_BITS) | (indexWord >>> POSITION_BITS);
        long outcome = (highBits << Integer.SIZE) | Integer.toUnsignedLong(getInt(entry + OUTCOME_LOW_BITS));
        int status = (int) outcome & STATUS_MASK;
        int countWidth = (int) (outcome >>> COUNT_WIDTH_SHIFT) & COUNT_WIDTH_MASK;
        int count = (int) ((outcome >>> COUNT_SHIFT) & ((1L << countWidth) - 1));
        return new FirstResult(
                outcome == encodeOutcome(repeat, status, count),
                status,
                epochWord & POSITION_MASK,
                indexWord & POSITION_MASK,
                count);
    }

    @Override
    public void writeResult(long entry, Command command, int status, long epoch, long index, int count) {
        long outcome = encodeOutcome(command, status, count);
        long highBits = outcome >>> Integer.SIZE;
        putInt(entry + OUTCOME_LOW_BITS, (int) outcome);
        putLong(entry + INDEX_WORD, (highBits << POSITION_BITS) | index);
        putLong(entry + EPOCH_WORD, ((highBits >>> SPARE_BITS) << POSITION_BITS) | epoch);
        long timeMs = command.requestTimeMs();
        putInt(entry + REQUEST_SECOND, EvictedIntervals.canRepresent(timeMs) ? (int) (timeMs / MS_PER_SECOND + 1) : 0);
    }

    private static long encodeOutcome(Command command, int status, int count) {
        int countWidth = Integer.SIZE - Integer.numberOfLeadingZeros(count);
        long hashAndCount = (command.contentHash() << countWidth) | count;
        return ((hashAndCount << COUNT_SHIFT) | ((long) countWidth << COUNT_WIDTH_SHIFT) | status) & OUTCOME_MASK;
    }
}
