package io.relaymem.bench.noisy;

import io.relaymem.bench.BenchException;
import io.relaymem.bench.check.CheckResult;
import io.relaymem.bench.measure.RunData.AppliedEvent;
import io.relaymem.bench.workload.Workload;
import io.relaymem.client.RelaymemClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** One user who performs four expensive activities in turn beside one run. Its answers are checked, but not timed. */
public final class NoisyUser implements AutoCloseable {
    private static final int METADATA_MEMORY_COUNT = 5_000;
    private static final int TEXT_COUNT = 1_000;
    private static final int EXPIRING_MEMORY_COUNT = 1_000_000;

    private final RelaymemClient client;
    private final NoisyRequests requests;
    private final Workload workload;
    private final String expiryNamespace;
    private final List<NamedActivity> activities = new ArrayList<>();
    private final List<AppliedEvent> events = new ArrayList<>();
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("noisy-user").daemon().factory());
    private CompletableFuture<?> currentTask = CompletableFuture.completedFuture(null);
    private Instant expiryTime = Instant.MAX;

    private record NamedActivity(String description, Activity activity) {}

    /** Takes ownership of {@code client}. */
    public NoisyUser(RelaymemClient client, Workload workload, String namespacePrefix, long seed) {
        this.client = client;
        this.workload = workload;
        requests = new NoisyRequests(client);
        List<String> namespaces = listNamespaces(namespacePrefix);
        activities.add(new NamedActivity(
                "ran filtered counts while writing",
                new FilteredCounts(requests, namespaces.get(0), scaleCount(METADATA_MEMORY_COUNT), seed)));
        activities.add(new NamedActivity(
                "sent large batches",
                new LargeTexts(requests, namespaces.get(1), scaleCount(TEXT_COUNT), LargeTexts.Mode.REWRITE)));
        activities.add(new NamedActivity(
                "listed large texts",
                new LargeTexts(requests, namespaces.get(2), scaleCount(TEXT_COUNT), LargeTexts.Mode.LIST)));
        expiryNamespace = namespaces.get(3);
    }

    public static List<String> listNamespaces(String namespacePrefix) {
        return Stream.of("counts", "batches", "lists", "expiry")
                .map(name -> namespacePrefix + "noisy-" + name)
                .toList();
    }

    private int scaleCount(int fullCount) {
        return (int) Math.ceil(fullCount * workload.noisyUserScale());
    }

    /** Writes the memories that do not expire. */
    public void loadMemories() {
        activities.forEach(named -> named.activity().loadMemories());
    }

    /** Starts writing the memories that expire after three quarters of a run that starts at {@code plannedStart}. */
    public void startLoadingExpiringMemories(Instant plannedStart) {
        expiryTime = plannedStart.plus(getQuarterDuration().multipliedBy(3));
        Activity expiry = new MassExpiry(requests, expiryNamespace, scaleCount(EXPIRING_MEMORY_COUNT), expiryTime);
        activities.add(new NamedActivity("let memories expire", expiry));
        currentTask = CompletableFuture.runAsync(
                () -> {
                    expiry.loadMemories();
                    expiry.runIteration();
                },
                executor);
    }

    public void waitUntilLoaded() {
        currentTask.join();
        if (Instant.now().plus(getQuarterDuration()).isAfter(expiryTime)) {
            throw new BenchException("warmup_seconds=" + workload.warmupSeconds()
                    + " is too short to load the noisy user's expiring memories");
        }
    }

    private Duration getQuarterDuration() {
        return Duration.ofSeconds(workload.durationSeconds()).dividedBy(4);
    }

    /** Starts the activities of a timed part that began at {@code startNanos}. */
    public void startActivities(long startNanos) {
        currentTask = CompletableFuture.runAsync(() -> runActivities(startNanos), executor);
    }

    /** The first three activities share the time until the expiry equally, and each runs at least once. */
    private void runActivities(long startNanos) {
        double activitySeconds = Duration.between(Instant.now(), expiryTime).toMillis() / 1e3 / (activities.size() - 1);
        for (int index = 0; index < activities.size(); index++) {
            NamedActivity named = activities.get(index);
            double endSeconds = Math.min((index + 1) * activitySeconds, workload.durationSeconds());
            double startSeconds = (System.nanoTime() - startNanos) / 1e9;
            long initialAnswerCount = requests.answerCount.get();
            long initialFailureCount = requests.failureCount.get();
            double elapsedSeconds;
            do {
                named.activity().runIteration();
                elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
            } while (elapsedSeconds < endSeconds);
            String description = "the noisy user %s: %d answers, %d failures"
                    .formatted(
                            named.description(),
                            requests.answerCount.get() - initialAnswerCount,
                            requests.failureCount.get() - initialFailureCount);
            events.add(new AppliedEvent(description, startSeconds, elapsedSeconds));
        }
    }

    public List<AppliedEvent> waitForActivities() {
        currentTask.join();
        return events;
    }

    /** Reads the namespaces back, and returns {@code otherChecks} with this user's answers added. */
    public CheckResult addChecks(CheckResult otherChecks) {
        activities.forEach(named -> named.activity().checkFinalState());
        return otherChecks.addAnswers(requests.answerCount.get(), requests.violations);
    }

    @Override
    public void close() {
        executor.shutdownNow();
        client.close();
    }
}
