package io.relaymem.client.core;

import java.util.Arrays;

/** The shortest of the latest TCP handshakes with one node. A busy client lengthens some of them. */
final class RoundTrip {
    static final long UNKNOWN = Long.MAX_VALUE;

    private static final int MIN_SAMPLE_COUNT = 2;

    private final long[] samples = new long[8];
    private int sampleCount;
    private long minNanos = UNKNOWN;

    void addSample(long nanos) {
        samples[sampleCount++ % samples.length] = nanos;
        if (sampleCount >= MIN_SAMPLE_COUNT) {
            minNanos = Arrays.stream(samples, 0, Math.min(sampleCount, samples.length))
                    .min()
                    .orElseThrow();
        }
    }

    long getNanos() {
        return minNanos;
    }
}
