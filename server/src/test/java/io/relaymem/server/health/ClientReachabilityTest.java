package io.relaymem.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.server.health.ClientReachability.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientReachabilityTest {
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ClientReachability clients = new ClientReachability(0);
    private long nowNanos;
    private long requestNanos;

    @Test
    void neitherAnUnusedNorABusyNodeProbes() {
        assertThat(runSteps(100, /* hasRequests= */ false)).isEmpty();
        assertThat(runSteps(100, /* hasRequests= */ true)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"8, 8, true", "2, 2, true", "8, 7, false", "1, 1, false", "0, 0, false"})
    void allOfSeveralProbesMustBeUnanswered(int probedCount, int unansweredCount, boolean expected) {
        runSteps(1, /* hasRequests= */ true);
        assertThat(runSteps(100, /* hasRequests= */ false)).containsExactly(Action.START_PROBES, Action.FINISH_PROBES);

        clients.recordProbeResult(probedCount, unansweredCount);

        assertThat(clients.isUnreachable(nowNanos)).isEqualTo(expected);
        assertThat(clients.isUnreachable(nowNanos + ClientReachability.MAX_VERDICT_AGE_NANOS))
                .isFalse();
    }

    @Test
    void requestDuringTheProbesRefutesThem() {
        runSteps(1, /* hasRequests= */ true);
        assertThat(runSteps(6, /* hasRequests= */ false)).containsExactly(Action.START_PROBES);
        assertThat(runSteps(9, /* hasRequests= */ true)).containsExactly(Action.FINISH_PROBES);

        clients.recordProbeResult(8, 8);

        assertThat(clients.isUnreachable(nowNanos)).isFalse();
    }

    private List<Action> runSteps(int stepCount, boolean hasRequests) {
        List<Action> actions = new ArrayList<>();
        for (int step = 0; step < stepCount; step++) {
            nowNanos += STEP_NANOS;
            requestNanos = hasRequests ? nowNanos : requestNanos;
            actions.add(clients.pollAction(requestNanos, nowNanos));
        }
        return actions.stream().filter(action -> action != Action.NONE).toList();
    }
}
