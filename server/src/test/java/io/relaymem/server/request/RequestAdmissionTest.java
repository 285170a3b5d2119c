package io.relaymem.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.netty.channel.embedded.EmbeddedChannel;
import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.reply.PacedOutput;
import io.relaymem.server.reply.ReplyFormat;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Admission counts the heap of a parsed request. */
class RequestAdmissionTest {
    private static final byte[] NAME = {'a'};

    @AutoClose
    private final MemoryEngine engine = new MemoryEngine(EngineOptions.of(200, 1 << 20));

    @Test
    void countsAnArrayForEachTag() {
        // A parser allocates 25,600 arrays of 24 bytes for this batch.
        assertExhaustsBudget(Collections.nCopies(64, NAME), null);
    }

    @Test
    void countsVectorsWithShortNumbers() {
        // The parsed request and its command each have 400 vectors of 800 bytes.
        float[] vector = new float[200];
        Arrays.fill(vector, 1);
        assertExhaustsBudget(List.of(), vector);
    }

    private void assertExhaustsBudget(List<byte[]> tags, float[] vector) {
        RequestScheduler scheduler = new RequestScheduler(
                Reflection.newProxy(
                        ReplicaPort.class, (_, method, _) -> method.getName().equals("getEngine") ? engine : true),
                new ClientBudget(2, 600_000),
                new RequestPorts(() -> 0, Runnable::run, Runnable::run, Runnable::run, new WorkerQueue(1, 1)));
        ClientSession session = new ClientSession(
                scheduler,
                Reflection.newProxy(ClientSession.Transport.class, (_, _, _) -> false),
                new PacedOutput(new EmbeddedChannel()));
        ReplyFormat format = Reflection.newProxy(ReplyFormat.class, (_, _, _) -> true);
        Operation remember =
                new Operation.Remember(NAME, NAME, tags, vector, null, Operation.NO_TTL, Operation.ANY_VERSION);
        assertThat(scheduler.findRefusal(session, RequestKind.BATCH, NAME)).isNull();

        scheduler.acceptRequest(
                new RequestContext(
                        session,
                        RequestKind.BATCH,
                        BarrierKeys.computeNamespaceHash(NAME),
                        format,
                        180_000,
                        0,
                        AccessCheck.UNRESTRICTED),
                new WriteRequest(NAME, NAME, Collections.nCopies(400, remember)),
                null);

        assertThat(scheduler.findRefusal(session, RequestKind.BATCH, NAME)).isSameAs(PreallocatedErrors.OVERLOADED);
    }
}
