package io.relaymem.server;

import io.relaymem.consensus.read.ReadBarrier;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.status.NodeReport;
import io.relaymem.server.status.StatusSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Waits until a starting node has caught up with a cluster that works without it. A client without health checks uses
 * every port that accepts its connection, so a node that listened earlier would refuse its share of the recalls.
 */
final class CatchUpWait {
    /** Leaves room to fall behind while the first requests run in code that is not yet optimized. */
    static final long MAX_LAG_ENTRIES = ReadBarrier.MAX_LAG / 8;

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A cluster that has no leader for this long may need this node, which campaigns only once it listens. */
    private static final long LEADER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private CatchUpWait() {}

    /** Blocks at most until {@code deadlineNanos}. The node of {@code source} has replicated since {@code loadedNanos}. */
    static void waitUntilCaughtUp(StatusSource source, long loadedNanos, long deadlineNanos) {
        long leaderDeadlineNanos = loadedNanos + LEADER_TIMEOUT_NANOS;
        NodeReport report;
        while ((report = collectReport(source, deadlineNanos)) != null) {
            long nowNanos = MonotonicClock.getNanos();
            if (report.view().leader() != ClusterView.NO_NODE && report.view().quorumProblem() == null) {
                if (!isBehind(report.progress())) {
                    return;
                }
                leaderDeadlineNanos = nowNanos + LEADER_TIMEOUT_NANOS;
            }
            if (nowNanos - leaderDeadlineNanos >= 0 || nowNanos - deadlineNanos >= 0) {
                return;
            }
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }

    private static @Nullable NodeReport collectReport(StatusSource source, long deadlineNanos) {
        CompletableFuture<@Nullable NodeReport> report = new CompletableFuture<>();
        source.collectReport(Runnable::run, report::complete);
        return report.completeOnTimeout(null, deadlineNanos - MonotonicClock.getNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private static boolean isBehind(ReplicaProgress progress) {
        return progress.peers().stream()
                .anyMatch(peer -> peer.reachable() && peer.appliedIndex() - progress.appliedIndex() > MAX_LAG_ENTRIES);
    }
}
