package io.relaymem.engine.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.api.vector.VectorType;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.MemoryView;
import io.relaymem.engine.RecallSink;
import io.relaymem.engine.WriteCodec;
import io.relaymem.engine.query.SharedWork;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Times one engine's recalls in namespaces that are chosen uniformly, so that the caches are cold. It is a program, not
 * a test. Its arguments are the numbers of namespaces and of memories in each, the dimension, a {@link VectorGeometry},
 * and the recalls to time: {@code search}, {@code keywords}, {@code hybrid}, {@code list} or {@code count}, each optionally followed by a colon and {@code
 * tag} or a filter. A memory has one of 20 tags, and the metadata {@code {"group":0 to 999,"serial":N,"status":"open"}}.
 */
final class SearchBenchmark implements RecallSink {
    private static final long PHASE_NANOS = Long.getLong("phaseMillis", 1_500) * 1_000_000;
    private static final long WARM_UP_NANOS = 3_000_000_000L;
    private static final VectorType VECTOR_TYPE = VectorType.parseLabel(System.getProperty("vectorType", "float32"));
    private static final int TAG_COUNT = 20;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private final SplittableRandom random = new SplittableRandom(1);
    private final Semaphore idleHelpers = new Semaphore(Integer.getInteger("helpers", 0));
    private final ForkJoinPool helpers = new ForkJoinPool(Math.max(1, idleHelpers.availablePermits()));
    private final MemoryEngine engine;
    private final int namespaceCount;
    private final Supplier<float[]> vectors;

    private SearchBenchmark(int namespaceCount, int dimension, String geometry) throws IOException {
        this.namespaceCount = namespaceCount;
        engine = new MemoryEngine(EngineOptions.of(dimension, Long.MAX_VALUE));
        vectors = VectorGeometry.createSupplier(geometry, dimension, random);
    }

    static void main(String[] arguments) throws IOException {
        SearchBenchmark benchmark =
                new SearchBenchmark(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[2]), arguments[3]);
        int memoryCount = Integer.parseInt(arguments[1]);
        printTimes("write", benchmark.loadMemories(memoryCount));
        for (String recall : List.of(arguments).subList(4, arguments.length)) {
            long[] warmUpNanos = benchmark.runPhase(recall, WARM_UP_NANOS);
            long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
            long[] nanos = benchmark.runPhase(recall, PHASE_NANOS);
            allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - allocatedBytes;
            printTimes(
                    "%s (first %d us, %d bytes of heap)"
                            .formatted(recall, warmUpNanos[0] / 1_000, allocatedBytes / nanos.length),
                    nanos);
        }
        long offHeapBytes = benchmark.engine.getStatistics().offHeapBytes();
        printTimes(
                "replacement (%d bytes off the heap)".formatted(offHeapBytes), benchmark.loadMemories(memoryCount / 2));
    }

    @Override
    public void onHeader(long index, byte @Nullable [] cursor, int memoryCount) {}

    @Override
    public void onMemory(MemoryView memory) {}

    @Override
    public void onCount(long index, long count) {}

    @Override
    public void offerWork(SharedWork work) {
        while (idleHelpers.tryAcquire()) {
            helpers.execute(() -> {
                work.runSteps(() -> false);
                idleHelpers.release();
            });
        }
    }

    private static void printTimes(String name, long[] nanos) {
        long[] sorted = LongStream.of(nanos).sorted().toArray();
        System.out.printf(
                "%s: median %.1f us, p90 %.1f us%n",
                name, sorted[sorted.length / 2] / 1e3, sorted[sorted.length * 9 / 10] / 1e3);
    }

    /** Returns the time of each write. The namespaces grow together, so that their memory is interleaved. */
    private long[] loadMemories(int memoryCount) {
        long[] nanos = new long[memoryCount * namespaceCount];
        for (int i = 0; i < nanos.length; i++) {
            long index = engine.getAppliedIndex() + 1;
            byte[] id = toBytes("m" + i);
            String metadata = "{\"group\":%d,\"serial\":%d,\"status\":\"open\"}".formatted(random.nextInt(1000), i);
            Operation remember = new Operation.Remember(
                    id,
                    drawWords(1, 220),
                    drawTag(),
                    vectors.get(),
                    toBytes(metadata),
                    Operation.NO_TTL,
                    Operation.ANY_VERSION);
            byte[] command = WriteCodec.encode(
                    new WriteRequest(toBytes("n" + i % namespaceCount), toBytes("r" + index), List.of(remember)),
                    VECTOR_TYPE);
            long startNanos = System.nanoTime();
            engine.applyWrite(1, index, 0, ByteBuffer.wrap(command), 0, command.length);
            nanos[i] = System.nanoTime() - startNanos;
        }
        return nanos;
    }

    private long[] runPhase(String recall, long durationNanos) {
        LongStream.Builder nanos = LongStream.builder();
        for (long deadline = System.nanoTime() + durationNanos; System.nanoTime() < deadline; ) {
            RecallRequest request = createRequest(recall.split(":", 2));
            long startNanos = System.nanoTime();
            engine.recall(request, this);
            nanos.add(System.nanoTime() - startNanos);
            while (engine.hasGarbage()) {
                engine.freeGarbage();
            }
        }
        return nanos.build().toArray();
    }

    /** In a filter, {@code #} stands for a random number from 0 to 999. */
    private RecallRequest createRequest(String[] kindAndCondition) {
        byte[] namespace = toBytes("n" + random.nextInt(namespaceCount));
        String condition = kindAndCondition.length == 1 ? "" : kindAndCondition[1];
        List<byte[]> tags = condition.equals("tag") ? drawTag() : List.of();
        Filter filter = condition.startsWith("{")
                ? JsonRequestParser.parseFilter(toBytes(condition.replace("#", "" + random.nextInt(1000))))
                : null;
        long minIndex = RecallRequest.LINEARIZABLE;
        return switch (kindAndCondition[0]) {
            case "list" -> new RecallRequest.ListByTags(namespace, tags, filter, 10, null, minIndex, false);
            case "count" -> new RecallRequest.Count(namespace, tags, filter, minIndex);
            case "keywords", "hybrid" ->
                new RecallRequest.Search(
                        namespace,
                        drawWords(30, 20),
                        kindAndCondition[0].equals("hybrid") ? vectors.get() : new float[0],
                        10,
                        tags,
                        filter,
                        Double.NEGATIVE_INFINITY,
                        minIndex,
                        false);
            default ->
                new RecallRequest.Search(
                        namespace, vectors.get(), 10, tags, filter, Double.NEGATIVE_INFINITY, minIndex, false);
        };
    }

    /** Returns {@code length} bytes of words from {@code minRank} on, out of 20,000 with a Zipf distribution. */
    private byte[] drawWords(int minRank, int length) {
        StringBuilder text = new StringBuilder();
        while (text.length() < length) {
            int rank = (int) (minRank * Math.pow(20_000.0 / minRank, random.nextDouble()));
            for (int number = 301 * rank; number > 0; number /= 18) {
                text.append((char) ('a' + number % 18));
            }
            text.append(' ');
        }
        return toBytes(text.substring(0, length));
    }

    private List<byte[]> drawTag() {
        return List.of(toBytes("t" + random.nextInt(TAG_COUNT)));
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(UTF_8);
    }
}
