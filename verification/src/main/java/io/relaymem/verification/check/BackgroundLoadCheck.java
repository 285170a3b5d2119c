package io.relaymem.verification.check;

import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.model.ClusterHistory;
import java.util.concurrent.atomic.LongAdder;

/** The verdict of the load generator, which checks its answers itself because they are too many to record. */
final class BackgroundLoadCheck extends ActionCheck<ActionResult.BackgroundLoad> {
    private final LongAdder answers = requireEvidence("answers checked");
    private final LongAdder medianRate = declareEvidence("in the median second");
    private final LongAdder meanRate = declareEvidence("per second on average, outages included");

    BackgroundLoadCheck(ClusterHistory cluster) {
        super(Promise.BACKGROUND_ANSWERS, cluster, ActionResult.BackgroundLoad.class);
    }

    @Override
    void checkCluster() {
        for (ActionResult.BackgroundLoad load : actions) {
            answers.add(load.answerCount());
            medianRate.add(load.medianRate());
            meanRate.add(load.meanRate());
            if (load.wrongCount() > 0) {
                reportViolation(load.wrongCount() + " wrong answers", load.wrongExamples());
            }
        }
    }
}
