package io.relaymem.server.affinity;

/** Draws the conclusions from one thread's recent load. */
final class PinningPolicy {
    private static final double PIN_DEMAND = 0.35;
    private static final double RELEASE_DEMAND = 0.15;
    private static final double BACKLOG_DEMAND = 0.5;

    /** Waiting for this fraction of the time means that another busy thread shares the CPU. */
    private static final double CONTENDED_WAIT = 0.25;

    private static final long RELEASE_NANOS = 1_000_000_000;
    private static final long BACKLOG_NANOS = 2_000_000_000;

    private boolean pinned;
    private boolean busy;
    private long unsuitableNanos;
    private long runnableNanos;

    /** Returns whether an event loop should have a CPU of its own. On an oversubscribed machine, none has. */
    boolean isPinned() {
        return pinned;
    }

    /** Returns whether a background thread has more work than the free CPUs can do, as a new JVM's compiler has. */
    boolean hasBacklog() {
        return runnableNanos >= BACKLOG_NANOS;
    }

    boolean isBusy() {
        return pinned || busy;
    }

    /** While {@code processHasBacklog}, the thread shares its CPU on purpose. */
    void recordLoad(KernelThread.Load load, boolean oversubscribed, boolean processHasBacklog) {
        boolean contended = load.waitFraction() > CONTENDED_WAIT && !processHasBacklog;
        busy = load.demand() >= RELEASE_DEMAND;
        unsuitableNanos = pinned && (contended || !busy) ? unsuitableNanos + load.intervalNanos() : 0;
        runnableNanos = load.demand() > BACKLOG_DEMAND ? runnableNanos + load.intervalNanos() : 0;
        pinned = !oversubscribed && (pinned ? unsuitableNanos < RELEASE_NANOS : load.demand() > PIN_DEMAND);
    }
}
