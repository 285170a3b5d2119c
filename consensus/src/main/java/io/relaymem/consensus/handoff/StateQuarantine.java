package io.relaymem.consensus.handoff;

import io.relaymem.consensus.handoff.DigestVerdicts.Result;
import io.relaymem.consensus.handoff.DigestVerdicts.Verdict;
import io.relaymem.consensus.port.DigestVerdict;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;

/**
 * Starts and ends {@link ReplicaState#isQuarantined}. A quarantined node still stores and acknowledges entries and votes,
 * because its log does not depend on its state machine. A damaged entry can be the cause, so its log is fetched last.
 */
final class StateQuarantine {
    private static final int MAX_BACKOFF_SHIFT = 16;

    private final ReplicaState state;
    private final ReplicaContext context;

    private int appliedCheckCount;
    private long nextCheckNanos;

    StateQuarantine(ReplicaState state) {
        this.state = state;
        this.context = state.getContext();
        this.nextCheckNanos = context.getNowNanos();
    }

    /** Takes this node's latest verdict. Without a majority digest, a quarantine neither starts nor ends. */
    void onVerdict(Verdict verdict) {
        DigestVerdict stored = state.getHardState().digestVerdict();
        boolean isDifferent = verdict.result() == Result.DIFFERENT;
        boolean isCleared = verdict.result() == Result.EQUAL && stored.different();
        if (verdict.index() <= stored.index() || !(isDifferent || isCleared)) {
            return;
        }
        state.recordHardState(state.getHardState().withDigestVerdict(new DigestVerdict(verdict.index(), isDifferent)));
        if (isCleared) {
            context.reportEvent(ReplicaListener.Event.QUARANTINE_ENDED, "index=" + verdict.index());
        } else if (!stored.different()) {
            context.reportEvent(
                    ReplicaListener.Event.QUARANTINE_STARTED,
                    "a majority had another state digest at index " + verdict.index()
                            + "; this node neither leads nor serves until a check finds its digest equal");
        }
    }

    /** Only a later check can start the quarantine again. */
    void overrideVerdict() {
        if (state.isQuarantined()) {
            long index = state.getHardState().digestVerdict().index();
            state.recordHardState(state.getHardState().withDigestVerdict(new DigestVerdict(index, false)));
            context.reportEvent(ReplicaListener.Event.QUARANTINE_ENDED, "an operator accepted this node's state");
        }
    }

    void onCheckApplied(long token) {
        if (token == getCheckToken()) {
            appliedCheckCount++;
        }
        nextCheckNanos = context.getNowNanos()
                + (context.getTimeouts().getContactNanos() << Math.min(appliedCheckCount, MAX_BACKOFF_SHIFT));
    }

    /** The interval doubles, because each check can add a verdict to a Raft log that is not compacted yet. */
    boolean isCheckDue() {
        return state.isQuarantined() && context.getNowNanos() - nextCheckNanos >= 0;
    }

    long getCheckToken() {
        return context.incarnation() + appliedCheckCount;
    }
}
