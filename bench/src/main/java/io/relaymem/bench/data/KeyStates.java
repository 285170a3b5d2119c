package io.relaymem.bench.data;

import io.relaymem.bench.workload.Workload;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The last acknowledged write of each key and whether another is in flight, shared by all generator threads. A key has
 * at most one write in flight, so its revisions have a known order even if the system reports no log index.
 *
 * <p>A state is one long: from the high bits down, the low 37 bits of the write's index, its revision, and three flags.
 * The initial state is revision 0, absent.
 */
public final class KeyStates {
    private static final long PRESENT = 1;
    private static final long REMEMBER_IN_FLIGHT = 2;
    private static final long FORGET_IN_FLIGHT = 4;
    private static final long WRITE_IN_FLIGHT = REMEMBER_IN_FLIGHT | FORGET_IN_FLIGHT;
    private static final int REVISION_SHIFT = 3;
    private static final int REVISION_BITS = 4 * Workload.TEXT_HEADER_BYTES;
    private static final int MAX_REVISION = (1 << REVISION_BITS) - 1;
    private static final int INDEX_SHIFT = REVISION_SHIFT + REVISION_BITS;

    private final AtomicLongArray states;
    private final AtomicLongArray namespaceIndexes;

    public KeyStates(KeySpace keys) {
        states = new AtomicLongArray(keys.getTotalKeyCount());
        namespaceIndexes = new AtomicLongArray(keys.getNamespaceCount());
    }

    public static boolean isPresent(long state) {
        return (state & PRESENT) != 0;
    }

    public static boolean isRememberInFlight(long state) {
        return (state & REMEMBER_IN_FLIGHT) != 0;
    }

    public static boolean isForgetInFlight(long state) {
        return (state & FORGET_IN_FLIGHT) != 0;
    }

    public static int getRevision(long state) {
        return (int) (state >> REVISION_SHIFT) & MAX_REVISION;
    }

    /** Returns the index of the write in {@code state}. Its high bits follow from {@link #getAcknowledgedIndex}, read after it. */
    public static long getIndex(long state, long highestIndex) {
        long distance = ((highestIndex - (state >>> INDEX_SHIFT)) << INDEX_SHIFT) >>> INDEX_SHIFT;
        return getRevision(state) == 0 ? 0 : highestIndex - distance;
    }

    public long getState(int key) {
        return states.get(key);
    }

    /** Returns the highest index acknowledged for a write to {@code namespace}, or 0. */
    public long getAcknowledgedIndex(int namespace) {
        return namespaceIndexes.get(namespace);
    }

    /** Marks the next revision as in flight, unless a write is in flight or the state is not {@code expectedState}. */
    public boolean tryBeginWrite(int key, long expectedState, boolean remember) {
        return (expectedState & WRITE_IN_FLIGHT) == 0
                && getRevision(expectedState) < MAX_REVISION
                && states.compareAndSet(
                        key, expectedState, expectedState | (remember ? REMEMBER_IN_FLIGHT : FORGET_IN_FLIGHT));
    }

    /** Records the acknowledgement of the write in flight, and returns the new state. */
    public long commitWrite(int namespace, int key, long index) {
        long previous = states.get(key);
        long state = (index << INDEX_SHIFT)
                | ((getRevision(previous) + 1L) << REVISION_SHIFT)
                | (isRememberInFlight(previous) ? PRESENT : 0);
        namespaceIndexes.accumulateAndGet(namespace, index, Math::max);
        states.setRelease(key, state);
        return state;
    }

    /** Records that the write in flight has not been applied and never will be. */
    public void abortWrite(int key) {
        states.setRelease(key, states.get(key) & ~WRITE_IN_FLIGHT);
    }
}
