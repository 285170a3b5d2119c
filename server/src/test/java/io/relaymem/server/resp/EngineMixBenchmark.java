package io.relaymem.server.resp;

import io.relaymem.api.HashSlots;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.WriteCodec;
import io.relaymem.server.reply.ReplyBuffer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Times the engine and the RESP encoder on the default mix. One thread serves five engines in turn, so that they compete
 * for the CPU caches as five nodes do. It is a program, not a test; system properties change the {@link MixRequests}.
 */
final class EngineMixBenchmark {
    private static final int NODE_COUNT = 5;
    private static final int WRITES_PER_ROUND = Integer.getInteger("batch", 15);
    private static final int RECALLS_PER_ROUND = WRITES_PER_ROUND * 250 / 30;
    private static final Duration PHASE_DURATION = Duration.ofSeconds(Integer.getInteger("seconds", 4));

    /** A longer sample is discarded, because the thread was probably descheduled. */
    private static final long MAX_SAMPLE_NANOS = Long.getLong("maxSampleMicros", 300) * 1_000;

    private final MixRequests requests = new MixRequests();
    private final MemoryEngine[] engines = new MemoryEngine[NODE_COUNT];
    private final ByteBuffer log = ByteBuffer.allocateDirect(4 << 20);
    private final ReplyBuffer reply = new ReplyBuffer();
    private final Map<String, LongSummaryStatistics> samples = new TreeMap<>();

    /** Stands for the sockets, log and heap of a node, which evict the engine's data between its calls. */
    private final byte[] otherData = new byte[64 << 20];

    private int otherDataOffset;

    static void main() {
        EngineMixBenchmark benchmark = new EngineMixBenchmark();
        benchmark.loadEngines();
        benchmark.runPhase();
        benchmark.measurePhase();
    }

    private void measurePhase() {
        samples.clear();
        runPhase();
        samples.forEach((name, nanos) -> System.out.printf("%s %.2f us  ", name, nanos.getAverage() / 1e3));
        System.out.println();
    }

    private void loadEngines() {
        Arrays.setAll(engines, _ -> new MemoryEngine(EngineOptions.of(MixRequests.DIMENSION, Long.MAX_VALUE)));
        requests.generateInitialWrites(write -> {
            int[] offsets = encodeWrites(List.of(write));
            for (MemoryEngine engine : engines) {
                applyWrites(engine, offsets);
            }
        });
    }

    private void runPhase() {
        for (long deadline = System.nanoTime() + PHASE_DURATION.toNanos(); System.nanoTime() < deadline; ) {
            runRound();
        }
    }

    private void runRound() {
        int[] offsets = encodeWrites(IntStream.range(0, WRITES_PER_ROUND)
                .mapToObj(_ -> requests.nextWrite())
                .toList());
        Map<Integer, List<RecallRequest>> recallsByNode = new TreeMap<>();
        for (int i = 0; i < RECALLS_PER_ROUND; i++) {
            int namespace = requests.nextNamespace();
            recallsByNode
                    .computeIfAbsent(namespace % NODE_COUNT, _ -> new ArrayList<>())
                    .add(requests.nextRecall(namespace));
        }
        for (int node = 0; node < NODE_COUNT; node++) {
            overwriteOtherData();
            long startNanos = System.nanoTime();
            applyWrites(engines[node], offsets);
            recordSample("Write", System.nanoTime() - startNanos, WRITES_PER_ROUND);
            for (RecallRequest recall : recallsByNode.getOrDefault(node, List.of())) {
                executeRecall(engines[node], recall);
            }
        }
    }

    /** Returns the commands' offsets in the log, and the end of the last. */
    private int[] encodeWrites(List<WriteRequest> writes) {
        int[] offsets = new int[writes.size() + 1];
        log.clear();
        for (int i = 0; i < writes.size(); i++) {
            long startNanos = System.nanoTime();
            offsets[i + 1] = log.put(WriteCodec.encode(writes.get(i))).position();
            recordSample("Encode", System.nanoTime() - startNanos, 1);
        }
        return offsets;
    }

    private void applyWrites(MemoryEngine engine, int[] offsets) {
        for (int i = 0; i < offsets.length - 1; i++) {
            engine.submitWrite(
                    1, engine.getAppliedIndex() + 1 + i, 0, log, offsets[i], offsets[i + 1] - offsets[i], null);
        }
        engine.applyPendingEntries();
    }

    private void executeRecall(MemoryEngine engine, RecallRequest recall) {
        long startNanos = System.nanoTime();
        RespRecallEncoder encoder = new RespRecallEncoder(new RespWriter(reply, false), false);
        boolean isExpensive = !engine.tryRecallInline(recall, HashSlots.computeSlot(recall.namespace()), encoder);
        if (isExpensive) {
            engine.recall(recall, encoder);
        }
        long elapsedNanos = System.nanoTime() - startNanos;
        recordSample(isExpensive ? "Expensive" : recall.getClass().getSimpleName(), elapsedNanos, 1);
        reply.clear();
    }

    private void overwriteOtherData() {
        int length = 128 << 10;
        otherDataOffset = (otherDataOffset + length) % otherData.length;
        for (int offset = 0; offset < length; offset += 64) {
            otherData[otherDataOffset + offset]++;
        }
    }

    private void recordSample(String name, long elapsedNanos, int operationCount) {
        if (elapsedNanos < MAX_SAMPLE_NANOS) {
            samples.computeIfAbsent(name, _ -> new LongSummaryStatistics()).accept(elapsedNanos / operationCount);
        }
    }
}
