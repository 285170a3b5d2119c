package io.relaymem.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.HashSlots;
import io.relaymem.api.cluster.Phase;
import io.relaymem.bench.delay.DelayedNetwork;
import io.relaymem.client.Change;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.support.Programs;
import io.relaymem.config.LoopSizing;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;

/**
 * Moves a quarter of the slots back and forth between two local clusters, under an open-loop load whose recalls are checked. The
 * arguments are the megabytes in those slots, the requests per second, and the steps. A step is the rate limit of a move in MB/s, 0 for none, or a {@code cluster} command for the owner of those slots, in which LEADER stands for the id of its leader.
 */
public final class SlotMoveBenchmark {
    private static final int MOVING_SLOT_COUNT = HashSlots.SLOT_COUNT / 4;
    private static final int MEMORY_COUNT = Integer.getInteger("memories", 100);
    private static final int MEMORY_BYTES = 520;
    private static final int STAYING_COUNT = 1_000;

    /** The CPUs for which each node chooses its threads. By default, the nodes divide the machine's. */
    private static final Integer CPU_SHARE = Integer.getInteger("cpuShare");

    private final RelaymemClient client;
    private final List<String> namespaces;
    private final AtomicLongArray acknowledgedVersions;
    private final Recorder stayingMicros = new Recorder(2);
    private final Recorder movingMicros = new Recorder(2);
    private final AtomicLong lastWriteNanos = new AtomicLong();
    private final AtomicLong longestGapNanos = new AtomicLong();
    private final AtomicLong failureCount = new AtomicLong();
    private final AtomicLong staleCount = new AtomicLong();

    private SlotMoveBenchmark(RelaymemClient client, int movingCount) {
        this.client = client;
        this.namespaces = IntStream.concat(selectNumbers(false, STAYING_COUNT), selectNumbers(true, movingCount))
                .mapToObj(number -> "user-" + number)
                .toList();
        this.acknowledgedVersions = new AtomicLongArray(namespaces.size());
    }

    public static void main(String[] arguments) throws Exception {
        long byteCount = Long.parseLong(arguments[0]) * 1_000_000;
        ClusterOptions.Builder options = ClusterOptions.builder()
                .nodeCount(Integer.getInteger("nodes", 3))
                .phase(Phase.RAFT)
                .jvmOptions(
                        CPU_SHARE == null ? List.of() : List.of("-D" + LoopSizing.CPU_SHARE_PROPERTY + "=" + CPU_SHARE))
                .maxMemoryBytes(2 * byteCount + (200 << 20));
        LocalFleet fleet = LocalFleet.start(Files.createTempDirectory("slot-moves"), 2, options, _ -> {});
        try (RelaymemClient client = RelaymemClient.connect(
                "127.0.0.1:" + fleet.getClusters().getFirst().getNode(1).respPort())) {
            SlotMoveBenchmark benchmark =
                    new SlotMoveBenchmark(client, (int) (byteCount / MEMORY_BYTES / MEMORY_COUNT));
            benchmark.loadMemories();
            Thread.ofPlatform().daemon().start(() -> benchmark.sendRequests(Integer.parseInt(arguments[1])));
            Thread.sleep(Integer.getInteger("warmupMs", 8_000));
            benchmark.printReport("warm-up");
            Thread.sleep(2_000);
            benchmark.printReport("no move");
            int ownerIndex = 0;
            for (String step : List.of(arguments).subList(2, arguments.length)) {
                if (Character.isDigit(step.charAt(0))) {
                    List<ClusterAdmin> clusters = fleet.listAdmins();
                    benchmark.moveSlots(clusters.get(ownerIndex), clusters.get(1 - ownerIndex), Long.parseLong(step));
                    ownerIndex = 1 - ownerIndex;
                } else {
                    benchmark.runCommand(fleet.getClusters().get(ownerIndex), step);
                }
            }
        } finally {
            fleet.destroy();
        }
    }

    private static IntStream selectNumbers(boolean isMoving, int count) {
        return IntStream.iterate(0, number -> number + 1)
                .filter(number ->
                        HashSlots.computeSlot(("user-" + number).getBytes(UTF_8)) < MOVING_SLOT_COUNT == isMoving)
                .limit(count);
    }

    private static Change createMemory(int number, SplittableRandom random) {
        float[] vector = new float[64];
        IntStream.range(0, vector.length).forEach(i -> vector[i] = random.nextFloat() - 0.5f);
        return Change.remember("m" + number, "x".repeat(222))
                .withTags("tag-" + random.nextInt(20))
                .withVector(vector);
    }

    private void loadMemories() throws InterruptedException {
        int windowSize = 32;
        Semaphore window = new Semaphore(windowSize);
        SplittableRandom random = new SplittableRandom(1);
        for (String namespace : namespaces) {
            for (int first = 0; first < MEMORY_COUNT; first += 100) {
                window.acquire();
                Change[] changes = IntStream.range(first, Math.min(MEMORY_COUNT, first + 100))
                        .mapToObj(number -> createMemory(number, random))
                        .toArray(Change[]::new);
                var _ = client.writeAsync(namespace, changes).whenComplete((_, error) -> {
                    failureCount.addAndGet(error == null ? 0 : 1);
                    window.release();
                });
            }
        }
        window.acquire(windowSize);
    }

    /** Half of the requests are for the moving slots, and a fifth are writes. */
    private void sendRequests(int rate) {
        SplittableRandom random = new SplittableRandom(2);
        for (long dueNanos = System.nanoTime(); ; dueNanos += 1_000_000_000L / rate) {
            if (dueNanos > System.nanoTime()) {
                LockSupport.parkNanos(250_000);
            }
            boolean isMoving = random.nextBoolean();
            int index = isMoving ? random.nextInt(STAYING_COUNT, namespaces.size()) : random.nextInt(STAYING_COUNT);
            long startNanos = Math.min(dueNanos, System.nanoTime());
            var _ = (random.nextInt(5) == 0 ? sendWrite(index, random) : sendRecall(index)).whenComplete((_, error) -> {
                failureCount.addAndGet(error == null ? 0 : 1);
                (isMoving ? movingMicros : stayingMicros).recordValue((System.nanoTime() - startNanos) / 1_000);
            });
        }
    }

    private CompletableFuture<?> sendWrite(int index, SplittableRandom random) {
        return client.writeAsync(namespaces.get(index), createMemory(0, random)).thenAccept(result -> {
            acknowledgedVersions.accumulateAndGet(index, result.index(), Math::max);
            if (index >= STAYING_COUNT) {
                long nowNanos = System.nanoTime();
                long previousNanos = lastWriteNanos.getAndSet(nowNanos);
                longestGapNanos.accumulateAndGet(previousNanos == 0 ? 0 : nowNanos - previousNanos, Math::max);
            }
        });
    }

    private CompletableFuture<?> sendRecall(int index) {
        long minVersion = acknowledgedVersions.get(index);
        return client.recallAsync(namespaces.get(index), Query.get("m0")).thenAccept(recall -> {
            boolean isFresh = recall.memories().size() == 1
                    && recall.memories().getFirst().version() >= minVersion;
            staleCount.addAndGet(isFresh ? 0 : 1);
        });
    }

    private void moveSlots(ClusterAdmin source, ClusterAdmin target, long megabytesPerSecond) throws Exception {
        JsonNode request = new ObjectMapper()
                .readTree("{\"slots\":[[0,%d]],\"to\":\"%s\",\"max_bytes_per_second\":%d}"
                        .formatted(MOVING_SLOT_COUNT - 1, target.getName(), megabytesPerSecond * 1_000_000));
        long startNanos = System.nanoTime();
        JsonNode table = source.postCommand("/v1/slots/move", request);
        long byteCount = table.at("/outgoing/total_bytes").asLong();
        while (!table.get("outgoing").isNull()) {
            Thread.sleep(20);
            table = source.fetchJson("/v1/slots");
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        while (table.findValuesAsText("state").contains("purging")) {
            Thread.sleep(20);
            table = source.fetchJson("/v1/slots");
        }
        Thread.sleep(300);
        printReport("%d MB in %.2f s, %.0f MB/s, version %s, failure %s"
                .formatted(
                        byteCount / 1_000_000,
                        seconds,
                        byteCount / 1e6 / seconds,
                        table.at("/ranges/0/version"),
                        table.get("last_failure")));
        Thread.sleep(Integer.getInteger("pauseMs", 1_000));
        printReport("pause");
    }

    private void runCommand(LocalCluster cluster, String step) {
        String command = step.replace("LEADER", Integer.toString(cluster.waitForLeader(Duration.ofSeconds(10))));
        Programs.runProgram(DelayedNetwork.buildJavaCommand(
                Main.class,
                List.of("cluster %s --dir=%s"
                        .formatted(command, cluster.getDirectory())
                        .split(" "))));
        Polling.sleepMillis(300);
        printReport(step);
    }

    private void printReport(String title) {
        var moving = movingMicros.getIntervalHistogram();
        var staying = stayingMicros.getIntervalHistogram();
        System.out.printf(
                "%s: write gap %.1f ms; moving p99 %.1f, max %.1f ms; others p99 %.1f, max %.1f ms; %d failed, %d stale%n",
                title,
                longestGapNanos.getAndSet(0) / 1e6,
                moving.getValueAtPercentile(99) / 1e3,
                moving.getMaxValue() / 1e3,
                staying.getValueAtPercentile(99) / 1e3,
                staying.getMaxValue() / 1e3,
                failureCount.getAndSet(0),
                staleCount.getAndSet(0));
    }
}
