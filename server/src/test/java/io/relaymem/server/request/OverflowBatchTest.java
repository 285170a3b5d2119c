package io.relaymem.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each recall of a batch is answered or requeued exactly once. */
final class OverflowBatchTest {
    private static final List<Integer> RECALLS = IntStream.range(0, 24).boxed().toList();

    private final List<Integer> answered = new ArrayList<>();
    private final List<Integer> requeued = new ArrayList<>();

    @Test
    void stalledThreadKeepsOnlyTheRecallThatItExecutes() {
        OverflowBatch<Integer> batch = new OverflowBatch<>(RECALLS);

        batch.executeRecalls(recall -> {
            batch.reclaimRecalls(requeued::add);
            return Unpooled.copyInt(recall);
        });
        assertThat(requeued).isEqualTo(RECALLS.subList(1, RECALLS.size()));
        finishBatch(batch);

        assertThat(answered).containsExactly(0);
        assertThat(requeued).hasSize(RECALLS.size() - 1);
    }

    @Test
    void concurrentReclaimLosesAndRepeatsNothing() throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            for (int round = 0; round < 2_000; round++) {
                answered.clear();
                requeued.clear();
                OverflowBatch<Integer> batch = new OverflowBatch<>(RECALLS);
                AtomicInteger executedCount = new AtomicInteger();
                Future<?> execution = executor.submit(() -> batch.executeRecalls(
                        recall -> executedCount.incrementAndGet() % 5 == 0 ? null : Unpooled.copyInt(recall)));
                while (executedCount.get() < round % RECALLS.size() && !execution.isDone()) {
                    Thread.onSpinWait();
                }
                batch.reclaimRecalls(requeued::add);
                batch.reclaimRecalls(requeued::add);
                execution.get();
                finishBatch(batch);

                assertThat(answered).hasSize(executedCount.get() - executedCount.get() / 5);
                answered.addAll(requeued);
                assertThat(answered).containsExactlyInAnyOrderElementsOf(RECALLS);
            }
        }
    }

    private void finishBatch(OverflowBatch<Integer> batch) {
        batch.finishRecalls(
                (recall, reply) -> {
                    assertThat(reply.readInt()).isEqualTo(recall);
                    answered.add(recall);
                },
                requeued::add);
    }
}
