package io.relaymem.peers.search;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.FormatMethod;
import io.relaymem.bench.BenchException;
import io.relaymem.bench.measure.ResourceMonitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Times searches with and without a selective filter through a system's network interface, in a closed loop. */
@SuppressWarnings("NullAway.Init")
@Command(
        name = "search",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Load relaymem or pgvector, and time searches with and without a filter that matches 0.1%%.")
public final class SearchCommand implements Callable<Integer> {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int EXACT_CHECKED_COUNT = 10;
    private static final int APPROXIMATE_CHECKED_COUNT = 200;
    private static final double MAX_IDLE_CPU_SECONDS = 0.25;

    /** The systems that it can start. */
    enum Product {
        RELAYMEM,
        PGVECTOR
    }

    @Parameters(paramLabel = "SYSTEM", description = "relaymem or pgvector.")
    private Product product;

    @Option(names = "--namespaces", paramLabel = "COUNT", description = "The searches take them in turn.")
    private int namespaceCount = 1;

    @Option(names = "--memories", paramLabel = "COUNT", description = "In each namespace.")
    private int memoryCount = 1_000_000;

    @Option(names = "--dimension", paramLabel = "COUNT", description = "Of the vectors.")
    private int dimension = 384;

    @Option(names = "--vector-type", paramLabel = "TYPE", description = "For relaymem.")
    private String vectorType = "float32";

    @Option(
            names = "--vectors",
            paramLabel = "SOURCE",
            description =
                    "clusters (those of the workload steady), topics (like sentence embeddings), or a file of float32 rows.")
    private String vectorSource = "clusters";

    @Option(names = "--approximate", description = "Use \"exact\": false or an HNSW index, and omit the filter.")
    private boolean isApproximate;

    @Option(names = "--ef-search", paramLabel = "COUNT", split = ",", description = "For the HNSW index, for each run.")
    private int[] efSearchValues = {40, 100, 200};

    @Option(names = "--writes", paramLabel = "RATE", description = "Writes a second during the searches.")
    private int writesPerSecond;

    @Option(names = "--clients", paramLabel = "COUNT", split = ",", description = "Searches in flight, for each run.")
    private int[] clientCounts = {1, 16};

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Of each run, and of the warm-up of each kind of search.")
    private int durationSeconds = 5;

    @Spec
    private CommandSpec spec;

    private final AtomicLong nextSeed = new AtomicLong();

    @Override
    public Integer call() throws IOException {
        if (IntStream.concat(IntStream.of(namespaceCount, memoryCount, durationSeconds), Arrays.stream(clientCounts))
                .anyMatch(count -> count < 1)) {
            throw new BenchException("--namespaces, --memories, --clients and --duration must be positive");
        }
        SearchData data = new SearchData(vectorSource, dimension, namespaceCount, memoryCount);
        Path directory = Files.createTempDirectory("relaymem-peer-");
        try (SearchSystem system = startSystem(directory.resolve("system"))) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stopSystem(system, directory)));
            long startNanos = System.nanoTime();
            loadMemories(system, data);
            printLine(
                    "Loaded %,d x %,d x %d in %.0f s",
                    namespaceCount, memoryCount, dimension, (System.nanoTime() - startNanos) / 1e9);
            if (isApproximate) {
                timeApproximateSearches(system, data);
            } else {
                timeSearches(system, data, "No filter", findAnswers(data, EXACT_CHECKED_COUNT, false), false);
                timeSearches(system, data, "0.1% filter", findAnswers(data, EXACT_CHECKED_COUNT, true), true);
            }
            printLine(
                    "The servers' processes have %,d MiB resident",
                    new ResourceMonitor(system::listProcessIds).sampleUsage().targetResidentBytes() >> 20);
        } finally {
            FileUtils.deleteQuietly(directory.toFile());
        }
        return 0;
    }

    /** Ends a run that a signal interrupts. */
    private static void stopSystem(SearchSystem system, Path directory) {
        if (Files.exists(directory)) {
            system.close();
            FileUtils.deleteQuietly(directory.toFile());
        }
    }

    private SearchSystem startSystem(Path directory) throws IOException {
        long maxMemoryBytes = (200L << 20) + (long) namespaceCount * memoryCount * (dimension * Float.BYTES + 400);
        return product == Product.RELAYMEM
                ? new RelaymemSystem(directory, dimension, vectorType, maxMemoryBytes, !isApproximate)
                : new PgvectorSystem(directory, dimension, vectorType, !isApproximate);
    }

    private void loadMemories(SearchSystem system, SearchData data) {
        int batchSize = Math.clamp(BATCH_BYTES / (dimension * Float.BYTES), 1, 500);
        int batchCount = Math.ceilDiv(memoryCount, batchSize);
        IntStream.range(0, namespaceCount * batchCount).parallel().forEach(batch -> {
            int namespace = batch / batchCount;
            int firstId = batch % batchCount * batchSize;
            system.storeRows(
                    namespace,
                    IntStream.range(firstId, Math.min(memoryCount, firstId + batchSize))
                            .mapToObj(id -> data.createRow(namespace, id))
                            .toList());
        });
        system.createIndexes();
    }

    /** A node builds its index after its first approximate search, so this repeats searches until the servers are idle without them. */
    private void waitForBackgroundIndexes(SearchSystem system, SearchData data) {
        ResourceMonitor monitor = new ResourceMonitor(system::listProcessIds);
        long startNanos = System.nanoTime();
        for (int busySeconds = 2; busySeconds > 1; ) {
            var _ = runClients(system, data, false, getMaxClientCount());
            for (busySeconds = 0; measureCpuOfOneSecond(monitor) > MAX_IDLE_CPU_SECONDS; ) {
                busySeconds++;
            }
        }
        printLine("Warmed up in %.0f s", (System.nanoTime() - startNanos) / 1e9);
    }

    private static double measureCpuOfOneSecond(ResourceMonitor monitor) {
        double startCpuSeconds = monitor.readCpuSecondsWithoutCompilers();
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
        return monitor.readCpuSecondsWithoutCompilers() - startCpuSeconds;
    }

    private int getMaxClientCount() {
        return Arrays.stream(clientCounts).max().orElse(1);
    }

    private void timeApproximateSearches(SearchSystem system, SearchData data) {
        List<List<Integer>> answers = findAnswers(data, APPROXIMATE_CHECKED_COUNT, false);
        if (product == Product.RELAYMEM) {
            waitForBackgroundIndexes(system, data);
            timeSearches(system, data, "Approximate", answers, false);
            return;
        }
        for (int efSearch : efSearchValues) {
            system.setEfSearch(efSearch);
            timeSearches(system, data, "ef_search " + efSearch, answers, false);
        }
    }

    private void timeSearches(
            SearchSystem system, SearchData data, String label, List<List<Integer>> answers, boolean isFiltered) {
        try (ConcurrentWrites writes = new ConcurrentWrites(system, data, writesPerSecond)) {
            var _ = runClients(system, data, isFiltered, getMaxClientCount());
            double recall = measureRecall(system, data, answers, isFiltered);
            ResourceMonitor monitor = new ResourceMonitor(system::listProcessIds);
            for (int clientCount : clientCounts) {
                double startCpuSeconds = monitor.readCpuSecondsWithoutCompilers();
                long startWriteCount = writes.getWriteCount();
                long startNanos = System.nanoTime();
                long[] nanos = runClients(system, data, isFiltered, clientCount);
                double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
                printLine(
                        "%s, %d clients: median %.2f ms, p99 %.2f ms, %,.0f searches/s, %,.0f writes/s, %,.0f us of the servers' CPU for each search, recall %.3f",
                        label,
                        clientCount,
                        nanos[nanos.length / 2] / 1e6,
                        nanos[(int) (nanos.length * 0.99)] / 1e6,
                        nanos.length / elapsedSeconds,
                        (writes.getWriteCount() - startWriteCount) / elapsedSeconds,
                        (monitor.readCpuSecondsWithoutCompilers() - startCpuSeconds) * 1e6 / nanos.length,
                        recall);
            }
        }
    }

    /** Returns the right answers to the queries with the first {@code count} seeds. */
    private List<List<Integer>> findAnswers(SearchData data, int count, boolean isFiltered) {
        if (namespaceCount == 1 && !isFiltered) {
            return data.findNearestIds(
                    0, IntStream.range(0, count).mapToObj(data::createQuery).toList(), null);
        }
        return IntStream.range(0, count)
                .mapToObj(seed -> data.findNearestIds(
                                seed % namespaceCount, List.of(data.createQuery(seed)), selectGroup(seed, isFiltered))
                        .getFirst())
                .toList();
    }

    private double measureRecall(
            SearchSystem system, SearchData data, List<List<Integer>> answers, boolean isFiltered) {
        double foundCount = 0;
        for (int seed = 0; seed < answers.size(); seed++) {
            foundCount += searchOnce(system, data, seed, isFiltered).stream()
                    .filter(answers.get(seed)::contains)
                    .count();
        }
        return foundCount / answers.stream().mapToInt(List::size).sum();
    }

    /** Returns the sorted latencies. */
    private long[] runClients(SearchSystem system, SearchData data, boolean isFiltered, int clientCount) {
        long deadlineNanos =
                System.nanoTime() + Duration.ofSeconds(durationSeconds).toNanos();
        try (ExecutorService threads = Executors.newFixedThreadPool(clientCount)) {
            List<CompletableFuture<LongStream>> clients = IntStream.range(0, clientCount)
                    .mapToObj(_ -> CompletableFuture.supplyAsync(
                            () -> runClient(system, data, isFiltered, deadlineNanos), threads))
                    .toList();
            return clients.stream()
                    .flatMapToLong(CompletableFuture::join)
                    .sorted()
                    .toArray();
        }
    }

    private LongStream runClient(SearchSystem system, SearchData data, boolean isFiltered, long deadlineNanos) {
        LongStream.Builder nanos = LongStream.builder();
        for (long startNanos = System.nanoTime(); startNanos - deadlineNanos < 0; startNanos = System.nanoTime()) {
            var _ = searchOnce(system, data, nextSeed.getAndIncrement(), isFiltered);
            nanos.add(System.nanoTime() - startNanos);
        }
        return nanos.build();
    }

    private List<Integer> searchOnce(SearchSystem system, SearchData data, long seed, boolean isFiltered) {
        return system.searchMemories(
                (int) (seed % namespaceCount), data.createQuery(seed), selectGroup(seed, isFiltered));
    }

    private static @Nullable Integer selectGroup(long seed, boolean isFiltered) {
        return isFiltered ? (int) (seed * 7 % SearchData.GROUP_COUNT) : null;
    }

    @FormatMethod
    private void printLine(String format, Object... arguments) {
        spec.commandLine().getOut().println(String.format(Locale.ROOT, format, arguments));
    }
}
