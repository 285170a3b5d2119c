package io.relaymem.verification.check;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.FailureCode;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.model.Acknowledgements;
import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.LogicalWrite;
import io.relaymem.verification.model.NamespaceHistory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * P3: every repeat of a request id returns the first result, and other contents are rejected. A second application
 * that still returns the first result changes the state, which {@link ExactRecallCheck} detects.
 */
final class ExactlyOnceCheck extends PromiseCheck {
    private static final long RETENTION_MICROS = TimeUnit.MINUTES.toMicros(10);

    private final LongAdder repeats = requireEvidence("repeats compared with the first result");
    private final LongAdder laterEpochRepeats = declareEvidence("under a later leader");
    private final LongAdder crossProtocolRepeats = declareEvidence("over the other protocol");
    private final LongAdder conflicts = declareEvidence("conflicts");

    ExactlyOnceCheck(ClusterHistory cluster) {
        super(Promise.P3_EXACTLY_ONCE, cluster);
    }

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        Acknowledgements acknowledgements = cluster.selectAcknowledgements(namespace);
        for (LogicalWrite write : namespace.getWrites()) {
            Attempt first = write.findFirstResult().orElse(null);
            for (Attempt attempt : write.attempts()) {
                if (isComparable(write, attempt) && !attempt.equals(first)) {
                    checkRepeat(first, attempt, acknowledgements);
                }
            }
            write.conflicts().stream()
                    .filter(attempt -> isComparable(write, attempt))
                    .forEach(this::checkConflict);
        }
    }

    private static boolean isComparable(LogicalWrite write, Attempt attempt) {
        boolean mayBeEvicted = attempt.end() - write.attempts().getFirst().start() >= RETENTION_MICROS;
        return attempt.reply().isFinal() && !(mayBeEvicted && attempt.reply().hasCode(FailureCode.REQUEST_ID_EXPIRED));
    }

    private void checkRepeat(@Nullable Attempt first, Attempt repeat, Acknowledgements acknowledgements) {
        repeats.increment();
        if (first == null || !repeat.reply().equals(first.reply())) {
            reportViolation("the first result is " + first + ", but the same request got", repeat);
            return;
        }
        if ((first.protocol() == Protocol.HTTP) != (repeat.protocol() == Protocol.HTTP)) {
            crossProtocolRepeats.increment();
        }
        if (first.reply() instanceof Reply.Acknowledged result
                && result.epoch() < acknowledgements.getHighestEpochBefore(repeat.start())) {
            laterEpochRepeats.increment();
        }
    }

    private void checkConflict(Attempt attempt) {
        conflicts.increment();
        if (!attempt.reply().hasCode(FailureCode.REQUEST_ID_CONFLICT)) {
            reportViolation("a request id with other contents did not get REQUEST_ID_CONFLICT", attempt);
        }
    }
}
