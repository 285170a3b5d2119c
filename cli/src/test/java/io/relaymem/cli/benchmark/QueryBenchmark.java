package io.relaymem.cli.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.api.Limits;
import io.relaymem.api.WriteResult;
import io.relaymem.client.Change;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Prints the latency of filters, counts and namespace listings over both protocols. The only
 * argument is the directory of a running cluster without tokens or TLS, which it fills.
 */
final class QueryBenchmark {
    private static final int[] MEMORY_COUNTS = {100, 100_000};
    private static final int[] NAMESPACE_COUNTS = {100, 40_000};
    private static final int BATCH_SIZE = 100;
    private static final long PHASE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final List<String> FILTERS = List.of(
            "null",
            "{\"tags\":{\"any\":[\"t1\",\"t2\"]}}",
            "{\"updated_at_ms\":{\"lt\":0}}",
            "{\"metadata\":{\"rank\":{\"lt\":50}}}",
            "{\"metadata\":{\"rank\":-1}}");

    private final SplittableRandom random = new SplittableRandom(1);
    private final RelaymemClient client;
    private final ClusterNode node;

    private QueryBenchmark(RelaymemClient client, ClusterNode node) {
        this.client = client;
        this.node = node;
    }

    static void main(String[] arguments) throws Exception {
        ClusterNode node = LocalCluster.open(Path.of(arguments[0])).getNode(1);
        try (RelaymemClient client = RelaymemClient.connect(node.formatRespAddress())) {
            QueryBenchmark benchmark = new QueryBenchmark(client, node);
            for (int memoryCount : MEMORY_COUNTS) {
                benchmark.measureFilters(memoryCount);
            }
            for (int namespaceCount : NAMESPACE_COUNTS) {
                benchmark.measureListing(namespaceCount);
            }
        }
    }

    private void measureFilters(int memoryCount) throws Exception {
        String namespace = "memories-" + memoryCount;
        for (int start = 0; start < memoryCount; start += BATCH_SIZE) {
            client.write(
                    namespace,
                    IntStream.range(start, start + BATCH_SIZE)
                            .mapToObj(this::createMemory)
                            .toArray(Change[]::new));
        }
        float[] vector = createVector();
        for (String filter : FILTERS) {
            Query list = filter.equals("null") ? Query.list() : Query.list().withFilter(filter);
            Query search = filter.equals("null")
                    ? Query.search(vector)
                    : Query.search(vector).withFilter(filter);
            String fields = "\"namespace\":\"" + namespace + "\",\"filter\":" + filter;
            String label = namespace + " " + filter;
            printLatencies(label, "list", fields, () -> client.recall(namespace, list));
            printLatencies(
                    label,
                    "search",
                    fields + ",\"vector\":" + Arrays.toString(vector),
                    () -> client.recall(namespace, search));
            printLatencies(label, "count", fields, () -> client.count(namespace, list));
        }
    }

    private void measureListing(int namespaceCount) throws Exception {
        List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
        for (int i = 0; i < namespaceCount; i++) {
            writes.add(client.writeAsync("user-" + i, createMemory(i)));
            LockSupport.parkNanos(PAUSE_NANOS);
        }
        writes.forEach(CompletableFuture::join);
        printLatencies(
                "namespaces-" + namespaceCount,
                "namespaces",
                "\"limit\":1000",
                () -> client.listNamespaces("", 1_000, null));
    }

    private void printLatencies(String label, String operation, String fields, Callable<?> respCall) throws Exception {
        System.out.printf(
                Locale.ROOT,
                "%-55s %-10s RESP %7.2f ms  HTTP %7.2f ms%n",
                label,
                operation,
                measureMedianMs(respCall),
                measureMedianMs(() -> postFields(operation, fields)));
    }

    private byte[] postFields(String operation, String fields) throws IOException {
        URLConnection connection = URI.create("http://" + node.formatHttpAddress() + "/v1/" + operation)
                .toURL()
                .openConnection();
        connection.setDoOutput(true);
        connection.getOutputStream().write(("{" + fields + "}").getBytes(UTF_8));
        try (InputStream response = connection.getInputStream()) {
            return response.readAllBytes();
        }
    }

    /** The first of two phases is the warm-up. */
    private static double measureMedianMs(Callable<?> call) throws Exception {
        measureSortedNanos(call);
        long[] latencies = measureSortedNanos(call);
        return (double) latencies[latencies.length / 2] / 1e6;
    }

    private static long[] measureSortedNanos(Callable<?> call) throws Exception {
        LongStream.Builder latencies = LongStream.builder();
        for (long endNanos = System.nanoTime() + PHASE_NANOS; System.nanoTime() - endNanos < 0; ) {
            long startNanos = System.nanoTime();
            call.call();
            latencies.add(System.nanoTime() - startNanos);
            LockSupport.parkNanos(PAUSE_NANOS);
        }
        return latencies.build().sorted().toArray();
    }

    private Change createMemory(int number) {
        return Change.remember("m" + number, "x".repeat(160))
                .withTags("t" + number % 20)
                .withVector(createVector())
                .withMetadata("{\"source\":\"chat\",\"session\":%d,\"author\":{\"name\":\"agent\"},\"rank\":%d}"
                        .formatted(random.nextLong(), random.nextInt(100)));
    }

    private float[] createVector() {
        float[] vector = new float[Limits.DEFAULT_DIMENSION];
        for (int i = 0; i < vector.length; i++) {
            vector[i] = (float) random.nextGaussian();
        }
        return vector;
    }
}
