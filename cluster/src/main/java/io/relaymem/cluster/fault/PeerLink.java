package io.relaymem.cluster.fault;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.cluster.FreePorts;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.apache.commons.io.IOUtils;

/**
 * Forwards the connections that one node opens to another. A blocked link behaves like a network that drops packets:
 * neither bytes nor the end of a connection arrive, and both do after it is unblocked, as if TCP had retransmitted.
 */
final class PeerLink implements Closeable {
    private static final int BUFFER_BYTES = 64 << 10;

    private final ClusterNode source;
    private final ClusterNode target;
    private final ServerSocket listener;
    private final Set<Socket> acceptedSockets = new HashSet<>();
    private boolean blocked;

    PeerLink(ClusterNode source, ClusterNode target, int proxyPort) throws IOException {
        this.source = source;
        this.target = target;
        this.listener = FreePorts.bindPort(InetAddress.ofLiteral(target.host()), proxyPort);
        Thread.startVirtualThread(this::acceptConnections);
    }

    boolean connectsNodes(int firstId, int secondId) {
        return (source.id() == firstId && target.id() == secondId)
                || (source.id() == secondId && target.id() == firstId);
    }

    boolean crossesPartition(Collection<Integer> side) {
        return side.contains(source.id()) != side.contains(target.id());
    }

    synchronized void setBlocked(boolean value) {
        blocked = value;
        notifyAll();
    }

    @Override
    public synchronized void close() {
        IOUtils.closeQuietly(listener);
        acceptedSockets.forEach(IOUtils::closeQuietly);
        setBlocked(false);
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket sourceSocket = listener.accept();
                registerSocket(sourceSocket);
                Thread.startVirtualThread(() -> forwardConnection(sourceSocket));
            }
        } catch (IOException e) {
            close();
        }
    }

    private void forwardConnection(Socket sourceSocket) {
        try (sourceSocket;
                Socket targetSocket = connectToTarget()) {
            Thread.startVirtualThread(() -> forwardBytes(targetSocket, sourceSocket));
            forwardBytes(sourceSocket, targetSocket);
        } catch (IOException | InterruptedException e) {
            // The target is down. The source sees its connection close, and dials again.
        } finally {
            unregisterSocket(sourceSocket);
        }
    }

    private Socket connectToTarget() throws IOException, InterruptedException {
        waitWhileBlocked();
        return new Socket(
                InetAddress.ofLiteral(target.host()), target.peerPort(), InetAddress.ofLiteral(source.host()), 0);
    }

    private void forwardBytes(Socket input, Socket output) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (input;
                output) {
            output.setTcpNoDelay(true);
            for (int byteCount = readWhenUnblocked(input, buffer);
                    byteCount >= 0;
                    byteCount = readWhenUnblocked(input, buffer)) {
                output.getOutputStream().write(buffer, 0, byteCount);
            }
        } catch (IOException | InterruptedException e) {
            // Closing both sockets reports the failure to both nodes.
        }
    }

    private int readWhenUnblocked(Socket input, byte[] buffer) throws IOException, InterruptedException {
        try {
            return input.getInputStream().read(buffer);
        } finally {
            waitWhileBlocked();
        }
    }

    private synchronized void waitWhileBlocked() throws InterruptedException {
        while (blocked) {
            wait();
        }
    }

    private synchronized void registerSocket(Socket socket) {
        acceptedSockets.add(socket);
    }

    private synchronized void unregisterSocket(Socket socket) {
        acceptedSockets.remove(socket);
    }
}
