package io.relaymem.verification.chaos;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Event;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.history.HistoryRecord;
import io.relaymem.verification.history.ViewSample;
import io.relaymem.verification.history.WriteCall;
import io.relaymem.verification.model.FaultIntervals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Aggregates a history into the series that the report draws. Times in its output are seconds from the start. */
final class Timeline {
    private static final long MIN_BUCKET_MICROS = 500_000;
    private static final int TARGET_BUCKET_COUNT = 400;

    /** Samples further apart than this mean that the node stopped answering. */
    private static final long MAX_SAMPLE_GAP_MICROS = 500_000;

    /** Rates per second, and latencies in milliseconds (null without a reply), of the replies in one bucket. */
    record Point(
            double time,
            double writes,
            double recalls,
            double errors,
            @Nullable Double writeP50,
            @Nullable Double writeP99,
            @Nullable Double recallP50,
            @Nullable Double recallP99) {}

    /** An interval of one node: a fault, or the time for which it accepted writes. */
    record Span(int node, double start, double end, String kind, String label) {}

    /** One recorded event. */
    record Marker(double time, EventKind kind, List<Integer> nodes, String label) {}

    /** Everything that the report draws. */
    record Series(List<Point> points, List<Span> owners, List<Span> faults, List<Marker> markers) {}

    private record Bucket(Histogram writes, Histogram recalls, LongAdder errors) {}

    private record Leadership(int node, ViewSample.View view, long start, long end) {}

    private final long bucketMicros;
    private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();
    private final List<Event> events = new ArrayList<>();
    private final Map<Integer, List<Leadership>> leadershipsByNode = new TreeMap<>();

    Timeline(int durationSeconds) {
        bucketMicros = Math.max(MIN_BUCKET_MICROS, TimeUnit.SECONDS.toMicros(durationSeconds) / TARGET_BUCKET_COUNT);
    }

    void addRecord(HistoryRecord record) {
        switch (record) {
            case Attempt attempt -> addAttempt(attempt);
            case ViewSample sample -> addSample(sample);
            case Event event -> events.add(event);
            default -> {}
        }
    }

    private void addAttempt(Attempt attempt) {
        Bucket bucket = getBucket(attempt.end() / bucketMicros);
        if (attempt.reply().isFinal()) {
            (attempt.call() instanceof WriteCall ? bucket.writes() : bucket.recalls())
                    .recordValue(attempt.end() - attempt.start());
        } else if (attempt.reply().isUnavailable()) {
            bucket.errors().increment();
        }
    }

    private Bucket getBucket(long number) {
        return buckets.computeIfAbsent(number, _ -> new Bucket(new Histogram(2), new Histogram(2), new LongAdder()));
    }

    private void addSample(ViewSample sample) {
        List<Leadership> leaderships = leadershipsByNode.computeIfAbsent(sample.node(), _ -> new ArrayList<>());
        if (sample.view().acceptsWrites()) {
            boolean continues = !leaderships.isEmpty()
                    && leaderships.getLast().view().epoch() == sample.view().epoch()
                    && sample.end() - leaderships.getLast().end() <= MAX_SAMPLE_GAP_MICROS;
            long start = continues ? leaderships.removeLast().start() : sample.end();
            leaderships.add(new Leadership(sample.node(), sample.view(), start, sample.end()));
        }
    }

    Series buildSeries() {
        if (buckets.isEmpty()) {
            return new Series(List.of(), List.of(), List.of(), List.of());
        }
        FaultIntervals faults = new FaultIntervals(events);
        return new Series(
                LongStream.rangeClosed(buckets.firstKey(), buckets.lastKey())
                        .mapToObj(this::createPoint)
                        .toList(),
                leadershipsByNode.values().stream()
                        .flatMap(List::stream)
                        .map(this::createSpan)
                        .toList(),
                leadershipsByNode.keySet().stream()
                        .flatMap(node -> faults.getIntervals(node).stream())
                        .map(this::createSpan)
                        .toList(),
                events.stream()
                        .map(event ->
                                new Marker(toSeconds(event.time()), event.kind(), event.nodes(), event.describe()))
                        .toList());
    }

    private Span createSpan(Leadership leadership) {
        return new Span(
                leadership.node(),
                toSeconds(leadership.start()),
                toSeconds(leadership.end()),
                leadership.view().owner(),
                "epoch " + leadership.view().epoch());
    }

    private Span createSpan(FaultIntervals.Interval fault) {
        return new Span(
                fault.node(),
                toSeconds(fault.start()),
                toSeconds(fault.end()),
                fault.kind().name(),
                "");
    }

    private Point createPoint(long bucketNumber) {
        Bucket bucket = getBucket(bucketNumber);
        double bucketSeconds = bucketMicros / 1e6;
        return new Point(
                toSeconds(bucketNumber * bucketMicros) + bucketSeconds / 2,
                bucket.writes().getTotalCount() / bucketSeconds,
                bucket.recalls().getTotalCount() / bucketSeconds,
                bucket.errors().sum() / bucketSeconds,
                getPercentileMs(bucket.writes(), 50),
                getPercentileMs(bucket.writes(), 99),
                getPercentileMs(bucket.recalls(), 50),
                getPercentileMs(bucket.recalls(), 99));
    }

    private static @Nullable Double getPercentileMs(Histogram latencies, double percentile) {
        return latencies.getTotalCount() == 0 ? null : latencies.getValueAtPercentile(percentile) / 1e3;
    }

    private double toSeconds(long time) {
        return (time - buckets.firstKey() * bucketMicros) / 1e6;
    }
}
