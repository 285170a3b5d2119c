package io.relaymem.server.fleet;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.loop.Sockets;
import io.relaymem.server.loop.WorkerPool;
import io.relaymem.server.status.StatusSource;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** The socket and the threads of a {@link FleetRouter}. They keep DNS and file access off the event loops. */
final class LookupTransport implements RemoteCluster.Environment, AutoCloseable {
    private static final long MIN_RELOAD_INTERVAL_SECONDS = 2;

    private final RoleSocket socket;
    private final WorkerPool receiver;
    private final ScheduledExecutorService timer = new ScheduledThreadPoolExecutor(
            1, new DefaultThreadFactory("fleet-timer", true), new ThreadPoolExecutor.DiscardPolicy());

    /** The latest query for each node whose host name is being resolved. */
    private final Map<FleetNode, RoleDatagram> unsentQueries = new ConcurrentHashMap<>();

    private final Runnable reloadTask;
    private final AtomicBoolean reloadedRecently = new AtomicBoolean();

    /** {@code reloadTask} rereads the fleet file. It runs only while there are lookups or moves. */
    LookupTransport(NodeAddress address, Runnable reloadTask, Consumer<Throwable> onFatalError) {
        this.reloadTask = reloadTask;
        socket = new RoleSocket(Sockets.resolveAddress(address.host(), address.peerPort()));
        receiver = new WorkerPool("fleet-receiver", 1, onFatalError);
    }

    void start(NodeConfig config, StatusSource statusSource, Consumer<RoleDatagram> replyHandler) {
        receiver.execute(() -> socket.receiveDatagrams(config, statusSource, replyHandler));
    }

    @Override
    public long getNowNanos() {
        return MonotonicClock.getNanos();
    }

    @Override
    public void scheduleAttempt(Runnable task) {
        requestReload();
        var _ = timer.schedule(task, RemoteCluster.ATTEMPT_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Calls {@link #scheduleReload}, unless an earlier request has done so recently. */
    void requestReload() {
        if (!reloadedRecently.getAndSet(true)) {
            scheduleReload();
            var _ = timer.schedule(() -> reloadedRecently.set(false), MIN_RELOAD_INTERVAL_SECONDS, TimeUnit.SECONDS);
        }
    }

    void scheduleReload() {
        timer.execute(reloadTask);
    }

    /** Each node gets at most one virtual thread, so that a host name that resolves slowly delays no other node. */
    @Override
    public void sendQuery(FleetNode node, RoleDatagram query) {
        if (unsentQueries.put(node, query) == null) {
            Thread.startVirtualThread(() -> {
                InetSocketAddress address = new InetSocketAddress(node.host(), node.peerPort());
                RoleDatagram latestQuery = Objects.requireNonNull(unsentQueries.remove(node));
                if (!address.isUnresolved()) {
                    socket.sendDatagram(latestQuery, address);
                }
            });
        }
    }

    @Override
    public void close() {
        socket.close();
        timer.shutdownNow();
        receiver.stop();
    }
}
