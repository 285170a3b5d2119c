package io.relaymem.cluster.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.support.Polling;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** The first query of a large fleet, whose connections are slow to open. */
class ConnectionBurstTest {
    /** Concurrent handshakes share one resource, as on the CPU of the operator's machine: 400 at once would each take 8 s. */
    @Test
    void sharedHandshakeCapacityMakesNoNodeUnreachable() throws IOException {
        AtomicInteger openCount = new AtomicInteger();

        List<String> problems = listProblems(80, _ -> {
            openCount.incrementAndGet();
            for (int step = 0; step < 4; step++) {
                Polling.sleepMillis(5L * openCount.get());
            }
            openCount.decrementAndGet();
        });

        assertThat(problems).isEmpty();
    }

    @Test
    void lostFirstRequestIsRepeatedButASilentNodeIsReported() throws IOException {
        Set<Integer> contactedIndexes = ConcurrentHashMap.newKeySet();

        List<String> problems = listProblems(8, index -> {
            boolean isFirstRequest = contactedIndexes.add(index);
            if (index == 1 || (isFirstRequest && index % 3 == 0)) {
                Polling.sleepMillis(10_000);
            }
        });

        assertThat(problems).singleElement().asString().startsWith("node 2 is unreachable");
    }

    private static List<String> listProblems(int clusterCount, IntConsumer delayReply) throws IOException {
        try (MockFleet fleet = new MockFleet(clusterCount, delayReply)) {
            return ClusterAdmin.queryFleetHealth(fleet.listAdmins()).stream()
                    .flatMap(health -> health.listProblems().stream())
                    .toList();
        }
    }
}
