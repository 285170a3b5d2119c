package io.relaymem.simulator.request;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.server.request.RecallCondition;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A conditional recall is answered provisionally, and again when its index is applied or its condition's deadline passes. */
class RecallConditionTest extends RequestScenario {
    private final SimulatedNode node = script.getNode(LEADER_ID);
    private final List<Integer> memoryCounts = new ArrayList<>();

    private final class NextEntryCondition implements RecallCondition {
        private final long awaitedIndex = node.getEngine().getAppliedIndex() + 1;
        private final long deadlineNanos = node.getClock().getMonotonicNanos() + 10 * MILLISECOND;
        private int pollCount;

        @Override
        public Action poll(long nowNanos) {
            if (pollCount++ == 0) {
                return Action.ANSWER_PROVISIONALLY;
            }
            return node.getEngine().getAppliedIndex() >= awaitedIndex || nowNanos >= deadlineNanos
                    ? Action.ANSWER
                    : Action.WAIT;
        }

        @Override
        public long getDeadlineNanos() {
            return deadlineNanos;
        }

        @Override
        public long getAwaitedIndex() {
            return awaitedIndex;
        }
    }

    @Test
    void appliedIndexWakesTheLoop() {
        Call call = sendConditionalRecall();
        script.commitWrite(LEADER_ID);
        server.runUntilIdle();

        assertThat(memoryCounts).containsExactly(0, 1);
        assertThat(call.getLatencyNanos()).isLessThan(5 * MILLISECOND);
    }

    @Test
    void deadlineWakesTheLoop() {
        Call call = sendConditionalRecall();
        server.runUntilIdle();

        assertThat(memoryCounts).containsExactly(0, 0);
        assertThat(call.getLatencyNanos()).isBetween(10 * MILLISECOND, 11 * MILLISECOND);
    }

    @Test
    void releasedRecallPrecedesOneThatArrivedLater() {
        List<String> answeredNames = new ArrayList<>();
        AtomicBoolean hasLaterArrived = new AtomicBoolean();
        var connection = server.openConnection(Protocol.RESP_UNORDERED);
        RecallCondition earlierCondition = new SuppliedCondition(hasLaterArrived::get);
        connection.sendCall(
                createRecall(Script.NAMESPACE).withCondition(earlierCondition, _ -> answeredNames.add("earlier")));
        script.commitWrite(LEADER_ID);

        RecallCondition laterCondition = new SuppliedCondition(() -> !hasLaterArrived.getAndSet(true));
        connection.sendCall(
                createRecall(Script.NAMESPACE).withCondition(laterCondition, _ -> answeredNames.add("later")));
        server.runUntilIdle();

        assertThat(answeredNames).containsExactly("earlier", "later");
    }

    private final class SuppliedCondition implements RecallCondition {
        private final BooleanSupplier isOpen;

        SuppliedCondition(BooleanSupplier isOpen) {
            this.isOpen = isOpen;
        }

        @Override
        public Action poll(long nowNanos) {
            return isOpen.getAsBoolean() ? Action.ANSWER : Action.WAIT;
        }

        @Override
        public long getDeadlineNanos() {
            return node.getClock().getMonotonicNanos() + 100 * MILLISECOND;
        }

        @Override
        public long getAwaitedIndex() {
            return Long.MAX_VALUE;
        }
    }

    private Call sendConditionalRecall() {
        return server.openConnection(Protocol.RESP_UNORDERED)
                .sendCall(createRecall(Script.NAMESPACE)
                        .withCondition(
                                new NextEntryCondition(),
                                reply -> memoryCounts.add(
                                        ((Call.Served) reply).memories().size())));
    }
}
