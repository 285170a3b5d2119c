package io.relaymem.server.warmup;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.request.RequestCounters;
import io.relaymem.server.status.StatusSource;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Takes a {@link WarmupCluster} through the handoff and an election while it serves requests. A follower otherwise first
 * runs the leader's code when all writes move to it. See journal/failover-warm-up.md.
 */
public final class FailoverWarmup {
    private static final int MIXED_PIPELINES_PER_STAGE = 40;

    /** With 100 writes in each, the code for each kind of write runs often enough for the optimizing compiler. */
    private static final int WRITE_PIPELINE_COUNT = 300;

    /** Keeps the warm-up to about a third of a CPU. */
    private static final Duration PIPELINE_INTERVAL = Duration.ofMillis(5);

    private static final int MAX_STEP_ATTEMPTS = 5;
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

    private final WarmupCluster cluster;
    private final WarmupServer server;
    private final PrivateListener listener;
    private final WarmupPipelines pipelines;

    private FailoverWarmup(WarmupCluster cluster, WarmupServer server, int dimension) {
        this.cluster = cluster;
        this.server = server;
        listener = server.bindRespListener();
        pipelines = new WarmupPipelines(dimension);
    }

    /** Returns the counters of the warm-up's requests. It takes several seconds, and uses none of the node's state. */
    public static RequestCounters runWarmup(StatusSource statusSource)
            throws IOException, ExecutionException, InterruptedException, TimeoutException {
        NodeConfig config = statusSource.getConfig();
        int dimension = config.settings().dimension();
        CompletableFuture<Void> failure = new CompletableFuture<>();
        WarmupCluster cluster = new WarmupCluster(dimension);
        try (WarmupServer server = new WarmupServer(statusSource, cluster, failure::completeExceptionally)) {
            new FailoverWarmup(cluster, server, dimension).runStages();
            return server.getCounters();
        } finally {
            // An exception on the loop is the cause of any other.
            failure.getNow(null);
        }
    }

    private void runStages() throws IOException, ExecutionException, InterruptedException, TimeoutException {
        sendMixedPipelines();
        migrateCluster(MigrationStep.START);
        sendMixedPipelines();
        migrateCluster(MigrationStep.HANDOFF);
        sendMixedPipelines();
        server.getLoop().execute(cluster::stopLeader);
        sendMixedPipelines();
        sendPipelines(WRITE_PIPELINE_COUNT, pipelines::formatWritePipeline);
    }

    private void sendMixedPipelines() throws IOException, ExecutionException, InterruptedException, TimeoutException {
        waitForLeader();
        sendPipelines(pipelines.scaleCount(MIXED_PIPELINES_PER_STAGE), pipelines::formatRespPipeline);
    }

    private void sendPipelines(int pipelineCount, Supplier<String> formatter) throws IOException, InterruptedException {
        for (int count = 0; count < pipelineCount; count++) {
            listener.sendRequests(formatter.get());
            Thread.sleep(PIPELINE_INTERVAL);
        }
    }

    private void waitForLeader() throws ExecutionException, InterruptedException, TimeoutException {
        long deadlineNanos = MonotonicClock.getNanos() + STEP_TIMEOUT.toNanos();
        while (!waitForResult(CompletableFuture.supplyAsync(cluster::acceptsWrites, server.getLoop()))) {
            if (MonotonicClock.getNanos() - deadlineNanos > 0) {
                throw new TimeoutException("the temporary cluster has no leader after " + STEP_TIMEOUT);
            }
            Thread.sleep(PIPELINE_INTERVAL);
        }
    }

    private void migrateCluster(MigrationStep step) throws ExecutionException, InterruptedException, TimeoutException {
        MigrationOutcome outcome = requestMigration(step);
        // On a busy machine, a step can time out.
        for (int count = 1; count < MAX_STEP_ATTEMPTS && outcome instanceof MigrationOutcome.Unavailable; count++) {
            outcome = requestMigration(step);
        }
        if (!(outcome instanceof MigrationOutcome.Done)) {
            throw new IllegalStateException(step + " of the temporary cluster ended with " + outcome);
        }
    }

    private MigrationOutcome requestMigration(MigrationStep step)
            throws ExecutionException, InterruptedException, TimeoutException {
        CompletableFuture<MigrationOutcome> outcome = new CompletableFuture<>();
        server.getLoop()
                .execute(() -> cluster.getLeader().getReplica().requestPreparedMigration(step, outcome::complete));
        return waitForResult(outcome);
    }

    private static <T> T waitForResult(CompletableFuture<T> result)
            throws ExecutionException, InterruptedException, TimeoutException {
        return result.get(STEP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
}
