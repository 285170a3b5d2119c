package io.relaymem.bench.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.math.Stats;
import io.relaymem.api.Operation;
import io.relaymem.bench.workload.Workloads;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DatasetTest {
    private static Dataset createDataset(String workloadName) {
        return Dataset.create(Workloads.loadWorkload(workloadName, Map.of(), null), 1, "test-");
    }

    @Test
    void embeddingsHasLognormalSizesWithTheSameMeanForMemoriesAndForTraffic() {
        KeySpace keys = createDataset("embeddings").keys();
        double[] logarithms = IntStream.range(0, 300)
                .mapToDouble(namespace -> Math.log(keys.getKeyCount(namespace) / 2.0))
                .toArray();
        double sizeByTraffic = IntStream.range(0, 300)
                .mapToDouble(namespace -> keys.getTrafficWeights()[namespace] * keys.getKeyCount(namespace) / 2)
                .sum();

        assertThat(keys.getTotalKeyCount() / 2).isCloseTo(300_000, within(150));
        assertThat(Stats.of(logarithms).populationStandardDeviation()).isCloseTo(1.2, within(0.1));
        assertThat(sizeByTraffic).isBetween(1_000.0, 1_300.0);
    }

    @Test
    void aThirdOfTheSearchesOfEmbeddingsHaveATag() {
        Contents contents = createDataset("embeddings").contents();

        assertThat(new SplittableRandom(1)
                        .longs(30_000)
                        .map(contents::computeSearchTagMask)
                        .filter(mask -> mask != 0)
                        .count())
                .isCloseTo(10_000, within(300L));
    }

    @Test
    void halfOfTheWritesOfExpiringHaveATtl() {
        Contents contents = createDataset("expiring").contents();
        // Of 100,000 writes, 60,000 store a memory.
        LongSummaryStatistics ttls = IntStream.range(0, 60_000)
                .mapToLong(key -> contents.computeTtlMs(key, 2))
                .filter(ttlMs -> ttlMs != Operation.NO_TTL)
                .summaryStatistics();

        assertThat(ttls.getCount()).isCloseTo(50_000, within(500L));
        assertThat(ttls.getMin()).isBetween(1_000L, 1_100L);
        assertThat(ttls.getMax()).isBetween(59_900L, 60_000L);
    }
}
