package io.relaymem.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.Limits;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Runs writes and searches on a temporary engine, so that the JIT compiler optimizes them before clients depend on it.
 * Until then, the Vector API allocates an object for each operation, and a search takes milliseconds.
 */
public final class EngineWarmup implements RecallSink {
    private static final int MEMORY_COUNT = 200;
    private static final int TAG_COUNT = 20;

    /** The number of iterations times the dimension. At 64 dimensions, the scan's loops pass C2's thresholds. */
    private static final int WORK_BUDGET = 6_000 * Limits.DEFAULT_DIMENSION;

    private final SplittableRandom random = new SplittableRandom(0);
    private final byte[] namespace = createName(0);
    private final int dimension;

    private EngineWarmup(int dimension) {
        this.dimension = dimension;
    }

    /** Takes on the order of a second of CPU time, so it belongs on a background thread. */
    public static void run(int dimension) {
        EngineWarmup warmup = new EngineWarmup(dimension);
        try (MemoryEngine engine = new MemoryEngine(EngineOptions.of(dimension, Long.MAX_VALUE))) {
            for (int index = 1; index <= WORK_BUDGET / Math.max(dimension, Limits.DEFAULT_DIMENSION); index++) {
                byte[] command = WriteCodec.encode(warmup.createWrite(index));
                ByteBuffer buffer = ByteBuffer.wrap(command);
                engine.prefetchWrite(buffer, 0, command.length);
                engine.applyWrite(1, index, 0, buffer, 0, command.length);
                engine.recall(warmup.createSearch(), warmup);
            }
        }
    }

    @Override
    public void onHeader(long index, byte @Nullable [] cursor, int memoryCount) {}

    @Override
    public void onMemory(MemoryView memory) {}

    private WriteRequest createWrite(int index) {
        byte[] id = createName(random.nextInt(MEMORY_COUNT));
        Operation operation = random.nextInt(4) == 0
                ? new Operation.Forget(id, Operation.ANY_VERSION)
                : new Operation.Remember(
                        id, id, createTags(), createVector(), null, Operation.NO_TTL, Operation.ANY_VERSION);
        return new WriteRequest(namespace, createName(index), List.of(operation));
    }

    private RecallRequest createSearch() {
        return new RecallRequest.Search(
                namespace,
                createVector(),
                Limits.DEFAULT_RESULT_COUNT,
                createTags(),
                Double.NEGATIVE_INFINITY,
                RecallRequest.LINEARIZABLE,
                false);
    }

    private List<byte[]> createTags() {
        return random.nextBoolean() ? List.of() : List.of(createName(random.nextInt(TAG_COUNT)));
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
