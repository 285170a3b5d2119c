package io.relaymem.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.netty.channel.embedded.EmbeddedChannel;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.server.reply.PacedOutput;
import io.relaymem.server.reply.ReplyFormat;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tests how many workers help a long scan. */
class WorkerQueueTest {
    private final List<Runnable> tasks = new ArrayList<>();

    @Test
    void helpersStayWithinTheBusyLimitAndFreeTheirWorkers() {
        WorkerQueue queue = new WorkerQueue(4, 2, 3);
        queue.startHelpers(mustYield -> assertThat(mustYield.getAsBoolean()).isFalse(), tasks::add);
        queue.startHelpers(_ -> {}, tasks::add);
        assertThat(tasks).hasSize(3);

        tasks.removeFirst().run();
        queue.startHelpers(_ -> {}, tasks::add);

        assertThat(tasks).hasSize(3);
    }

    @Test
    void oneHelperYieldsToEachRecall() {
        WorkerQueue queue = new WorkerQueue(2, 2, 2);
        List<Boolean> decisions = new ArrayList<>();
        queue.startHelpers(mustYield -> decisions.add(mustYield.getAsBoolean()), tasks::add);
        queue.addRecall(createRecall());

        assertThat(queue.assignWorker()).isNotNull();
        tasks.forEach(Runnable::run);

        assertThat(decisions).containsExactly(true, false);
    }

    private static PendingRecall createRecall() {
        RequestScheduler scheduler = new RequestScheduler(
                Reflection.newProxy(ReplicaPort.class, (_, _, _) -> true),
                new ClientBudget(2, 1 << 20),
                new RequestPorts(() -> 0, Runnable::run, Runnable::run, Runnable::run, new WorkerQueue(1, 1)));
        ClientSession session = new ClientSession(
                scheduler,
                Reflection.newProxy(ClientSession.Transport.class, (_, _, _) -> false),
                new PacedOutput(new EmbeddedChannel()));
        ReplyFormat format = Reflection.newProxy(ReplyFormat.class, (_, _, _) -> true);
        return new PendingRecall(
                new RequestContext(session, RequestKind.COUNT, 0, format, 0, 0, AccessCheck.UNRESTRICTED),
                new RecallRequest.Count(new byte[1], List.of(), null, 0),
                null);
    }
}
