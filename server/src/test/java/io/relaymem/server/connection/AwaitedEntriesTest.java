package io.relaymem.server.connection;

import static io.relaymem.server.testing.SocketClient.getElement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.WriteCodec;
import io.relaymem.server.testing.SocketClient;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AwaitedEntriesTest {
    /** The clock is frozen, so the recall's wait has no timeout, and no other thread applies. */
    @Test
    void loopAppliesTheWriteForWhichItsProbedRecallWaits(@TempDir Path directory) throws Exception {
        try (TwoLoopServer server = new TwoLoopServer(directory, false, () -> 0)) {
            byte[] name = "n".getBytes(UTF_8);
            Operation remember =
                    new Operation.Remember(name, name, List.of(), null, null, Operation.NO_TTL, Operation.ANY_VERSION);
            byte[] command = WriteCodec.encode(new WriteRequest(name, name, List.of(remember)));
            server.engine.submitWrite(1, 1, 0, ByteBuffer.wrap(command), 0, command.length, null);
            server.engine.pollEntries();
            server.reportedWrites.raiseGlobalBound(1);
            SocketClient client = server.connect().client();
            client.callInline("CLIENT UNORDERED ON");

            Object reply = client.callInline("MEM.PROBED ONCE MEM.COUNT n");

            assertThat(getElement(reply, 1, 1)).isEqualTo(List.of(1L, 1L));
        }
    }
}
