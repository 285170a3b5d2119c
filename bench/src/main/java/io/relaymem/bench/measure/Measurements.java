package io.relaymem.bench.measure;

import static io.relaymem.bench.measure.LatencySeries.WINDOWS_PER_SECOND;

import io.relaymem.bench.spi.Sharding;
import io.relaymem.client.core.RecallPath;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The outcomes of one run's requests. Each thread records its own, and they are added up afterwards. */
public final class Measurements {
    public static final Duration RECALL_P99_LIMIT = Duration.ofMillis(5);
    public static final Duration WRITE_P99_LIMIT = Duration.ofMillis(15);

    /** A request that is sent this long after its send interval has ended counts as delayed by the generator. */
    public static final Duration MAX_SEND_LAG = Duration.ofMillis(1);

    private final int durationSeconds;
    private final int[] lateSendCounts;
    private final LatencySeries recalls;
    private final LatencySeries writes;
    private final Map<String, Long> failureCounts = new TreeMap<>();
    private final long[] pathCounts = new long[RecallPath.values().length];
    private final @Nullable ClusterMeasurements clusters;
    private long zonedResultCount;
    private long inClientZoneCount;

    public Measurements(int durationSeconds, @Nullable Sharding sharding) {
        clusters = sharding == null ? null : new ClusterMeasurements(sharding, durationSeconds);
        this.durationSeconds = durationSeconds;
        lateSendCounts = new int[durationSeconds];
        recalls = new LatencySeries(durationSeconds, RECALL_P99_LIMIT);
        writes = new LatencySeries(durationSeconds, WRITE_P99_LIMIT);
    }

    public int getDurationSeconds() {
        return durationSeconds;
    }

    public LatencySeries getRecalls() {
        return recalls;
    }

    public LatencySeries getWrites() {
        return writes;
    }

    /** Returns null unless the target is a fleet. */
    public @Nullable ClusterMeasurements getClusters() {
        return clusters;
    }

    public List<ClusterSummary> summarizeClusters() {
        return clusters == null ? List.of() : clusters.summarizeClusters();
    }

    /** Returns the number of failed requests by cause. */
    public Map<String, Long> getFailureCounts() {
        return failureCounts;
    }

    public void recordSuccess(boolean write, long scheduledNanos, long finishedNanos) {
        (write ? writes : recalls).recordSuccess(scheduledNanos, finishedNanos);
    }

    public void recordPath(RecallPath path, @Nullable Boolean inClientZone) {
        pathCounts[path.ordinal()]++;
        if (inClientZone != null) {
            zonedResultCount++;
            inClientZoneCount += inClientZone ? 1 : 0;
        }
    }

    /** Returns the fraction of the recall results that a node of the client's zone produced, or null without zones. */
    public @Nullable Double computeInClientZoneFraction() {
        return zonedResultCount == 0 ? null : (double) inClientZoneCount / (double) zonedResultCount;
    }

    /** Returns null if no recall went through the Java client. */
    public @Nullable RecallPaths summarizePaths() {
        long confirmed = pathCounts[RecallPath.CONFIRMED.ordinal()];
        long repeated = pathCounts[RecallPath.REPEATED.ordinal()];
        long barrier = pathCounts[RecallPath.BARRIER.ordinal()];
        return confirmed + repeated + barrier == 0 ? null : new RecallPaths(confirmed, repeated, barrier);
    }

    public void recordFailure(boolean write, long scheduledNanos, String cause) {
        (write ? writes : recalls).recordFailure(scheduledNanos);
        failureCounts.merge(cause, 1L, Long::sum);
    }

    /** Records an arrival that the generator did not send. It counts as over the limit, but not as failed. */
    public void recordUnsent(boolean write, long scheduledNanos) {
        (write ? writes : recalls).recordUnsent(scheduledNanos);
    }

    public void recordLateSend(long scheduledNanos) {
        lateSendCounts[(int) TimeUnit.NANOSECONDS.toSeconds(scheduledNanos)]++;
    }

    public long countLateSends(int fromSecond, int toSecond) {
        return Arrays.stream(lateSendCounts, fromSecond, toSecond)
                .asLongStream()
                .sum();
    }

    /** Adds {@code other} to this object, and returns this object. */
    public Measurements addMeasurements(Measurements other) {
        recalls.addSeries(other.recalls);
        writes.addSeries(other.writes);
        if (clusters != null) {
            clusters.addMeasurements(Objects.requireNonNull(other.clusters));
        }
        Arrays.setAll(pathCounts, path -> pathCounts[path] + other.pathCounts[path]);
        Arrays.setAll(lateSendCounts, second -> lateSendCounts[second] + other.lateSendCounts[second]);
        zonedResultCount += other.zonedResultCount;
        inClientZoneCount += other.inClientZoneCount;
        other.failureCounts.forEach((cause, count) -> failureCounts.merge(cause, count, Long::sum));
        return this;
    }

    /** Returns the successful requests per second from {@code fromSecond} to {@code toSecond}, exclusive. */
    public long computeGoodput(int fromSecond, int toSecond) {
        return (recalls.countSuccesses(fromSecond, toSecond) + writes.countSuccesses(fromSecond, toSecond))
                / (toSecond - fromSecond);
    }

    public boolean isWithinLimits() {
        return isWithinLimitsExcept(List.of(), 0);
    }

    /** Like {@link #isWithinLimits()}, without the requests of the {@code lengthSeconds} after each of {@code startSeconds}. */
    public boolean isWithinLimitsExcept(List<Double> startSeconds, double lengthSeconds) {
        BitSet windows = new BitSet();
        windows.set(0, durationSeconds * WINDOWS_PER_SECOND);
        for (double seconds : startSeconds) {
            int from = (int) (seconds * WINDOWS_PER_SECOND);
            windows.clear(from, from + (int) (lengthSeconds * WINDOWS_PER_SECOND));
        }
        return areWindowsWithinLimits(windows.stream().toArray());
    }

    private boolean areWindowsWithinLimits(int[] windows) {
        return recalls.isWithinLimit(windows) && writes.isWithinLimit(windows);
    }

    /**
     * Returns the time from {@code startSeconds} to the first moment from which both limits hold in every interval of one
     * second until {@code horizonSeconds}. Returns null if they do not hold in the last one.
     */
    public @Nullable Double findRecoverySeconds(double startSeconds, double horizonSeconds) {
        int startWindow = (int) (startSeconds * WINDOWS_PER_SECOND);
        Double recoverySeconds = null;
        for (int from = (int) (horizonSeconds * WINDOWS_PER_SECOND) - WINDOWS_PER_SECOND;
                from >= startWindow
                        && areWindowsWithinLimits(
                                IntStream.range(from, from + WINDOWS_PER_SECOND).toArray());
                from--) {
            recoverySeconds = (double) (from - startWindow) / WINDOWS_PER_SECOND;
        }
        return recoverySeconds;
    }
}
