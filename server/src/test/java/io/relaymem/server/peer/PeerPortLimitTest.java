package io.relaymem.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import io.relaymem.server.testing.InProcessCluster;
import io.relaymem.server.testing.LogCapture;
import io.relaymem.server.testing.SocketClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connections to the peer port that never authenticate. */
class PeerPortLimitTest {
    private final List<SocketChannel> channels = new ArrayList<>();

    @AfterEach
    void closeChannels() throws IOException {
        for (SocketChannel channel : channels) {
            channel.close();
        }
    }

    @Test
    void idleConnectionsAreLimitedAndDisplaceNoPeer(@TempDir Path directory) throws Exception {
        try (InProcessCluster cluster = InProcessCluster.startServing(directory, 2);
                LogCapture log = new LogCapture(Level.INFO)) {
            int port = cluster.getAddress(1).peerPort();
            for (int index = 0; index < 400; index++) {
                channels.add(SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)));
            }
            // The node accepts in order, so it has accepted all others when it rejects this one.
            try (SocketClient last = new SocketClient(port)) {
                last.sendText("invalid frame");
                assertThat(last.isAtEndOfStream()).isTrue();
            }

            int openCount = 0;
            for (SocketChannel channel : channels) {
                channel.configureBlocking(false);
                openCount += channel.read(ByteBuffer.allocate(1)) == 0 ? 1 : 0;
            }
            assertThat(openCount).isLessThanOrEqualTo(128);
            assertThat(log.hasMessage("Lost the connection")).isFalse();
        }
    }
}
