package io.relaymem.peers.plot;

import java.util.List;
import java.util.stream.IntStream;

/** A scale whose ends are its first and last ticks. */
record Axis(List<Double> ticks, boolean logarithmic) {
    private static final int MAX_INTERVAL_COUNT = 6;

    /** A linear axis starts at 0, and a logarithmic one spans whole powers of ten. */
    static Axis coverRange(double min, double max, boolean logarithmic) {
        if (logarithmic) {
            return new Axis(
                    IntStream.rangeClosed((int) Math.floor(Math.log10(min)), (int) Math.floor(Math.log10(max)) + 1)
                            .mapToObj(exponent -> Math.pow(10, exponent))
                            .toList(),
                    true);
        }
        double magnitude = Math.pow(10, Math.floor(Math.log10(max / MAX_INTERVAL_COUNT)));
        double step = magnitude
                * IntStream.of(1, 2, 5)
                        .filter(factor -> factor * magnitude * MAX_INTERVAL_COUNT >= max)
                        .findFirst()
                        .orElse(10);
        return new Axis(
                IntStream.rangeClosed(0, (int) Math.ceil(max / step))
                        .mapToObj(i -> i * step)
                        .toList(),
                false);
    }

    /** Returns the position of {@code value}, clamped to the range from 0 to 1. */
    double computeFraction(double value) {
        double start = transformValue(ticks.getFirst());
        return Math.clamp((transformValue(value) - start) / (transformValue(ticks.getLast()) - start), 0, 1);
    }

    private double transformValue(double value) {
        return logarithmic ? Math.log(value) : value;
    }
}
