package io.relaymem.server;

import io.netty.channel.Channel;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.connection.RequestProcessor;
import io.relaymem.server.request.ClientBudget;
import io.relaymem.server.status.NodeWarnings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node does before it stops on purpose, so that clients wait for no election and lose no reply. */
final class GracefulStop {
    private static final Logger LOGGER = LoggerFactory.getLogger(GracefulStop.class);

    /** Longer than the replica's own timeout. It matters only if the replica's loop hangs. */
    private static final Duration RESIGNATION_TIMEOUT = Duration.ofSeconds(2);

    /** How long a former leader keeps redirecting writes, so that active clients learn its successor from it. */
    private static final Duration REDIRECT_PERIOD = Duration.ofMillis(200);

    /** Once a loop stops reading, it answers every data request within 2 s, also in a long pipeline. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofMillis(2_500);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final ReplicaHost host;
    private final List<RequestProcessor> processors;
    private final ClientBudget budget;
    private final List<Channel> clientListeners = new CopyOnWriteArrayList<>();

    GracefulStop(ReplicaHost host, List<RequestProcessor> processors, ClientBudget budget) {
        this.host = host;
        this.processors = processors;
        this.budget = budget;
    }

    void addClientListener(Channel listener) {
        clientListeners.add(listener);
    }

    /** Blocks for a bounded time. Meanwhile the node still replicates and votes. */
    void drainNode() {
        NodeWarnings.findQuorumWarning(host.getConfig(), host.getView(), host.getMembership())
                .ifPresent(warning -> LOGGER.warn("This node stops although it {}", warning));
        resignLeadership();
        clientListeners.forEach(listener -> listener.close().awaitUninterruptibly(POLL_INTERVAL.toMillis()));
        long deadlineNanos = MonotonicClock.getNanos() + DRAIN_TIMEOUT.toNanos();
        // Repeated, because a connection that was just accepted may not have reached its loop yet.
        while (budget.getConnectionCount() > 0 && MonotonicClock.getNanos() - deadlineNanos < 0) {
            processors.forEach(processor -> processor.getLoop().execute(processor::closeConnectionsAfterReplies));
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        LOGGER.info("Drained; {} client connections remain open", budget.getConnectionCount());
    }

    private void resignLeadership() {
        boolean wasLeader = host.getView().acceptsWrites();
        host.prepareStop()
                .completeOnTimeout(null, RESIGNATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (wasLeader) {
            LockSupport.parkNanos(REDIRECT_PERIOD.toNanos());
        }
    }
}
