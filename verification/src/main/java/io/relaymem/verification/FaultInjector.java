package io.relaymem.verification;

import com.google.common.base.Stopwatch;
import io.relaymem.admin.support.Polling;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.history.HistoryClock;
import java.util.List;
import java.util.stream.Stream;

/** Injects faults and records them in the order that the checker needs. Each method returns the fault's repair. */
public final class FaultInjector {
    private static final int PROBE_COUNT = 30;
    private static final int STARVATION_PAUSE_MS = 50;

    private final LocalCluster cluster;
    private final CheckedRun run;

    public FaultInjector(LocalCluster cluster, CheckedRun run) {
        this.cluster = cluster;
        this.run = run;
    }

    public Runnable killNodes(List<Integer> nodeIds) {
        run.recordEvent(EventKind.KILL, nodeIds, "");
        int[] ids = nodeIds.stream().mapToInt(Integer::intValue).toArray();
        cluster.killNodes(ids);
        return () -> {
            cluster.startNodes(ids);
            run.recordEvent(EventKind.START, nodeIds, "");
        };
    }

    /** Sends SIGTERM, and returns once the node has exited. */
    public Runnable stopNode(int nodeId) {
        run.recordEvent(EventKind.STOP, nodeId);
        long start = HistoryClock.getMicros();
        cluster.stopNode(nodeId);
        run.recordResult(new ActionResult.Stop(start, HistoryClock.getMicros(), nodeId));
        return () -> {
            cluster.startNode(nodeId);
            run.recordEvent(EventKind.START, nodeId);
        };
    }

    public Runnable pauseNodes(List<Integer> nodeIds) {
        run.recordEvent(EventKind.PAUSE, nodeIds, "");
        nodeIds.forEach(cluster::pauseNode);
        return () -> nodeIds.forEach(this::resumeNode);
    }

    /** The first probes are sent after the other nodes have moved on, and are read before the node learns of it. */
    private void resumeNode(int nodeId) {
        run.sendProbes(nodeId, PROBE_COUNT);
        Polling.sleepMillis(20);
        cluster.resumeNode(nodeId);
        run.recordEvent(EventKind.RESUME, nodeId);
        run.sendProbes(nodeId, PROBE_COUNT);
    }

    /** Stops the node for half of the time, in periods too short for an election, until {@code durationMs} has passed. */
    public void starveNode(int nodeId, long durationMs) {
        run.recordEvent(
                EventKind.PAUSE,
                List.of(nodeId),
                "for %d of every %d ms".formatted(STARVATION_PAUSE_MS, 2 * STARVATION_PAUSE_MS));
        starveNode(cluster, nodeId, durationMs);
        run.recordEvent(EventKind.RESUME, nodeId);
    }

    /** Like {@link #starveNode(int, long)}, without a record. */
    public static void starveNode(LocalCluster cluster, int nodeId, long durationMs) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (stopwatch.elapsed().toMillis() < durationMs) {
            cluster.pauseNode(nodeId);
            Polling.sleepMillis(STARVATION_PAUSE_MS);
            cluster.resumeNode(nodeId);
            Polling.sleepMillis(STARVATION_PAUSE_MS);
        }
    }

    public Runnable isolateMinority(List<Integer> nodeIds) {
        cluster.getNetwork().partition(nodeIds);
        run.recordIsolation(nodeIds);
        nodeIds.forEach(nodeId -> run.sendProbes(nodeId, PROBE_COUNT));
        return this::healNetwork;
    }

    /** Cuts every link between a node of {@code left} and a node of {@code right}. */
    public Runnable cutLinks(List<Integer> left, List<Integer> right) {
        left.forEach(from -> right.forEach(to -> cluster.getNetwork().blockLink(from, to)));
        run.recordEvent(
                EventKind.CUT_LINKS,
                Stream.concat(left.stream(), right.stream()).toList(),
                "between " + left + " and " + right);
        return this::healNetwork;
    }

    private void healNetwork() {
        run.recordEvent(EventKind.HEAL, List.of(), "");
        cluster.getNetwork().heal();
    }
}
