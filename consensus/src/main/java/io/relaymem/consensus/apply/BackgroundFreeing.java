package io.relaymem.consensus.apply;

import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.state.ReplicaContext;

/** Gives the state machine short time slices in which it frees expired and forgotten memories between entries. */
public final class BackgroundFreeing {
    private static final long TIME_SLICE_NANOS = 300_000;

    /** Leaves most of the thread's time to requests. */
    private static final long PAUSE_NANOS = 500_000;

    /** Ends a slice even if the clock does not advance. */
    private static final int MAX_STEPS_PER_SLICE = 64;

    private final ReplicaContext context;
    private final StateMachine stateMachine;
    private long nextSliceNanos;

    public BackgroundFreeing(ReplicaContext context) {
        this.context = context;
        this.stateMachine = context.ports().stateMachine();
        this.nextSliceNanos = context.getNowNanos();
    }

    /** Runs a slice if there is work and the pause has ended. Returns the nanoseconds until the next slice is due. */
    public long runSliceIfDue() {
        if (!stateMachine.hasGarbage()) {
            return Long.MAX_VALUE;
        }
        long startNanos = context.getNowNanos();
        if (startNanos - nextSliceNanos < 0) {
            return nextSliceNanos - startNanos;
        }
        int stepCount = 0;
        do {
            stateMachine.freeGarbage();
        } while (++stepCount < MAX_STEPS_PER_SLICE
                && stateMachine.hasGarbage()
                && context.getNowNanos() - startNanos < TIME_SLICE_NANOS);
        nextSliceNanos = context.getNowNanos() + PAUSE_NANOS;
        return stateMachine.hasGarbage() ? PAUSE_NANOS : Long.MAX_VALUE;
    }
}
