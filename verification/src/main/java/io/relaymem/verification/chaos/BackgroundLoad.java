package io.relaymem.verification.chaos;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.bench.check.CheckResult;
import io.relaymem.bench.data.Dataset;
import io.relaymem.bench.load.LoadGenerator;
import io.relaymem.bench.load.Traffic;
import io.relaymem.bench.measure.Measurements;
import io.relaymem.bench.relaymem.EndpointTarget;
import io.relaymem.bench.workload.Workloads;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.BackgroundTask;
import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.HistoryClock;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;

/** The benchmark's {@code steady} workload, sent through the Java client beside the recorded one. */
final class BackgroundLoad {
    private static final int WARMUP_SECONDS = 10;
    /** The generator runs for a fixed time, so the load is a sequence of stages. */
    private static final int STAGE_SECONDS = 5;

    private static final int RATE_PER_THREAD = 75_000;
    private static final int RATE_PER_NAMESPACE = 500;
    private static final int MAX_NAMESPACE_COUNT = 300;

    private final LoadGenerator generator;
    private final int rate;
    private final LongArrayList successesBySecond = new LongArrayList();
    private long elapsedMicros;
    private volatile boolean stopping;

    private BackgroundLoad(LoadGenerator generator, int rate) {
        this.generator = generator;
        this.rate = rate;
    }

    /** Offers {@code rate} requests per second while {@code faults} runs, and returns the check of their answers. */
    static ActionResult runBeside(
            Runnable faults, LocalCluster cluster, Runnable waitUntilServing, int rate, long seed, boolean probes) {
        int namespaceCount = Math.clamp(rate / RATE_PER_NAMESPACE, 1, MAX_NAMESPACE_COUNT);
        String namespaces = "[{\"count\":" + namespaceCount + ",\"memories\":1000,\"traffic_weight\":1}]";
        Dataset dataset = Dataset.create(
                Workloads.loadWorkload(
                        "steady", Map.of("namespaces", namespaces, "probes", Boolean.toString(probes)), null),
                seed,
                "background-");
        try (EndpointTarget target = new EndpointTarget(
                        cluster.getNodes().stream()
                                .map(ClusterNode::getRespAddress)
                                .toList(),
                        cluster.getCredentials());
                LoadGenerator generator =
                        new LoadGenerator(target, dataset, Math.ceilDiv(rate, RATE_PER_THREAD), seed)) {
            BackgroundLoad load = new BackgroundLoad(generator, rate);
            load.sendDuring(faults);
            waitUntilServing.run();
            return load.checkAnswers();
        } catch (CompletionException e) {
            throw new ClusterException("the background load failed: " + e.getMessage(), e);
        }
    }

    private void sendDuring(Runnable faults) {
        generator.loadMemories();
        if (rate > RATE_PER_THREAD) {
            generator.sendTraffic(Traffic.createRamp(rate, WARMUP_SECONDS), _ -> {});
        }
        try (BackgroundTask traffic = new BackgroundTask("the background load", this::sendUntilStopped)) {
            traffic.start();
            try {
                faults.run();
            } finally {
                stopping = true;
            }
            traffic.waitUntilDone();
        }
    }

    private void sendUntilStopped() {
        long start = HistoryClock.getMicros();
        do {
            Measurements stage = generator.sendTraffic(new Traffic(rate, STAGE_SECONDS, List.of()), _ -> {});
            for (int second = 0; second < STAGE_SECONDS; second++) {
                successesBySecond.add(stage.computeGoodput(second, second + 1));
            }
        } while (!stopping);
        elapsedMicros = HistoryClock.getMicros() - start;
    }

    private ActionResult checkAnswers() {
        CheckResult result = generator.checkAnswers();
        long[] rates = successesBySecond.longStream().sorted().toArray();
        return new ActionResult.BackgroundLoad(
                result.answerCount(),
                rates[rates.length / 2],
                LongStream.of(rates).sum() * 1_000_000 / elapsedMicros,
                result.wrongCount(),
                result.wrongExamples());
    }
}
