package io.relaymem.engine.compat;

import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsigned48;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putUnsigned48;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Mutation;
import io.relaymem.engine.store.FirstResult;
import io.relaymem.engine.store.ResultLayout;

/**
 * The entry of a version 2 command. It has no hash slot, so all such entries count as slot 0 of their own partition.
 *
 * <p>One word holds, from the low bits up, the status, a flag, a 10-bit count and the high 51 bits of the content hash.
 * The flag marks a forget-all. Its count takes the hash's bits, because every forget-all has the same content.
 */
final class Version2ResultLayout implements ResultLayout {
    private static final int RESULT_WORD = 12;
    private static final int REQUEST_TIME = 20;
    private static final int INDEX = 26;
    private static final int EPOCH = 32;

    private static final int STATUS_MASK = 3;
    private static final int FORGET_ALL_FLAG = 4;
    private static final int COUNT_SHIFT = 3;
    private static final long HASH_MASK = -1L << (COUNT_SHIFT + 10);

    @Override
    public long getKeyPrefix(Command command) {
        return command.keyPrefix();
    }

    @Override
    public int getSlot(long fingerprint) {
        return 0;
    }

    @Override
    public long getRequestTimeMs(long entry) {
        return getUnsigned48(entry + REQUEST_TIME) + Command.NO_REQUEST_TIME;
    }

    @Override
    public FirstResult readResult(long entry, Command repeat) {
        long word = getLong(entry + RESULT_WORD);
        boolean isForgetAll = (word & FORGET_ALL_FLAG) != 0;
        return new FirstResult(
                isForgetAll ? isUnfilteredForgetAll(repeat) : ((word ^ repeat.contentHash()) & HASH_MASK) == 0,
                (int) word & STATUS_MASK,
                Integer.toUnsignedLong(getInt(entry + EPOCH)),
                getUnsigned48(entry + INDEX),
                (int) ((isForgetAll ? word : word & ~HASH_MASK) >>> COUNT_SHIFT));
    }

    @Override
    public void writeResult(long entry, Command command, int status, long epoch, long index, int count) {
        putUnsigned48(entry + REQUEST_TIME, command.requestTimeMs() - Command.NO_REQUEST_TIME);
        putUnsigned48(entry + INDEX, index);
        putInt(entry + EPOCH, (int) epoch);
        long content = isUnfilteredForgetAll(command) ? FORGET_ALL_FLAG : command.contentHash() & HASH_MASK;
        putLong(entry + RESULT_WORD, content | ((long) count << COUNT_SHIFT) | status);
    }

    private static boolean isUnfilteredForgetAll(Command command) {
        return command.isForgetAll() && command.mutations().getFirst().kind() == Mutation.Kind.FORGET_ALL;
    }
}
