package io.relaymem.client.core;

import static io.relaymem.client.core.CallBacklog.DOUBLING_INTERVAL_NANOS;
import static io.relaymem.client.core.CallBacklog.FIRST_WINDOW_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.WriteRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CallBacklogTest {
    private final ArrayDeque<Call> released = new ArrayDeque<>();
    private final CallBacklog backlog = new CallBacklog(released);
    private final List<Call> calls = Stream.generate(
                    () -> new Call(new WriteRequest(new byte[] {'u'}, new byte[] {'r'}, List.of()), 0, null, 0, false))
            .limit(10_000)
            .toList();

    @BeforeEach
    void releaseFirstWindow() {
        calls.forEach(backlog::addCall);
        backlog.releaseCalls(0);
    }

    @Test
    void aFinishedOrRetriedWriteMakesRoomForTheNext() {
        backlog.releaseCalls(1);
        assertThat(released).containsExactlyElementsOf(calls.subList(0, FIRST_WINDOW_SIZE));

        calls.get(0).finished = true;
        backlog.addCall(calls.get(1));
        backlog.releaseCalls(2);

        assertThat(released).containsExactlyElementsOf(calls.subList(0, FIRST_WINDOW_SIZE + 2));
    }

    @Test
    void theWindowDoublesUntilTheBacklogIsGoneAndThenStartsAgain() {
        backlog.releaseCalls(DOUBLING_INTERVAL_NANOS);
        assertThat(released).hasSize(2 * FIRST_WINDOW_SIZE);
        backlog.releaseCalls(9 * DOUBLING_INTERVAL_NANOS);
        assertThat(List.copyOf(released)).isEqualTo(calls);

        backlog.takeQueuedCalls();
        backlog.releaseCalls(10 * DOUBLING_INTERVAL_NANOS);

        assertThat(released).hasSize(FIRST_WINDOW_SIZE);
    }
}
