package io.relaymem.cluster.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cluster.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A blocked link is silent, and loses no bytes of the stream. */
class PeerLinkTest {
    @Test
    void blockedLinkDelaysBytesAndTheEndOfTheConnection() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        ClusterOptions options =
                ClusterOptions.builder().basePort(FreePorts.findBasePort()).build();
        ClusterNode target = options.createNode(2, Path.of("unused"));
        try (ServerSocket listener = FreePorts.bindPort(loopback, target.peerPort());
                PeerLink link =
                        new PeerLink(options.createNode(1, Path.of("unused")), target, options.getProxyPort(1, 2));
                Socket sender = new Socket(loopback, options.getProxyPort(1, 2));
                Socket receiver = listener.accept()) {
            link.setBlocked(true);
            sender.getOutputStream().write(new byte[] {1, 2, 3});
            sender.shutdownOutput();
            receiver.setSoTimeout(300);
            assertThatThrownBy(() -> receiver.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

            link.setBlocked(false);
            receiver.setSoTimeout(30_000);
            assertThat(receiver.getInputStream().readAllBytes()).containsExactly(1, 2, 3);
        }
    }
}
