package io.relaymem.engine.store;

import java.lang.invoke.ConstantBootstraps;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * A non-reentrant read-write lock for one writer and critical sections of a few microseconds. A waiting writer blocks
 * new readers, so a scan that releases and reacquires the lock cannot starve it, as it could with {@code StampedLock}.
 * Waiters spin first, because waking a parked thread costs more than a critical section.
 */
sealed class ShardLock permits NamespaceShard {
    private static final int WRITER = Integer.MIN_VALUE;
    private static final int MAX_SPIN_COUNT = 2_000;
    private static final long PARK_NANOS = 20_000;
    private static final VarHandle STATE = ConstantBootstraps.fieldVarHandle(
            MethodHandles.lookup(), "state", VarHandle.class, ShardLock.class, int.class);

    /** The number of readers, plus {@link #WRITER} while the writer holds or awaits the lock. An object would be another cache miss. */
    private volatile int state;

    private final AtomicInteger blockedReaderCount = new AtomicInteger();

    public void lockRead() {
        if (tryLockRead()) {
            return;
        }
        blockedReaderCount.incrementAndGet();
        for (long attempt = 0; !tryLockRead(); attempt++) {
            backOff(attempt);
        }
        blockedReaderCount.decrementAndGet();
    }

    /** Loads the lock's cache line. */
    void prefetchState() {
        var _ = (int) STATE.getOpaque(this);
    }

    boolean hasBlockedReader() {
        return blockedReaderCount.get() > 0;
    }

    /** Fails if the writer holds or awaits the lock, or if another reader changes it at the same time. */
    boolean tryLockRead() {
        int current = state;
        return current >= 0 && STATE.compareAndSet(this, current, current + 1);
    }

    public void unlockRead() {
        var _ = (int) STATE.getAndAdd(this, -1);
    }

    void lockWrite() {
        var _ = (int) STATE.getAndAdd(this, WRITER);
        for (long attempt = 0; state != WRITER; attempt++) {
            backOff(attempt);
        }
    }

    void unlockWrite() {
        STATE.setRelease(this, 0);
    }

    static void backOff(long attempt) {
        if (attempt < MAX_SPIN_COUNT) {
            Thread.onSpinWait();
        } else {
            LockSupport.parkNanos(PARK_NANOS);
        }
    }
}
