package io.relaymem.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.Limits;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.vector.VectorType;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Searches a temporary engine until the JIT compiler has optimized the few methods that use the Vector API. Until then,
 * that API allocates an object for each operation, and a search takes milliseconds.
 */
public final class EngineWarmup implements RecallSink {
    private static final int MEMORY_COUNT = 512;

    /** With a node's lowered thresholds, this many searches queue the methods for C2. Later ones only poll. */
    private static final int TRIGGERING_SEARCH_COUNT = 40;

    /** A search takes several times longer without C2, and several times less with it. */
    private static final long COMPILED_SEARCH_NANOS = 100_000;

    private static final int SNAPSHOT_BLOCK_BYTES = 64 << 10;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration TIMEOUT = Duration.ofMillis(1_500);

    private final SplittableRandom random = new SplittableRandom(0);
    private final byte[] namespace = createName(0);
    private final int dimension;

    private final VectorType vectorType;

    private EngineWarmup(int dimension, VectorType vectorType) {
        this.vectorType = vectorType;
        this.dimension = dimension;
    }

    /** Takes about a second of CPU time in a fresh JVM, and gives up waiting for the compiler after 1.5 s. */
    public static void run(int dimension, VectorType vectorType) {
        // Every dimension runs the same methods.
        EngineWarmup warmup = new EngineWarmup(Math.min(dimension, Limits.DEFAULT_DIMENSION / 4), vectorType);
        try (MemoryEngine engine = new MemoryEngine(EngineOptions.of(warmup.dimension, Long.MAX_VALUE))) {
            for (int index = 1; index <= MEMORY_COUNT; index++) {
                warmup.applyWrite(engine, index);
            }
            // The first base and the first delta link classes for 19 and 13 ms, while all partitions wait.
            encodeSnapshot(engine);
            warmup.applyWrite(engine, MEMORY_COUNT + 1);
            encodeSnapshot(engine);
            for (int count = 0; count < TRIGGERING_SEARCH_COUNT; count++) {
                var _ = warmup.measureSearchNanos(engine);
            }
            long deadline = System.nanoTime() + TIMEOUT.toNanos();
            for (long searchNanos;
                    (searchNanos = warmup.measureRepeatedSearchNanos(engine)) >= COMPILED_SEARCH_NANOS
                            && System.nanoTime() - deadline < 0; ) {
                // A slow search takes the compiler's CPU time.
                LockSupport.parkNanos(
                        Math.clamp(20 * searchNanos, POLL_INTERVAL.toNanos(), MAX_POLL_INTERVAL.toNanos()));
            }
        }
    }

    @Override
    public void onHeader(long index, byte @Nullable [] cursor, int memoryCount) {}

    @Override
    public void onMemory(MemoryView memory) {}

    private void applyWrite(MemoryEngine engine, int index) {
        byte[] id = createName(index);
        Operation operation = new Operation.Remember(
                id, id, List.of(id), createVector(), null, Operation.NO_TTL, Operation.ANY_VERSION);
        ByteBuffer command =
                ByteBuffer.wrap(WriteCodec.encode(new WriteRequest(namespace, id, List.of(operation)), vectorType));

        engine.applyWrite(1, index, 0, command, 0, command.limit());
    }

    private static void encodeSnapshot(MemoryEngine engine) {
        EngineSnapshot snapshot = engine.beginSnapshot();
        ByteBuffer block = ByteBuffer.allocate(SNAPSHOT_BLOCK_BYTES);
        for (SnapshotPart part : snapshot.getParts()) {
            while (!part.retained() && snapshot.read(block) >= 0) {
                block.clear();
            }
        }
        snapshot.commit();
    }

    /** The first search after a pause has cold caches. */
    private long measureRepeatedSearchNanos(MemoryEngine engine) {
        var _ = measureSearchNanos(engine);
        return measureSearchNanos(engine);
    }

    private long measureSearchNanos(MemoryEngine engine) {
        RecallRequest search = new RecallRequest.Search(
                namespace,
                createVector(),
                Limits.DEFAULT_RESULT_COUNT,
                List.of(),
                Double.NEGATIVE_INFINITY,
                RecallRequest.LINEARIZABLE,
                false);
        long startNanos = System.nanoTime();
        engine.recall(search, this);
        return System.nanoTime() - startNanos;
    }

    private float[] createVector() {
        float[] vector = new float[dimension];
        for (int i = 0; i < dimension; i++) {
            vector[i] = (float) random.nextGaussian();
        }
        return vector;
    }

    private static byte[] createName(int number) {
        return Integer.toString(number).getBytes(UTF_8);
    }
}
