package io.relaymem.bench.plain;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.relaymem.api.Credentials;
import io.relaymem.api.Request;
import io.relaymem.bench.spi.ClientZone;
import io.relaymem.bench.spi.Completion;
import io.relaymem.bench.spi.Driver;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.core.Addresses;
import io.relaymem.client.core.RespProtocol;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Gives each request to a random one of many {@link PlainClient}s, which share only an event loop. */
public final class PlainDriver implements Driver {
    private static final int CONNECT_TIMEOUT_MS = 2_000;
    private static final int BUFFER_BYTES = 64 << 10;

    final IoEventLoop loop;
    final RespProtocol protocol;
    final @Nullable SSLContext tlsContext;
    final AttemptTimeouts timeouts;
    final ByteBuf receiveBuffer = Unpooled.directBuffer(BUFFER_BYTES);
    final ByteBuf sendBuffer = Unpooled.directBuffer(BUFFER_BYTES);

    private final List<InetSocketAddress> nodes;
    final @Nullable ClientZone zone;
    private final List<String> redirectTargets;
    private final List<PlainClient> clients = new ArrayList<>();

    private PlainDriver(
            EventLoop loop,
            List<InetSocketAddress> nodes,
            Credentials credentials,
            @Nullable ClientZone zone,
            LongSupplier clock) {
        this.zone = zone;
        this.loop = (IoEventLoop) loop;
        this.nodes = nodes;
        tlsContext = credentials.tlsContext();
        timeouts = new AttemptTimeouts(loop, clock);
        redirectTargets = nodes.stream().map(Addresses::formatAddress).toList();
        // Only the handshake and the reply decoder are used. A pipeline depth of 1 selects ordered replies.
        protocol = new RespProtocol(ClientOptions.DEFAULTS.withConnections(1, 1).withCredentials(credentials));
    }

    /** Connects {@code clientCount} clients one after another, blocking, so that no request waits behind handshakes. */
    public static Driver connectClients(
            EventLoop loop,
            List<InetSocketAddress> nodes,
            Credentials credentials,
            int clientCount,
            @Nullable ClientZone zone) {
        return connectClients(loop, nodes, credentials, clientCount, zone, System::nanoTime);
    }

    /** {@code clock} returns the nanoseconds by which attempts time out. */
    static Driver connectClients(
            EventLoop loop,
            List<InetSocketAddress> nodes,
            Credentials credentials,
            int clientCount,
            @Nullable ClientZone zone,
            LongSupplier clock) {
        PlainDriver driver = new PlainDriver(loop, nodes, credentials, zone, clock);
        boolean responsive = true;
        for (int count = 0; count < clientCount; count++) {
            PlainClient client = loop.submit(() -> new PlainClient(driver, nodes.size()))
                    .syncUninterruptibly()
                    .getNow();
            driver.clients.add(client);
            // A silent node costs one timeout, not one for each client.
            responsive = responsive && client.waitForHandshakes(CONNECT_TIMEOUT_MS);
        }
        return driver;
    }

    @Override
    public void submit(Request request, Completion completion) {
        new PlainCall(clients.get(ThreadLocalRandom.current().nextInt(clients.size())), request, completion).startTry();
    }

    PlainConnection openConnection(PlainClient client, int nodeIndex) {
        InetSocketAddress node = nodes.get(nodeIndex);
        PlainConnection connection =
                new PlainConnection(client, node, zone == null || zone.nodes().contains(node));
        // A refusal can be immediate, so the caller must first be able to queue its attempt.
        loop.execute(
                () -> connection.connectTo(loop, node, zone == null ? null : zone.sourceAddress(), CONNECT_TIMEOUT_MS));
        return connection;
    }

    /** Returns the index of the node at {@code address}, or -1. */
    int findNodeIndex(String address) {
        return redirectTargets.indexOf(address);
    }

    @Override
    public void close() {
        clients.forEach(PlainClient::close);
        receiveBuffer.release();
        sendBuffer.release();
    }
}
