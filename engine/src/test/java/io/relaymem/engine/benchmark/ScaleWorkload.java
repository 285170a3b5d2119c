package io.relaymem.engine.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.EngineSnapshot;
import io.relaymem.engine.EngineStatistics;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.WriteCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Takes an engine with memories of about 520 bytes through growth, churn, a snapshot, expiry and forget-all. */
final class ScaleWorkload implements AutoCloseable {
    private static final int DIMENSION = 64;
    private static final int BATCH_SIZE = 8;
    private static final int SMALL_TEXT_BYTES = 220;
    private static final int LARGE_TEXT_BYTES = 10_000;

    private final MemoryEngine engine =
            new MemoryEngine(EngineOptions.of(DIMENSION, Long.MAX_VALUE).withHashSeed(1));
    private final SplittableRandom random = new SplittableRandom(1);
    private final int namespaceCount;
    private final int memoryCount;
    private final Executor stepObserver;
    private long timestampMs;

    /** {@code stepObserver} runs each call that the writer makes to the engine, on the calling thread. */
    ScaleWorkload(int namespaceCount, int memoryCount, Executor stepObserver) {
        this.namespaceCount = namespaceCount;
        this.memoryCount = memoryCount;
        this.stepObserver = stepObserver;
    }

    EngineStatistics getStatistics() {
        return engine.getStatistics();
    }

    long getReservedBytes() {
        return engine.getReservedBytes();
    }

    void loadMemories() {
        for (int first = 0; first < memoryCount; first += BATCH_SIZE) {
            for (int namespace = 0; namespace < namespaceCount; namespace++) {
                IntStream ids = IntStream.range(first, Math.min(memoryCount, first + BATCH_SIZE));
                applyWrite(
                        namespace,
                        ids.mapToObj(id -> nextRemember(id, SMALL_TEXT_BYTES)).toList());
            }
        }
    }

    void replaceMemories() {
        for (int count = 0; count < namespaceCount * memoryCount / 2; count++) {
            replaceRandomMemory();
        }
    }

    /** Discards the snapshot's bytes, and applies 30,000 writes for each 500 MB of them. */
    void writeSnapshot() {
        EngineSnapshot[] snapshot = new EngineSnapshot[1];
        stepObserver.execute(() -> snapshot[0] = engine.beginSnapshot());
        ByteBuffer chunk = ByteBuffer.allocate(16 << 10);
        for (int part = 0; part < snapshot[0].getParts().size(); part++) {
            while (snapshot[0].read(chunk.clear()) >= 0) {
                replaceRandomMemory();
            }
        }
        snapshot[0].commit();
        replaceRandomMemory();
    }

    void expireMemories() {
        timestampMs = Integer.MAX_VALUE;
        for (int slot : engine.findDueSlots(timestampMs)) {
            stepObserver.execute(() -> {
                engine.submitExpiry(engine.getAppliedIndex() + 1, timestampMs, new int[] {slot});
                engine.applyPendingEntries();
            });
        }
        while (engine.hasGarbage()) {
            stepObserver.execute(engine::freeGarbage);
        }
    }

    /** Leaves many small gaps, and then needs the same space in blocks that fit none of them. */
    void replaceHalfByLargeMemories() {
        long logicalBytes = getStatistics().logicalBytes();
        for (int first = 0; first < memoryCount; first += 2 * BATCH_SIZE) {
            List<Operation> forgets = IntStream.range(first, Math.min(memoryCount, first + 2 * BATCH_SIZE))
                    .filter(id -> id % 2 == 0)
                    .<Operation>mapToObj(id -> new Operation.Forget(createName("m", id), Operation.ANY_VERSION))
                    .toList();
            IntStream.range(0, namespaceCount).forEach(namespace -> applyWrite(namespace, forgets));
        }
        for (int id = memoryCount; getStatistics().logicalBytes() < logicalBytes; id++) {
            applyWrite(random.nextInt(namespaceCount), List.of(nextRemember(id, LARGE_TEXT_BYTES)));
        }
    }

    /** Also runs the steps that free the namespaces. */
    void forgetNamespaces() {
        IntStream.range(0, namespaceCount)
                .forEach(namespace -> applyWrite(namespace, List.of(new Operation.ForgetAll())));
        while (engine.hasGarbage()) {
            stepObserver.execute(engine::freeGarbage);
        }
    }

    @Override
    public void close() {
        engine.close();
    }

    private void replaceRandomMemory() {
        applyWrite(
                random.nextInt(namespaceCount), List.of(nextRemember(random.nextInt(memoryCount), SMALL_TEXT_BYTES)));
    }

    private void applyWrite(int namespace, List<Operation> operations) {
        long index = engine.getAppliedIndex() + 1;
        ByteBuffer command = ByteBuffer.wrap(WriteCodec.encode(
                new WriteRequest(createName("user-", namespace), createName("r", index), operations)));
        stepObserver.execute(() -> {
            engine.applyWrite(1, index, timestampMs, command, 0, command.limit());
        });
    }

    private Operation nextRemember(int id, int meanTextBytes) {
        float[] vector = new float[DIMENSION];
        for (int i = 0; i < DIMENSION; i++) {
            vector[i] = random.nextInt();
        }
        return new Operation.Remember(
                createName("m", id),
                new byte[random.nextInt(meanTextBytes / 5, meanTextBytes * 9 / 5)],
                List.of(createName("t", random.nextInt(20)), createName("t", random.nextInt(20))),
                vector,
                null,
                random.nextInt(100) == 0 ? random.nextInt(1, 1_000) : Operation.NO_TTL,
                Operation.ANY_VERSION);
    }

    private static byte[] createName(String prefix, long number) {
        return (prefix + number).getBytes(UTF_8);
    }
}
