package io.relaymem.simulator.cluster;

import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.config.ReplicaConfig;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.engine.EngineOptions;
import io.relaymem.simulator.event.EventQueue;

/**
 * The configuration of all nodes of a simulated cluster.
 *
 * @param requestTimeoutNanos the time from a request's submission to its deadline
 * @param walLatencyNanos the mean duration of a WAL write with its fsync
 * @param backgroundLatencyNanos the mean duration of one step of snapshot or housekeeping work
 * @param inputDelayNanos the mean time for which a replica collects inputs into one batch; 0 handles each at once
 * @param initialVersion the cluster version for which the disks are formatted
 */
public record ClusterSettings(
        int nodeCount,
        Timeouts timeouts,
        LogLimits logLimits,
        EngineOptions engine,
        long requestTimeoutNanos,
        long walLatencyNanos,
        long backgroundLatencyNanos,
        long inputDelayNanos,
        int initialVersion) {
    public static final int DIMENSION = 3;

    /** Five nodes with the production timeouts, and limits under which a short scenario takes no snapshot. */
    public static final ClusterSettings DEFAULT = new ClusterSettings(
            5,
            Timeouts.createDefault(1_000),
            new LogLimits(4096, 4096, 1 << 16, 1 << 20, 64, new SnapshotLimits(1 << 20, 1 << 20, 1_000, 2 << 20, 0)),
            EngineOptions.of(DIMENSION, 1 << 20),
            2 * EventQueue.SECOND,
            500 * EventQueue.MICROSECOND,
            200 * EventQueue.MICROSECOND,
            0);

    public ClusterSettings(
            int nodeCount,
            Timeouts timeouts,
            LogLimits logLimits,
            EngineOptions engine,
            long requestTimeoutNanos,
            long walLatencyNanos,
            long backgroundLatencyNanos,
            long inputDelayNanos) {
        this(
                nodeCount,
                timeouts,
                logLimits,
                engine,
                requestTimeoutNanos,
                walLatencyNanos,
                backgroundLatencyNanos,
                inputDelayNanos,
                NodeVersions.NEWEST_VERSION);
    }

    public ClusterSettings withInitialVersion(int value) {
        return new ClusterSettings(
                nodeCount,
                timeouts,
                logLimits,
                engine,
                requestTimeoutNanos,
                walLatencyNanos,
                backgroundLatencyNanos,
                inputDelayNanos,
                value);
    }

    public ClusterSettings withNodeCount(int value) {
        return new ClusterSettings(
                value,
                timeouts,
                logLimits,
                engine,
                requestTimeoutNanos,
                walLatencyNanos,
                backgroundLatencyNanos,
                inputDelayNanos,
                initialVersion);
    }

    public ClusterSettings withTimeouts(Timeouts value) {
        return withReplica(value, logLimits, engine);
    }

    public ClusterSettings withLogLimits(LogLimits value) {
        return withReplica(timeouts, value, engine);
    }

    public ClusterSettings withSnapshotLimits(SnapshotLimits value) {
        return withLogLimits(logLimits.withSnapshots(value));
    }

    public ClusterSettings withEngine(EngineOptions value) {
        return withReplica(timeouts, logLimits, value);
    }

    public ReplicaConfig createReplicaConfig(int nodeId, int maxClusterVersion) {
        return new ReplicaConfig(nodeId, nodeCount, timeouts, logLimits, maxClusterVersion);
    }

    public int getMajority() {
        return nodeCount / 2 + 1;
    }

    private ClusterSettings withReplica(Timeouts newTimeouts, LogLimits newLimits, EngineOptions newEngine) {
        return new ClusterSettings(
                nodeCount,
                newTimeouts,
                newLimits,
                newEngine,
                requestTimeoutNanos,
                walLatencyNanos,
                backgroundLatencyNanos,
                inputDelayNanos,
                initialVersion);
    }
}
