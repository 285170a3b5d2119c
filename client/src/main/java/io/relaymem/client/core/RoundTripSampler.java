package io.relaymem.client.core;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Measures the distance to each node by the time of a TCP handshake, which needs no TLS and none of the node's threads.
 * The intervals double, both in time and in recalls, so that neither a slow nor a fast client measures often.
 */
final class RoundTripSampler {
    private static final int FIRST_RECALL_COUNT = 8;
    private static final int MAX_RECALL_COUNT = 2_048;
    private static final long FIRST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final ClientCore core;
    private final List<RemoteNode> nodes;
    private int requiredRecallCount = FIRST_RECALL_COUNT;
    private long intervalNanos = FIRST_INTERVAL_NANOS;
    private long recallCount;
    private long nextSampleNanos;

    RoundTripSampler(ClientCore core, List<RemoteNode> nodes, long nowNanos) {
        this.core = core;
        this.nodes = nodes;
        nextSampleNanos = nowNanos;
    }

    void recordRecall(long nowNanos) {
        if (++recallCount >= requiredRecallCount && nowNanos - nextSampleNanos >= 0 && nodes.size() > 1) {
            recallCount = 0;
            nextSampleNanos = nowNanos + intervalNanos;
            requiredRecallCount = Math.min(2 * requiredRecallCount, MAX_RECALL_COUNT);
            intervalNanos = Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS);
            nodes.forEach(core.getConnector()::measureRoundTrip);
        }
    }
}
