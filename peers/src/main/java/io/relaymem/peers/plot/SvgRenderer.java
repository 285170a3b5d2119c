package io.relaymem.peers.plot;

import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.text.NumberFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Draws panels below each other. A series has the same color in all of them. */
final class SvgRenderer {
    private static final List<String> COLORS =
            List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9");
    private static final int IMAGE_WIDTH = 920;
    private static final int PANEL_HEIGHT = 290;
    private static final int LEFT_MARGIN = 80;
    private static final int TOP_MARGIN = 35;
    private static final int WIDTH = 620;
    private static final int HEIGHT = 210;
    private static final int LINE_HEIGHT = 17;

    private final StringBuilder svg = new StringBuilder();
    private final List<String> seriesNames;

    private SvgRenderer(List<Panel> panels) {
        seriesNames = panels.stream()
                .flatMap(panel -> panel.series().keySet().stream())
                .distinct()
                .toList();
    }

    static String renderPanels(List<Panel> panels) {
        SvgRenderer renderer = new SvgRenderer(panels);
        renderer.appendLine(
                "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='12'>",
                IMAGE_WIDTH, panels.size() * PANEL_HEIGHT);
        renderer.appendLine("<rect width='100%%' height='100%%' fill='white'/>");
        for (int i = 0; i < panels.size(); i++) {
            renderer.appendLine("<g transform='translate(%d %d)'>", LEFT_MARGIN, TOP_MARGIN + i * PANEL_HEIGHT);
            renderer.drawPanel(panels.get(i));
            renderer.appendLine("</g>");
        }
        return renderer.svg + "</svg>\n";
    }

    private void drawPanel(Panel panel) {
        Axis xAxis = panel.createAxis(Panel.Point::x, panel.logarithmicX());
        Axis yAxis = panel.createAxis(Panel.Point::y, panel.logarithmicY());
        drawText(0, -12, "start", "black", panel.title());
        drawText(WIDTH / 2.0, HEIGHT + 2 * LINE_HEIGHT, "middle", "black", panel.xLabel());
        drawGrid(xAxis, yAxis);
        int markerRow = 0;
        for (Panel.Marker marker : panel.markers()) {
            double x = WIDTH * xAxis.computeFraction(marker.x());
            appendLine("<path d='M%.1f 0v%d' stroke='black' stroke-dasharray='4'/>", x, HEIGHT);
            drawText(x + 4, ++markerRow * LINE_HEIGHT, "start", "black", marker.label());
        }
        int legendRow = 0;
        for (Map.Entry<String, List<Panel.Point>> series : panel.series().entrySet()) {
            String color = COLORS.get(seriesNames.indexOf(series.getKey()) % COLORS.size());
            drawText(WIDTH + 15, ++legendRow * LINE_HEIGHT, "start", color, series.getKey());
            drawSeries(series.getValue(), color, xAxis, yAxis);
        }
    }

    private void drawGrid(Axis xAxis, Axis yAxis) {
        NumberFormat format = NumberFormat.getInstance(Locale.ROOT);
        for (double tick : xAxis.ticks()) {
            double x = WIDTH * xAxis.computeFraction(tick);
            appendLine("<path d='M%.1f 0v%d' stroke='#ddd'/>", x, HEIGHT);
            drawText(x, HEIGHT + LINE_HEIGHT, "middle", "black", format.format(tick));
        }
        for (double tick : yAxis.ticks()) {
            double y = HEIGHT * (1 - yAxis.computeFraction(tick));
            appendLine("<path d='M0 %.1fh%d' stroke='#ddd'/>", y, WIDTH);
            drawText(-6, y + 4, "end", "black", format.format(tick));
        }
    }

    private void drawSeries(List<Panel.Point> points, String color, Axis xAxis, Axis yAxis) {
        List<String> vertices = new ArrayList<>();
        for (Panel.Point point : points.stream()
                .sorted(Comparator.comparingDouble(Panel.Point::x))
                .toList()) {
            double x = WIDTH * xAxis.computeFraction(point.x());
            double y = HEIGHT * (1 - yAxis.computeFraction(point.y()));
            vertices.add(String.format(Locale.ROOT, "%.1f,%.1f", x, y));
            appendLine(
                    "<circle cx='%.1f' cy='%.1f' r='2.5' stroke='%s' fill='%s'/>",
                    x, y, color, Double.isFinite(point.y()) ? color : "none");
        }
        appendLine("<polyline points='%s' fill='none' stroke='%s'/>", String.join(" ", vertices), color);
    }

    private void drawText(double x, double y, String anchor, String color, String text) {
        appendLine(
                "<text x='%.1f' y='%.1f' text-anchor='%s' fill='%s'>%s</text>",
                x, y, anchor, color, XmlEscapers.xmlContentEscaper().escape(text));
    }

    @FormatMethod
    private void appendLine(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }
}
