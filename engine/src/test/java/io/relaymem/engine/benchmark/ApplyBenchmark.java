package io.relaymem.engine.benchmark;

import io.relaymem.api.WriteRequest;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.WriteCodec;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Measures the CPU time and the heap allocation of applying a {@link WriteWorkload}, including expiry and freeing. One
 * thread applies each batch to five engines, so that they compete for the CPU caches as five nodes do. The printed digest
 * is equal for all builds. It is a program, not a test.
 */
final class ApplyBenchmark {
    private static final int ENGINE_COUNT = Integer.getInteger("engines", 5);
    private static final int BATCH_SIZE = Integer.getInteger("batch", 60);
    private static final int ROUND_COUNT = Integer.getInteger("rounds", 24);
    private static final int WRITES_PER_SECOND = Integer.getInteger("rate", 150_000);
    private static final long MAX_MEMORY_BYTES = Long.getLong("maxMemory", 1L << 40);
    private static final int WRITES_PER_ROUND = 15_360;
    private static final long START_MS = 1_800_000_000_000L;

    /** A leader proposes the expiry of the due slots once the previous such entry is applied. */
    private static final long EXPIRY_INTERVAL_MS = 2;

    private static final com.sun.management.ThreadMXBean THREADS =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final MemoryEngine[] engines = new MemoryEngine[ENGINE_COUNT];
    private final ByteBuffer log = ByteBuffer.allocateDirect(128 << 20);
    private final int[] offsets = new int[WRITES_PER_ROUND + 1];
    private long writeCount;
    private long nextExpiryMs;

    static void main() {
        new ApplyBenchmark().runRounds();
    }

    private void runRounds() {
        Arrays.setAll(engines, _ -> new MemoryEngine(EngineOptions.of(WriteWorkload.DIMENSION, MAX_MEMORY_BYTES)));
        WriteWorkload workload = new WriteWorkload();
        int memoryCount = WriteWorkload.NAMESPACE_COUNT * WriteWorkload.MEMORY_COUNT;
        for (int firstKey = 0; firstKey < memoryCount; firstKey += WRITES_PER_ROUND) {
            int key = firstKey;
            encodeRound(i -> workload.createInitialWrite((key + i) % memoryCount, getNowMs()));
            applyRound();
        }
        double[] roundNanos = new double[ROUND_COUNT];
        long heapBytes = 0;
        for (int round = -ROUND_COUNT / 2; round < ROUND_COUNT; round++) {
            encodeRound(_ -> workload.createNextWrite(getNowMs()));
            long startBytes = THREADS.getCurrentThreadAllocatedBytes();
            long startNanos = THREADS.getCurrentThreadCpuTime();
            applyRound();
            roundNanos[Math.max(0, round)] = (double) (THREADS.getCurrentThreadCpuTime() - startNanos);
            heapBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        }
        Arrays.sort(roundNanos);
        int applyCount = WRITES_PER_ROUND * ENGINE_COUNT;
        System.out.printf(
                "per write: mean %.0f ns, median round %.0f ns, %d heap bytes; native %d MB; digest %x%n",
                Arrays.stream(roundNanos).average().orElseThrow() / applyCount,
                roundNanos[ROUND_COUNT / 2] / applyCount,
                heapBytes / applyCount,
                engines[0].getStatistics().offHeapBytes() / 1_000_000,
                engines[0].getDigest());
    }

    private long getNowMs() {
        return START_MS + writeCount * 1_000 / WRITES_PER_SECOND;
    }

    private void encodeRound(IntFunction<WriteRequest> writes) {
        log.clear();
        for (int i = 0; i < WRITES_PER_ROUND; i++) {
            offsets[i + 1] = log.put(WriteCodec.encode(writes.apply(i))).position();
        }
    }

    private void applyRound() {
        for (int start = 0; start < WRITES_PER_ROUND; start += BATCH_SIZE) {
            int end = Math.min(WRITES_PER_ROUND, start + BATCH_SIZE);
            long nowMs = getNowMs();
            int[] dueSlots = nowMs < nextExpiryMs ? new int[0] : engines[0].findDueSlots(nowMs);
            nextExpiryMs = dueSlots.length > 0 ? nowMs + EXPIRY_INTERVAL_MS : nextExpiryMs;
            for (MemoryEngine engine : engines) {
                applyBatch(engine, start, end, nowMs, dueSlots);
            }
            writeCount += end - start;
        }
    }

    private void applyBatch(MemoryEngine engine, int start, int end, long nowMs, int[] dueSlots) {
        long index = engine.getAppliedIndex();
        if (dueSlots.length > 0) {
            engine.submitExpiry(++index, nowMs, dueSlots);
        }
        for (int i = start; i < end; i++) {
            engine.submitWrite(1, ++index, nowMs, log, offsets[i], offsets[i + 1] - offsets[i], null);
        }
        engine.applyPendingEntries();
    }
}
