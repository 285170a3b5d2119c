package io.relaymem.verification.check;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.concurrent.atomic.LongAdder;

/** A node that is neither killed nor paused answers within 2 s, and every reply has a documented form. */
final class AnswerBoundCheck extends PromiseCheck {
    static final long BOUND_MICROS = 2_000_000;

    private final LongAdder timedAttempts = requireEvidence("requests timed");
    private final LongAdder exemptAttempts = declareEvidence("exempt because their node was killed, stopped or paused");
    private final LongAdder stalledAttempts = declareEvidence("late only by a stall of the recorder");

    AnswerBoundCheck(ClusterHistory cluster) {
        super(Promise.ANSWER_BOUND, cluster);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        for (Attempt attempt : namespace.getAttempts()) {
            if (attempt.reply() instanceof Reply.Malformed
                    || attempt.reply().equals(new Reply.Redirected(Reply.Redirected.OTHER_CLUSTER))) {
                reportViolation("invalid reply", attempt);
            } else if (cluster.faults().wasInterrupted(attempt)) {
                exemptAttempts.increment();
            } else if (!attempt.protocol().isClient()) {
                checkDuration(attempt);
            }
        }
    }

    private void checkDuration(Attempt attempt) {
        timedAttempts.increment();
        long durationMicros = attempt.end() - attempt.start();
        if (attempt.reply() instanceof Reply.Missing) {
            reportViolation("no reply", attempt);
        } else if (durationMicros > BOUND_MICROS && durationMicros - sumStallMicros(attempt) > BOUND_MICROS) {
            reportViolation("reply after " + durationMicros / 1000 + " ms", attempt);
        } else if (durationMicros > BOUND_MICROS) {
            stalledAttempts.increment();
        }
    }

    private long sumStallMicros(Attempt attempt) {
        return cluster.stalls().stream()
                .mapToLong(stall ->
                        Math.max(0, Math.min(stall.end(), attempt.end()) - Math.max(stall.start(), attempt.start())))
                .sum();
    }
}
