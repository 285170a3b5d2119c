package io.relaymem.verification.workload;

import io.relaymem.cluster.ClusterNode;
import io.relaymem.cluster.support.Polling;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.history.NodeStall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Records for how long the kernel has kept a node's threads on a run queue. A node that computes, blocks or misses a timer gains no such
 * time, so only the machine's other work excuses a late reply.
 */
public final class SchedulerMonitor implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MS = 250;
    private static final long MIN_STALL_MICROS = 30_000;

    private final BackgroundLoops loop = new BackgroundLoops();
    private Map<Path, Long> previousWaitMicros = Map.of();

    public SchedulerMonitor(Supplier<List<ClusterNode>> nodes, Consumer<NodeStall> recorder) {
        loop.startLoop(() -> {
            Map<Path, Long> waitMicros = new HashMap<>();
            for (ClusterNode node : nodes.get()) {
                long stallMicros = measureLongestWait(node, waitMicros);
                // The kernel counts a wait when it ends.
                long end = HistoryClock.getMicros();
                if (stallMicros >= MIN_STALL_MICROS) {
                    recorder.accept(new NodeStall(node.id(), end - stallMicros, end));
                }
            }
            previousWaitMicros = waitMicros;
            Polling.sleepMillis(SAMPLE_INTERVAL_MS);
        });
    }

    @Override
    public void close() {
        loop.close();
    }

    /** Returns the most that one thread has waited since the last sample. No request waits for a compiler. */
    private long measureLongestWait(ClusterNode node, Map<Path, Long> waitMicros) {
        long longestMicros = 0;
        try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(node.pid()), "task"))) {
            for (Path thread : threads.toList()) {
                long totalMicros = Long.parseLong(
                                Files.readString(thread.resolve("schedstat")).split(" ", -1)[1])
                        / 1_000;
                waitMicros.put(thread, totalMicros);
                long addedMicros = totalMicros - previousWaitMicros.getOrDefault(thread, totalMicros);
                if (addedMicros > longestMicros
                        && !Files.readString(thread.resolve("comm")).contains("Compiler")) {
                    longestMicros = addedMicros;
                }
            }
        } catch (IOException | UncheckedIOException _) {
            // The node is stopped, or one of its threads has just ended.
        }
        return longestMicros;
    }
}
