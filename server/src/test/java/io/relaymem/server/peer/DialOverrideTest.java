package io.relaymem.server.peer;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.relaymem.config.DialOverride;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.testing.TestConfigs;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which address a node dials for a peer that has an override and is then replaced. */
class DialOverrideTest {
    private static final int ACCEPT_TIMEOUT_MS = 20_000;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void overrideAppliesOnlyToAReplacementAtTheSameAddress(boolean hasSameAddress, @TempDir Path directory)
            throws Exception {
        NodeConfig config = TestConfigs.createConfigs(directory, 2, 10).get(1);
        NodeAddress peer = config.getNode(1);
        InetAddress host = InetAddress.getByName(peer.host());
        IoLoop loop = new IoLoop("peer-test", _ -> {});
        try (ServerSocket proxy = new ServerSocket(0, 0, host);
                ServerSocket otherMachine = new ServerSocket(0, 0, host)) {
            DialOverride override = new DialOverride(1, peer.host(), proxy.getLocalPort());
            PeerTransport transport = new PeerTransport(addOverride(config, override), loop, new IgnoringListener());
            int peerPort = hasSameAddress ? peer.peerPort() : otherMachine.getLocalPort();

            transport.replacePeer(new NodeAddress(1, peer.host(), peer.respPort(), peer.httpPort(), peerPort, 1));
            loop.start(() -> Long.MAX_VALUE);
            transport.start();

            ServerSocket expectedTarget = hasSameAddress ? proxy : otherMachine;
            expectedTarget.setSoTimeout(ACCEPT_TIMEOUT_MS);
            assertThatCode(() -> expectedTarget.accept().close()).doesNotThrowAnyException();
        } finally {
            loop.stop();
        }
    }

    private static NodeConfig addOverride(NodeConfig config, DialOverride override) {
        return new NodeConfig(
                config.version(),
                config.clusterName(),
                config.clusterId(),
                config.secretFile(),
                config.nodeId(),
                config.nodes(),
                config.initialNodeCount(),
                config.dataDir(),
                config.witnessDir(),
                config.settings(),
                List.of(override),
                config.fleet(),
                config.security());
    }

    private static final class IgnoringListener implements PeerListener {
        @Override
        public void onMessage(Envelope envelope) {}

        @Override
        public void onDisconnected(int peerId) {}
    }
}
