package io.relaymem.engine.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.Limits;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.EngineRestore;
import io.relaymem.engine.EngineSnapshot;
import io.relaymem.engine.EngineStatistics;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.MemoryView;
import io.relaymem.engine.RecallSink;
import io.relaymem.engine.WriteCodec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Measures the CPU time of each operation of one engine on one thread, with uniformly chosen namespaces. It is a program, not a test.
 * Arguments: namespace count, memories per namespace, a {@link VectorGeometry}, and optionally {@code search-only}.
 */
final class EngineBenchmark implements RecallSink {
    private static final int DIMENSION = 64;
    private static final int TAG_COUNT = 20;
    private static final int BATCH_SIZE = 200;
    private static final long PHASE_NANOS = Duration.ofMillis(1500).toNanos();

    private final MemoryEngine engine = new MemoryEngine(EngineOptions.of(DIMENSION, Long.MAX_VALUE));
    private final SplittableRandom random = new SplittableRandom();
    private final byte[] output = new byte[Limits.MAX_TEXT_BYTES];
    private final int namespaceCount;
    private final int memoryCount;
    private final VectorGeometry geometry;

    private EngineBenchmark(int namespaceCount, int memoryCount, VectorGeometry geometry) {
        this.namespaceCount = namespaceCount;
        this.memoryCount = memoryCount;
        this.geometry = geometry;
    }

    static void main(String[] args) throws IOException {
        EngineBenchmark benchmark = new EngineBenchmark(
                Integer.parseInt(args[0]), Integer.parseInt(args[1]), VectorGeometry.valueOf(args[2]));
        benchmark.printMemory("empty");
        benchmark.writeAllMemories(200);
        benchmark.printMemory("loaded");
        benchmark.measureSearches();
        if (args.length > 3) {
            return;
        }
        benchmark.measureRecalls();

        benchmark.measureSnapshot();
        benchmark.measureWrites();
        benchmark.replaceHalfByLargeMemories();
        benchmark.printMemory("after churn");
    }

    @Override
    public void onHeader(long index, byte[] cursor, int resultCount) {}

    @Override
    public void onMemory(MemoryView memory) {
        memory.getId().copyTo(output, 0);
        memory.getText().copyTo(output, 0);
        for (int i = 0; i < memory.getTagCount(); i++) {
            memory.getTag(i).copyTo(output, 0);
        }
    }

    private void writeAllMemories(int meanTextBytes) {
        int batchSize = 8;
        for (int first = 0; first < memoryCount; first += batchSize) {
            for (int namespace = 0; namespace < namespaceCount; namespace++) {
                applyCommand(encodeWrite(
                        createName("user-", namespace),
                        IntStream.range(first, Math.min(memoryCount, first + batchSize))
                                .mapToObj(id -> nextRemember(id, meanTextBytes))
                                .toList()));
            }
        }
    }

    /** Leaves many small gaps, and then needs the same space in blocks that fit none of them. */
    private void replaceHalfByLargeMemories() {
        long logicalBytes = engine.getStatistics().logicalBytes();
        for (int namespace = 0; namespace < namespaceCount; namespace++) {
            for (int id = 0; id < memoryCount; id += 2) {
                applyCommand(encodeWrite(
                        createName("user-", namespace),
                        List.of(new Operation.Forget(createName("memory-", id), Operation.ANY_VERSION))));
            }
        }
        for (int id = memoryCount; engine.getStatistics().logicalBytes() < logicalBytes; id++) {
            applyCommand(encodeWrite(nextNamespace(), List.of(nextRemember(id, 10_000))));
        }
    }

    private void measureRecalls() {
        long minIndex = RecallRequest.LINEARIZABLE;
        measureRecall(
                "get",
                () -> new RecallRequest.Get(
                        nextNamespace(), createName("memory-", random.nextInt(memoryCount)), minIndex, false));
        measureRecall(
                "list", () -> new RecallRequest.ListByTags(nextNamespace(), nextTags(1), 10, null, minIndex, false));
        measureRecall(
                "list, absent tag",
                () -> new RecallRequest.ListByTags(
                        nextNamespace(), List.of(createName("absent", random.nextInt())), 10, null, minIndex, false));
    }

    private void measureSearches() {
        measureRecall("search", () -> nextSearch(0));
        measureRecall("search, one tag", () -> nextSearch(1));
    }

    private void measureRecall(String name, Supplier<RecallRequest> requests) {
        measureOperation(name, requests, request -> engine.recall(request, this));
    }

    private void measureWrites() {
        measureOperation(
                "replace",
                () -> encodeWrite(nextNamespace(), List.of(nextRemember(random.nextInt(memoryCount), 200))),
                this::applyCommand);
        measureOperation(
                "create and close", () -> EngineOptions.of(DIMENSION, 1), options -> new MemoryEngine(options).close());
    }

    /** Prints the median over the later half of the batches, which excludes JIT compilation and most interference. */
    private <T> void measureOperation(String name, Supplier<T> inputs, Consumer<T> operation) {
        List<Long> batchNanos = new ArrayList<>();
        for (long deadline = getCpuNanos() + PHASE_NANOS; getCpuNanos() < deadline || batchNanos.size() < 4; ) {
            List<T> batch =
                    IntStream.range(0, BATCH_SIZE).mapToObj(_ -> inputs.get()).toList();
            batchNanos.add(measureNanos(() -> batch.forEach(operation)));
        }
        List<Long> sorted =
                batchNanos.stream().skip(batchNanos.size() / 2).sorted().toList();
        System.out.printf("%s: %.2f us%n", name, sorted.get(sorted.size() / 2) / 1e3 / BATCH_SIZE);
    }

    private void measureSnapshot() {
        EngineSnapshot snapshot = engine.beginSnapshot();
        Map<Long, List<ByteBuffer>> parts = new LinkedHashMap<>();
        long readNanos =
                measureNanos(() -> snapshot.getParts().forEach(part -> parts.put(part.id(), readPart(snapshot))));
        snapshot.commit();
        long restoreNanos = measureNanos(() -> {
            EngineRestore restore = engine.beginRestore(Runnable::run, 1);
            parts.forEach((id, chunks) -> {
                restore.beginPart(id);
                chunks.forEach(restore::write);
            });
            restore.finish();
        });
        System.out.printf("snapshot: %.0f ms%nrestore: %.0f ms%n", readNanos / 1e6, restoreNanos / 1e6);
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long measureNanos(Runnable action) {
        long startNanos = getCpuNanos();
        action.run();
        return getCpuNanos() - startNanos;
    }

    private static List<ByteBuffer> readPart(EngineSnapshot snapshot) {
        List<ByteBuffer> chunks = new ArrayList<>();
        while (true) {
            ByteBuffer chunk = ByteBuffer.allocate(256 << 10);
            if (snapshot.read(chunk) < 0) {
                return chunks;
            }
            chunks.add(chunk.flip());
        }
    }

    private void printMemory(String phase) throws IOException {
        EngineStatistics statistics = engine.getStatistics();
        long residentPages =
                Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", -1)[1]);
        System.out.printf(
                "%s: logical %d, off-heap %d, request ids %d, resident %d MB%n",
                phase,
                statistics.logicalBytes() / 1_000_000,
                statistics.offHeapBytes() / 1_000_000,
                statistics.requestIdBytes() / 1_000_000,
                residentPages * 4096 / 1_000_000);
    }

    private void applyCommand(byte[] command) {
        engine.applyWrite(1, engine.getAppliedIndex() + 1, 0, ByteBuffer.wrap(command), 0, command.length);
    }

    private byte[] encodeWrite(byte[] namespace, List<Operation> operations) {
        return WriteCodec.encode(new WriteRequest(namespace, createName("request", random.nextLong()), operations));
    }

    private Operation nextRemember(int id, int meanTextBytes) {
        return new Operation.Remember(
                createName("memory-", id),
                new byte[random.nextInt(2 * meanTextBytes)],
                nextTags(random.nextInt(1, 4)),
                geometry.nextVector(random, DIMENSION),
                null,
                Operation.NO_TTL,
                Operation.ANY_VERSION);
    }

    private RecallRequest nextSearch(int tagCount) {
        return new RecallRequest.Search(
                nextNamespace(),
                geometry.nextVector(random, DIMENSION),
                10,
                nextTags(tagCount),
                Double.NEGATIVE_INFINITY,
                RecallRequest.LINEARIZABLE,
                false);
    }

    private byte[] nextNamespace() {
        return createName("user-", random.nextInt(namespaceCount));
    }

    private List<byte[]> nextTags(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> createName("tag-", random.nextInt(TAG_COUNT)))
                .toList();
    }

    private static byte[] createName(String prefix, long number) {
        return (prefix + number).getBytes(UTF_8);
    }
}
