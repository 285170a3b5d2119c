package io.relaymem.engine.store;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * A non-reentrant read-write lock for one writer and critical sections of a few microseconds. A waiting writer blocks
 * new readers, so a scan that releases and reacquires the lock cannot starve it, as it could with {@code StampedLock}.
 * Waiters spin first, because waking a parked thread costs more than a critical section.
 */
final class ShardLock {
    private static final int WRITER = Integer.MIN_VALUE;
    private static final int MAX_SPIN_COUNT = 2_000;
    private static final long PARK_NANOS = 20_000;

    /** The number of readers, plus {@link #WRITER} while the writer holds or awaits the lock. */
    private final AtomicInteger state = new AtomicInteger();

    private final AtomicInteger blockedReaderCount = new AtomicInteger();

    void lockRead() {
        if (tryLockRead()) {
            return;
        }
        blockedReaderCount.incrementAndGet();
        for (long attempt = 0; !tryLockRead(); attempt++) {
            backOff(attempt);
        }
        blockedReaderCount.decrementAndGet();
    }

    boolean hasBlockedReader() {
        return blockedReaderCount.get() > 0;
    }

    /** Fails if the writer holds or awaits the lock, or if another reader changes it at the same time. */
    private boolean tryLockRead() {
        int current = state.get();
        return current >= 0 && state.compareAndSet(current, current + 1);
    }

    void unlockRead() {
        state.decrementAndGet();
    }

    void lockWrite() {
        state.addAndGet(WRITER);
        for (long attempt = 0; state.get() != WRITER; attempt++) {
            backOff(attempt);
        }
    }

    void unlockWrite() {
        state.setRelease(0);
    }

    static void backOff(long attempt) {
        if (attempt < MAX_SPIN_COUNT) {
            Thread.onSpinWait();
        } else {
            LockSupport.parkNanos(PARK_NANOS);
        }
    }
}
