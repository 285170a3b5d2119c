package io.relaymem.server.health;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells a process that is denied CPU time from one that has too much work. It has two thresholds, so that on a machine that
 * is overloaded as a whole, the followers are contended long before the leader is starved.
 */
final class CpuStarvationDetector {
    static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Five windows. They are longer, and fewer, if the process is too starved to take its samples in time. */
    private static final long STARVED_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A single pause, however long, is one window, and its backlog a second. */
    private static final int MIN_STARVED_WINDOW_COUNT = 3;

    /** Less, so that a fault that hits all nodes at once is reported before the leader resigns. */
    private static final long CONTENDED_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    private static final int MIN_CONTENDED_WINDOW_COUNT = 2;

    /** A node is also contended if half of this many latest windows were. */
    private static final int RECENT_WINDOW_COUNT = 10;

    private static final double STARVED_PAUSE_SHARE = 0.2;
    private static final double STARVED_WAIT_SHARE = 0.5;
    private static final long STARVED_MEAN_WAIT_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final double CONTENDED_PAUSE_SHARE = 0.05;
    private static final long CONTENDED_MEAN_WAIT_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    /** A process that uses this share of its CPUs delays itself, and its work would follow the leadership. */
    private static final double SATURATED_CPU_SHARE = 0.7;

    /** From this share on, the process's other threads explain the waits of the replica's thread. */
    private static final double SELF_DELAYING_CPU_SHARE = 0.5;

    private final int processorCount;
    private @Nullable CpuSample windowStart;
    private final WindowRun starvedRun = new WindowRun();
    private final WindowRun contendedRun = new WindowRun();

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
            starvedRun.addWindow(isStarvedWindow(window), window);
            contendedRun.addWindow(isContendedWindow(window), window);
            contendedWindowMask =
                    (contendedWindowMask << 1 | (isContendedWindow(window) ? 1 : 0)) % (1 << RECENT_WINDOW_COUNT);
        }
    }

    /** Returns whether a leader should resign. */
    boolean isStarved() {
        return starvedRun.reaches(MIN_STARVED_WINDOW_COUNT, STARVED_NANOS);
    }

    /** Returns whether this node would be no better a leader than a starved one. */
    boolean isContended() {
        return contendedRun.reaches(MIN_CONTENDED_WINDOW_COUNT, CONTENDED_NANOS)
                || 2 * Integer.bitCount(contendedWindowMask) >= RECENT_WINDOW_COUNT;
    }

    private boolean isSaturated(CpuSample window) {
        return exceedsShare(window.processNanos(), window, SATURATED_CPU_SHARE * processorCount);
    }

    private boolean isStarvedWindow(CpuSample window) {
        boolean isPaused = exceedsShare(window.pausedNanos(), window, STARVED_PAUSE_SHARE) && !isSaturated(window);
        boolean waitsForOthers = exceedsShare(window.waitNanos(), window, STARVED_WAIT_SHARE)
                && window.waitNanos() > STARVED_MEAN_WAIT_NANOS * window.waitCount()
                && !exceedsShare(window.processNanos(), window, SELF_DELAYING_CPU_SHARE * processorCount);
        return isPaused || waitsForOthers;
    }

    private static boolean isContendedWindow(CpuSample window) {
        return exceedsShare(window.pausedNanos(), window, CONTENDED_PAUSE_SHARE)
                || window.waitNanos() > CONTENDED_MEAN_WAIT_NANOS * window.waitCount();
    }

    private static boolean exceedsShare(long nanos, CpuSample window, double share) {
        return (double) nanos >= share * (double) window.elapsedNanos();
    }

    /** The latest consecutive windows that meet one condition. */
    private static final class WindowRun {
        private int windowCount;
        private long elapsedNanos;

        void addWindow(boolean meetsCondition, CpuSample window) {
            windowCount = meetsCondition ? windowCount + 1 : 0;
            elapsedNanos = meetsCondition ? elapsedNanos + window.elapsedNanos() : 0;
        }

        boolean reaches(int minWindowCount, long minNanos) {
            return windowCount >= minWindowCount && elapsedNanos >= minNanos;
        }
    }
}
