package io.relaymem.verification.check;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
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
    private final LongAdder stalledAttempts = declareEvidence("late only because the recorder or the node got no CPU");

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

    /** Stalls that overlap count once. */
    private long sumStallMicros(Attempt attempt) {
        RangeSet<Long> stalls = TreeRangeSet.create();
        cluster.stalls().forEach(stall -> stalls.add(Range.closedOpen(stall.start(), stall.end())));
        cluster.nodeStalls().stream()
                .filter(stall -> stall.node() == attempt.node())
                .forEach(stall -> stalls.add(Range.closedOpen(stall.start(), stall.end())));
        return stalls.subRangeSet(Range.closedOpen(attempt.start(), attempt.end())).asRanges().stream()
                .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                .sum();
    }
}
