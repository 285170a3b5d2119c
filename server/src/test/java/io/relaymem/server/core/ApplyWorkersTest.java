package io.relaymem.server.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.consensus.port.Clock;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.WriteCodec;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Steps of another thread than the workers'. Each step applies one write. */
class ApplyWorkersTest {
    private final MemoryEngine engine = new MemoryEngine(EngineOptions.of(2, 1 << 30));
    private final Queue<Runnable> workerTasks = new ArrayDeque<>();
    private final Queue<Runnable> replicaTasks = new ArrayDeque<>();
    private final Clock clock =
            (Clock) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Clock.class}, (_, _, _) -> 0L);
    private int reportedStepCount;
    private final ApplyWorkers workers = new ApplyWorkers(
            engine,
            clock,
            new ApplyThreads(List.<Executor>of(workerTasks::add), 1, 100, 0, _ -> reportedStepCount++),
            replicaTasks::add);

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void lastStepMakesTheReplicaCollectTheResults() {
        submitWrite(1, 10);

        assertThat(workers.runStepOnCaller(0)).isTrue();

        assertThat(reportedStepCount).isEqualTo(1);
        assertThat(replicaTasks).hasSize(1);
        assertThat(workerTasks).isEmpty();
        assertThat(workers.runStepOnCaller(0)).isFalse();
    }

    @Test
    void replicaIsPolledForWhatTheCallerLeaves() {
        submitWrite(1, 10);
        submitWrite(2, 10);
        submitWrite(3, 10);

        assertThat(workers.runStepOnCaller(0)).isTrue();
        assertThat(replicaTasks).hasSize(1);
        workers.startWork();
        workerTasks.remove().run();

        assertThat(reportedStepCount).isEqualTo(3);
        engine.pollEntries();
        assertThat(engine.getAppliedIndex()).isEqualTo(3);
    }

    @Test
    void callerRunsNoStepWhileALargeWriteIsPending() {
        submitWrite(1, ApplyWorkers.MAX_CALLER_COMMAND_BYTES);
        assertThat(workers.runStepOnCaller(0)).isFalse();

        workers.startWork();
        workerTasks.remove().run();
        submitWrite(2, 10);

        assertThat(workers.runStepOnCaller(0)).isTrue();
    }

    private void submitWrite(long index, int textBytes) {
        byte[] id = ("m" + index).getBytes(UTF_8);
        byte[] text = "t".repeat(textBytes).getBytes(UTF_8);
        Operation remember =
                new Operation.Remember(id, text, List.of(), null, null, Operation.NO_TTL, Operation.ANY_VERSION);
        byte[] command = WriteCodec.encode(new WriteRequest("n".getBytes(UTF_8), id, List.of(remember)));
        workers.recordWrite(index, command.length);
        engine.submitWrite(1, index, 0, ByteBuffer.wrap(command), 0, command.length, null);
        engine.pollEntries();
    }
}
