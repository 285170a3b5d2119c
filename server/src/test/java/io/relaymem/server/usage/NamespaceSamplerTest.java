package io.relaymem.server.usage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class NamespaceSamplerTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final NamespaceSampler sampler = new NamespaceSampler();

    @Test
    void countsALowRateExactlyAlsoAfterABurst() {
        for (int i = 0; i < 1_000_000; i++) {
            recordRequest("burst", 0);
        }
        for (int i = 0; i < 2_000; i++) {
            recordRequest(i % 4 == 0 ? "a" : "b", SECOND_NANOS + i * SECOND_NANOS / 200);
        }

        assertThat(readCounts(11 * SECOND_NANOS)).containsEntry("a", 500L).containsEntry("b", 1_500L);
    }

    @Test
    void slotCountsCoverOnlyTheRequestedAge() {
        for (int i = 0; i < 4_000; i++) {
            recordRequest("n", i * SECOND_NANOS / 100);
        }
        AtomicLong sum = new AtomicLong();

        sampler.visitSlots(40 * SECOND_NANOS, 13 * SECOND_NANOS, (_, count) -> sum.addAndGet(count));

        assertThat(sum).hasValue(1_300);
    }

    @Test
    void estimatesBusyNamespacesOfPeriodicTrafficAmongMillionsInBoundedMemory() {
        int requestCount = 4_000_000;
        for (int i = 0; i < requestCount; i++) {
            recordRequest(i % 8 == 0 ? "eighth" : i % 128 == 1 ? "rare" : "u" + i, i * SECOND_NANOS / 200_000);
        }

        Map<String, Long> counts = readCounts(20 * SECOND_NANOS);
        AtomicLong slotSum = new AtomicLong();
        sampler.visitSlots(20 * SECOND_NANOS, Long.MAX_VALUE, (_, count) -> slotSum.addAndGet(count));
        assertThat(counts.get("eighth")).isCloseTo(requestCount / 8, withinPercentage(10));
        assertThat(counts.get("rare")).isCloseTo(requestCount / 128, withinPercentage(30));
        assertThat(counts).hasSizeLessThan(2 * NamespaceSampler.MAX_NAMES_PER_PERIOD);
        assertThat(slotSum.get()).isCloseTo(requestCount, withinPercentage(5));
    }

    @Test
    void forgetsRequestsAfterAMinute() {
        recordRequest("old", 0);
        recordRequest("new", 30 * SECOND_NANOS);

        assertThat(readCounts(59 * SECOND_NANOS)).containsOnlyKeys("old", "new");
        assertThat(readCounts(70 * SECOND_NANOS)).containsOnlyKeys("new");
    }

    private void recordRequest(String namespace, long nowNanos) {
        sampler.recordRequest(namespace.getBytes(UTF_8), nowNanos);
    }

    private Map<String, Long> readCounts(long nowNanos) {
        Map<String, Long> counts = new HashMap<>();
        sampler.visitNamespaces(
                nowNanos,
                (name, count) -> counts.merge(UTF_8.decode(name.duplicate()).toString(), count, Long::sum));
        return counts;
    }
}
