package io.relaymem.peers.plot;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** One chart of a plot: named series of points, and labelled vertical markers. */
record Panel(
        String title,
        String xLabel,
        boolean logarithmicX,
        boolean logarithmicY,
        Map<String, List<Point>> series,
        List<Marker> markers) {
    /** An infinite {@code y} is a percentile that fell on a failed request. */
    record Point(double x, double y) {}

    record Marker(double x, String label) {}

    Panel(String title, String xLabel, boolean logarithmicX, boolean logarithmicY) {
        this(title, xLabel, logarithmicX, logarithmicY, new LinkedHashMap<>(), new ArrayList<>());
    }

    void addPoint(String seriesName, double x, double y) {
        series.computeIfAbsent(seriesName, _ -> new ArrayList<>()).add(new Point(x, y));
    }

    Axis createAxis(ToDoubleFunction<Point> coordinate, boolean logarithmic) {
        DoubleSummaryStatistics range = series.values().stream()
                .flatMap(List::stream)
                .mapToDouble(coordinate)
                .filter(value -> Double.isFinite(value) && value > 0)
                .summaryStatistics();
        return range.getCount() == 0
                ? Axis.coverRange(1, 1, logarithmic)
                : Axis.coverRange(range.getMin(), range.getMax(), logarithmic);
    }
}
