package io.relaymem.server.warmup;

import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.server.status.NodeReport;
import io.relaymem.server.status.StatusSource;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the request path fully optimized, once, if the cluster is busy. A starting node does that before it accepts clients,
 * because most clients send it a full share at once.
 * A quiet cluster does not need that speed, so its nodes do this only while their data loads.
 */
public final class BusyClusterWarmup {
    private static final Logger LOGGER = LoggerFactory.getLogger(BusyClusterWarmup.class);

    /** Covers at least two of each peer's reports. */
    private static final Duration START_SAMPLE_INTERVAL = Duration.ofMillis(250);

    private final StatusSource statusSource;
    private final RequestWarmup requests;

    public BusyClusterWarmup(StatusSource statusSource, RequestWarmup requests) {
        this.statusSource = statusSource;
        this.requests = requests;
    }

    /** Returns when the warm-up is complete, or when {@code listenDelay} has ended and the cluster is not busy. */
    public void runWhileBusy(Future<?> listenDelay) {
        WriteRateSampler sampler = new WriteRateSampler(START_SAMPLE_INTERVAL);
        BooleanSupplier isNeeded =
                () -> !listenDelay.isDone() || sampler.isBusy(this::findHighestPeerIndex, System.nanoTime());
        requests.runUntilOptimized(isNeeded);
        if (isNeeded.getAsBoolean()) {
            LOGGER.info("Optimized the request path before accepting clients");
        }
    }

    /** This node's own index says nothing about the load while it catches up. */
    private long findHighestPeerIndex() {
        CompletableFuture<NodeReport> report = new CompletableFuture<>();
        statusSource.collectReport(Runnable::run, report::complete);
        return report.join().progress().peers().stream()
                .mapToLong(ReplicaProgress.Peer::appliedIndex)
                .max()
                .orElse(0);
    }
}
