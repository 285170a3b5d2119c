package io.relaymem.server.probe;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.consensus.numbering.ClientNumbering;
import io.relaymem.consensus.view.LastWriteTable;
import io.relaymem.consensus.view.ReportView;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.request.RecallCondition;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ProbedRecallTest {
    /** The reports that queue up during a pause make the measured round trip as long as that pause. */
    @Test
    void waitForAnUncommittedWriteEndsBeforeTheShortestRequestTimeout() {
        LastWriteTable durableWrites = new LastWriteTable(1);
        durableWrites.raiseGlobalBound(1);
        ReportView view = new ReportView(
                1, 0b1110, false, 1, SECONDS.toNanos(8), ClientNumbering.INITIAL, durableWrites, new LastWriteTable(1));
        try (MemoryEngine engine = new MemoryEngine(EngineOptions.of(2, 1 << 20))) {
            ProbedRecall recall = new ProbedRecall(
                    new NodeReports(new UUID(1, 2), 1, () -> view, () -> engine),
                    new RecallRequest.Get(new byte[] {'n'}, new byte[] {'m'}, RecallRequest.LINEARIZABLE, false),
                    /* repeats= */ false,
                    /* nowNanos= */ 0);

            assertThat(recall.poll(0)).isEqualTo(RecallCondition.Action.WAIT);
            assertThat(recall.poll(MILLISECONDS.toNanos(500))).isEqualTo(RecallCondition.Action.ANSWER);
        }
    }

    @Test
    void waitsUntilAWriteThatCommittedDuringTheWaitIsApplied() {
        LastWriteTable durableWrites = new LastWriteTable(1);
        LastWriteTable committedWrites = new LastWriteTable(1);
        durableWrites.raiseGlobalBound(3);
        ReportView view =
                new ReportView(1, 0b1110, false, 3, 0, ClientNumbering.INITIAL, durableWrites, committedWrites);
        try (MemoryEngine engine = new MemoryEngine(EngineOptions.of(2, 1 << 20))) {
            ProbedRecall recall = new ProbedRecall(
                    new NodeReports(new UUID(1, 2), 1, () -> view, () -> engine),
                    new RecallRequest.Get(new byte[] {'n'}, new byte[] {'m'}, RecallRequest.LINEARIZABLE, false),
                    /* repeats= */ false,
                    /* nowNanos= */ 0);
            assertThat(recall.poll(0)).isEqualTo(RecallCondition.Action.WAIT);

            committedWrites.raiseGlobalBound(1);
            assertThat(recall.poll(MILLISECONDS.toNanos(3))).isEqualTo(RecallCondition.Action.WAIT);

            // No probe of this recall can see a commit that arrives after the wait.
            committedWrites.raiseGlobalBound(2);
            engine.applyControl(1);
            assertThat(recall.poll(MILLISECONDS.toNanos(4))).isEqualTo(RecallCondition.Action.ANSWER);
        }
    }
}
