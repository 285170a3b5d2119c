package io.relaymem.server.health;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells a process that is denied CPU time from one that has too much work. It has two thresholds, so that on a machine that
 * is overloaded as a whole, the followers are contended long before the leader is starved.
 */
final class CpuStarvationDetector {
    static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A single pause, however long, is one window. */
    private static final int STARVED_WINDOW_COUNT = 5;

    private static final int HISTORY_WINDOW_COUNT = 10;
    private static final int CONTENDED_WINDOW_COUNT = 5;

    private static final double STARVED_PAUSE_SHARE = 0.2;
    private static final double STARVED_WAIT_SHARE = 0.5;
    private static final long STARVED_MEAN_WAIT_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final double CONTENDED_PAUSE_SHARE = 0.05;
    private static final long CONTENDED_MEAN_WAIT_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    /** A process that uses this share of its CPUs delays itself, and its work would follow the leadership. */
    private static final double SATURATED_CPU_SHARE = 0.7;

    private final int processorCount;
    private @Nullable CpuSample windowStart;
    private int starvedWindowCount;

    /** Has a bit for each recent window, the latest one lowest. */
    private int contendedWindowMask;

    CpuStarvationDetector(int processorCount) {
        this.processorCount = processorCount;
    }

    void addSample(CpuSample sample) {
        if (windowStart == null) {
            windowStart = sample;
        }
        CpuSample window = sample.subtract(windowStart);
        if (window.elapsedNanos() >= WINDOW_NANOS) {
            windowStart = sample;
            starvedWindowCount = isStarvedWindow(window) ? starvedWindowCount + 1 : 0;
            contendedWindowMask =
                    (contendedWindowMask << 1 | (isContendedWindow(window) ? 1 : 0)) % (1 << HISTORY_WINDOW_COUNT);
        }
    }

    /** Returns whether a leader should resign. */
    boolean isStarved() {
        return starvedWindowCount >= STARVED_WINDOW_COUNT;
    }

    /** Returns whether this node would be no better a leader than a starved one. */
    boolean isContended() {
        return Integer.bitCount(contendedWindowMask) >= CONTENDED_WINDOW_COUNT;
    }

    private boolean isStarvedWindow(CpuSample window) {
        boolean isDelayed = exceedsShare(window.pausedNanos(), window, STARVED_PAUSE_SHARE)
                || (exceedsShare(window.waitNanos(), window, STARVED_WAIT_SHARE)
                        && window.waitNanos() > STARVED_MEAN_WAIT_NANOS * window.waitCount());
        return isDelayed && !exceedsShare(window.processNanos(), window, SATURATED_CPU_SHARE * processorCount);
    }

    private static boolean isContendedWindow(CpuSample window) {
        return exceedsShare(window.pausedNanos(), window, CONTENDED_PAUSE_SHARE)
                || window.waitNanos() > CONTENDED_MEAN_WAIT_NANOS * window.waitCount();
    }

    private static boolean exceedsShare(long nanos, CpuSample window, double share) {
        return (double) nanos >= share * (double) window.elapsedNanos();
    }
}
