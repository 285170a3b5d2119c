package io.relaymem.bench.measure;

import io.relaymem.bench.spi.Sharding;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** The outcomes of a run by cluster. The totals of a fleet would hide a cluster that has stopped. */
public final class ClusterMeasurements {
    private final Sharding sharding;
    private final int durationSeconds;
    private final List<Series> clusters;

    /** The requests of one cluster. */
    private record Series(Histogram recalls, Histogram writes, SuccessTimeline writeSuccesses) {
        Histogram getHistogram(boolean write) {
            return write ? writes : recalls;
        }
    }

    public ClusterMeasurements(Sharding sharding, int durationSeconds) {
        this.sharding = sharding;
        this.durationSeconds = durationSeconds;
        clusters = sharding.clusterNames().stream()
                .map(_ -> new Series(
                        LatencySeries.createHistogram(),
                        LatencySeries.createHistogram(),
                        new SuccessTimeline(durationSeconds)))
                .toList();
    }

    public void recordSuccess(byte[] namespace, boolean write, long scheduledNanos, long finishedNanos) {
        Series series = getSeries(namespace);
        series.getHistogram(write).recordValue(LatencySeries.toBoundedMicros(finishedNanos - scheduledNanos));
        if (write) {
            series.writeSuccesses().recordSuccess(finishedNanos);
        }
    }

    public void recordFailure(byte[] namespace, boolean write) {
        getSeries(namespace).getHistogram(write).recordValue(LatencySeries.FAILURE_MICROS);
    }

    void addMeasurements(ClusterMeasurements other) {
        for (int index = 0; index < clusters.size(); index++) {
            Series total = clusters.get(index);
            Series addend = other.clusters.get(index);
            total.recalls().add(addend.recalls());
            total.writes().add(addend.writes());
            total.writeSuccesses().addTimeline(addend.writeSuccesses());
        }
    }

    List<ClusterSummary> summarizeClusters() {
        return IntStream.range(0, clusters.size())
                .mapToObj(this::summarizeCluster)
                .toList();
    }

    private ClusterSummary summarizeCluster(int index) {
        Series series = clusters.get(index);
        return new ClusterSummary(
                sharding.clusterNames().get(index),
                series.recalls().getTotalCount(),
                series.writes().getTotalCount(),
                LatencySeries.getPercentileMs(series.recalls(), 99),
                LatencySeries.getPercentileMs(series.writes(), 99),
                series.writeSuccesses().findLongestGapMs(0, durationSeconds));
    }

    private Series getSeries(byte[] namespace) {
        return clusters.get(sharding.clusterIndexFunction().applyAsInt(namespace));
    }
}
