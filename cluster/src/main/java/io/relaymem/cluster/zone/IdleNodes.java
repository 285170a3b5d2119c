package io.relaymem.cluster.zone;

import io.relaymem.admin.AdminClient;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.support.Polling;
import io.relaymem.cluster.support.ParallelTasks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Tells from the nodes' request counters whether their clients have left. */
public final class IdleNodes {
    private static final int CONCURRENCY = 20;
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final String COUNTER_PREFIX = "relaymem_requests_total{";

    private IdleNodes() {}

    /** Waits for a second in which no node answers a data request. After {@code timeout}, returns those that still do. */
    public static List<String> waitUntilIdle(Map<String, AdminClient> nodesByName, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        List<String> names = nodesByName.keySet().stream().sorted().toList();
        List<AdminClient> nodes = names.stream().map(nodesByName::get).toList();
        List<String> busyNames;
        do {
            List<List<String>> before = ParallelTasks.mapAll(nodes, CONCURRENCY, IdleNodes::fetchCounters);
            Polling.sleepFor(SAMPLE_INTERVAL);
            List<List<String>> after = ParallelTasks.mapAll(nodes, CONCURRENCY, IdleNodes::fetchCounters);
            busyNames = IntStream.range(0, names.size())
                    .filter(index -> !before.get(index).equals(after.get(index)))
                    .mapToObj(names::get)
                    .toList();
        } while (!busyNames.isEmpty() && System.nanoTime() - deadlineNanos < 0);
        return busyNames;
    }

    /** A node that has stopped has no counters, and no clients. */
    private static List<String> fetchCounters(AdminClient node) {
        try {
            return node.get("/metrics")
                    .body()
                    .lines()
                    .filter(line -> line.startsWith(COUNTER_PREFIX))
                    .toList();
        } catch (ClusterException _) {
            return List.of();
        }
    }
}
