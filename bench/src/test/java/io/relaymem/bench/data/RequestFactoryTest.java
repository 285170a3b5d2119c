package io.relaymem.bench.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.relaymem.bench.workload.Workloads;
import java.util.EnumMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Checks that the drawn requests follow the workload. */
class RequestFactoryTest {
    @Test
    void steadyHasTheSpecifiedMixAndSkew() {
        Dataset dataset = Dataset.create(Workloads.loadWorkload("steady", Map.of(), null), 1, "test-");
        for (int key = 0; key < dataset.keys().getTotalKeyCount(); key += 2) {
            dataset.states().tryBeginWrite(key, 0, true);
            dataset.states().commitWrite(dataset.keys().findNamespace(key), key, 1);
        }
        RequestFactory factory = new RequestFactory(dataset, new SplittableRandom(1));
        Map<RequestKind, Integer> counts = new EnumMap<>(RequestKind.class);
        int firstNamespaceCount = 0;

        for (int i = 0; i < 280_000; i++) {
            GeneratedRequest request = factory.drawRequest(factory.drawIsWrite());
            counts.merge(request.kind(), 1, Integer::sum);
            firstNamespaceCount += request.namespace() == 0 ? 1 : 0;
            if (request.kind().isWrite()) {
                dataset.states().commitWrite(request.namespace(), request.getKey(), 1);
            }
        }

        Map.of(
                        RequestKind.INSERT,
                        12_000,
                        RequestKind.REPLACE,
                        6_000,
                        RequestKind.FORGET,
                        12_000,
                        RequestKind.GET,
                        100_000,
                        RequestKind.LIST,
                        75_000,
                        RequestKind.SEARCH,
                        75_000)
                .forEach((kind, expected) ->
                        assertThat(counts.get(kind)).as(kind.name()).isCloseTo(expected, withinPercentage(5)));
        // Zipf 0.99 over 300 ranks gives the first 15.5%.
        assertThat(firstNamespaceCount).isCloseTo(43_400, withinPercentage(3));
    }
}
