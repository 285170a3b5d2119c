package io.relaymem.simulator.request;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.server.request.RecallGate;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A gated recall is answered provisionally, and again when its index is applied or its gate's deadline passes. */
class RecallGateTest extends RequestScenario {
    private final SimulatedNode node = script.getNode(LEADER_ID);
    private final List<Integer> memoryCounts = new ArrayList<>();

    private final class NextEntryGate implements RecallGate {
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
        Call call = sendGatedRecall();
        script.commitWrite(LEADER_ID);
        server.runUntilIdle();

        assertThat(memoryCounts).containsExactly(0, 1);
        assertThat(call.getLatencyNanos()).isLessThan(5 * MILLISECOND);
    }

    @Test
    void deadlineWakesTheLoop() {
        Call call = sendGatedRecall();
        server.runUntilIdle();

        assertThat(memoryCounts).containsExactly(0, 0);
        assertThat(call.getLatencyNanos()).isBetween(10 * MILLISECOND, 11 * MILLISECOND);
    }

    @Test
    void releasedRecallPrecedesOneThatArrivedLater() {
        List<String> answeredNames = new ArrayList<>();
        AtomicBoolean hasLaterArrived = new AtomicBoolean();
        var connection = server.openConnection(Protocol.RESP_UNORDERED);
        RecallGate earlierGate = new ConditionGate(hasLaterArrived::get);
        connection.sendCall(createRecall(Script.NAMESPACE).withGate(earlierGate, _ -> answeredNames.add("earlier")));
        script.commitWrite(LEADER_ID);

        RecallGate laterGate = new ConditionGate(() -> !hasLaterArrived.getAndSet(true));
        connection.sendCall(createRecall(Script.NAMESPACE).withGate(laterGate, _ -> answeredNames.add("later")));
        server.runUntilIdle();

        assertThat(answeredNames).containsExactly("earlier", "later");
    }

    private final class ConditionGate implements RecallGate {
        private final BooleanSupplier isOpen;

        ConditionGate(BooleanSupplier isOpen) {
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

    private Call sendGatedRecall() {
        return server.openConnection(Protocol.RESP_UNORDERED)
                .sendCall(createRecall(Script.NAMESPACE)
                        .withGate(
                                new NextEntryGate(),
                                reply -> memoryCounts.add(
                                        ((Call.Served) reply).memories().size())));
    }
}
