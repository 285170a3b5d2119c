package io.relaymem.simulator;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.simulator.coverage.RareState;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.random.RandomRun;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The totals, the coverage and the failures of many runs. Thread-safe. */
public final class SimulationReport {
    private static final int MAX_LISTED_FAILURE_COUNT = 50;

    private final Map<RareState, Long> seedCountByState = new EnumMap<>(RareState.class);
    private final TreeMap<Long, Throwable> failureBySeed = new TreeMap<>();
    private long seedCount;
    private long failureCount;
    private long eventCount;
    private long simulatedNanos;
    private long acknowledgedWriteCount;
    private long servedRecallCount;

    SimulationReport() {
        for (RareState state : RareState.values()) {
            seedCountByState.put(state, 0L);
        }
    }

    public synchronized long getFailureCount() {
        return failureCount;
    }

    /** Returns the failures of the lowest failing seeds. */
    public synchronized Map<Long, Throwable> getFailures() {
        return new TreeMap<>(failureBySeed);
    }

    /** Returns, for each state, the number of seeds that reached it. */
    public synchronized Map<RareState, Long> getCoverage() {
        return new EnumMap<>(seedCountByState);
    }

    public synchronized String formatText() {
        StringBuilder text = new StringBuilder("Seeds that reached each state:\n");
        seedCountByState.forEach((state, count) -> text.append(String.format(
                Locale.ROOT, "  %-44s %,10d %6.2f%%%n", getName(state), count, 100.0 * count / seedCount)));
        failureBySeed.forEach(
                (seed, failure) -> text.append(formatFailure(seed, failure)).append('\n'));
        return text.append(formatTotals()).toString();
    }

    static String formatFailure(long seed, Throwable failure) {
        return "FAILED seed " + seed + ": " + failure + "\n  replay: " + getReplayCommand(seed);
    }

    synchronized String formatTotals() {
        return String.format(
                Locale.ROOT,
                "%,d seeds, %,d failed; %,d events in %,d simulated seconds; %,d acknowledged writes and %,d served recalls checked",
                seedCount,
                failureCount,
                eventCount,
                simulatedNanos / EventQueue.SECOND,
                acknowledgedWriteCount,
                servedRecallCount);
    }

    synchronized String formatJson() {
        ObjectNode json = new ObjectMapper()
                .createObjectNode()
                .put("seeds", seedCount)
                .put("failed_seeds", failureCount)
                .put("events", eventCount)
                .put("simulated_seconds", simulatedNanos / EventQueue.SECOND)
                .put("acknowledged_writes", acknowledgedWriteCount)
                .put("served_recalls", servedRecallCount);
        ObjectNode coverage = json.putObject("coverage");
        seedCountByState.forEach((state, count) -> coverage.put(getName(state), count));
        var failures = json.putArray("failures");
        failureBySeed.forEach((seed, failure) -> failures.addObject()
                .put("seed", seed)
                .put("message", failure.toString())
                .put("replay", getReplayCommand(seed)));
        return json.toString();
    }

    /** Adds a run, and returns the number of runs so far. */
    synchronized long addResult(RandomRun.Result result) {
        eventCount += result.eventCount();
        simulatedNanos += result.simulatedNanos();
        acknowledgedWriteCount += result.coverage().getAcknowledgedWriteCount();
        servedRecallCount += result.coverage().getServedRecallCount();
        result.coverage().getStates().forEach(state -> seedCountByState.merge(state, 1L, Long::sum));
        if (result.failure() != null) {
            failureCount++;
            failureBySeed.put(result.seed(), result.failure());
            if (failureBySeed.size() > MAX_LISTED_FAILURE_COUNT) {
                failureBySeed.pollLastEntry();
            }
        }
        return ++seedCount;
    }

    private static String getName(RareState state) {
        return state.name().toLowerCase(Locale.ROOT);
    }

    private static String getReplayCommand(long seed) {
        return "./relaymem simulate --seed " + seed + " --trace";
    }
}
