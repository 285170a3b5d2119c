package io.relaymem.server.peer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.testing.Fuzzer;
import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends mutated handshakes without the secret to a peer port. MessageCodecTest fuzzes the messages that would follow. */
class PeerHandshakeFuzzTest implements PeerListener {
    private final List<Object> unexpectedEvents = new CopyOnWriteArrayList<>();

    @Test
    void closesEveryConnectionWithoutAnEvent(@TempDir Path directory) throws IOException {
        NodeConfig config = TestConfigs.createConfigs(directory, 2, 10).getFirst();
        IoLoop loop = new IoLoop("peer-fuzz", unexpectedEvents::add);
        PeerTransport transport = new PeerTransport(config, loop, this);
        loop.start(() -> Long.MAX_VALUE);
        try {
            transport.start();
            String handshake = encodeHandshake(config);
            List<String> replies =
                    new Fuzzer().sendMutatedStreams(config.getNode(1).peerPort(), handshake.repeat(2));
            // Some connections end before the node's hello, and some after its proof.
            assertThat(replies).map(String::length).contains(0, handshake.length());
        } finally {
            loop.stop();
        }
        assertThat(unexpectedEvents).isEmpty();
    }

    @Override
    public void onMessage(Envelope envelope) {
        unexpectedEvents.add(envelope);
    }

    @Override
    public void onDisconnected(int nodeId) {
        unexpectedEvents.add("node " + nodeId + " was connected");
    }

    /** Returns the hello of node 2 and a wrong proof. */
    private static String encodeHandshake(NodeConfig config) {
        int generation = config.getNode(1).generation();
        byte[] hello = new PeerHello(
                        config.clusterId(),
                        2,
                        TestConfigs.DIMENSION,
                        2,
                        generation,
                        1,
                        generation,
                        TrafficClass.CONTROL)
                .encodeWithNonce(new SecureRandom(), 1);
        int proofBytes = 32;
        return Unpooled.buffer()
                .writeIntLE(hello.length)
                .writeBytes(hello)
                .writeIntLE(proofBytes)
                .writeZero(proofBytes)
                .toString(ISO_8859_1);
    }
}
