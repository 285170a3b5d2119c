package io.relaymem.server.connection;

import java.util.concurrent.TimeUnit;

/**
 * Decides which loop serves a connection. Each loop in use costs wake-ups and makes the batches of the others smaller, so
 * connections are packed on the first loops, and spread only from a busy one. A load is the busy fraction of a loop's time. All
 * loops share an instance. See journal/loop-balancing.md.
 */
final class LoopBalancer {
    /** How often a loop with requests measures its load. */
    static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    static final int NO_LOOP = -1;

    /** Above this load, queueing raises the tail latency. */
    private static final double MAX_LOAD = 0.6;

    /**
     * A loop whose connections send one request at a time has short queues at a much higher load. Most of that load is wake-ups
     * and system calls, which its connections share better the more it has.
     */
    private static final double MAX_SHORT_BURST_LOAD = 0.9;

    private static final double MAX_PACKED_SHORT_BURST_LOAD = 1;

    /** Two loops are packed if the sum of their loads is below this. The result is lower, because wake-ups are shared. */
    private static final double MAX_PACKED_LOAD = 0.45;

    /** The same for a dedicated replica's loop, which needs room for the leader's work after an election. */
    private static final double MAX_PACKED_REPLICA_LOAD = 0.3;

    /** A move between busy loops must lower the higher load by this much, so that noise causes none. */
    private static final double MIN_GAIN = 0.1;

    /** A loop with this load may have a standing queue, which any loop with less load can shorten. */
    static final double SATURATED_LOAD = 0.95;

    private static final double MIN_SATURATED_GAIN = 0.01;

    /** A loop that has not measured its load for this long is idle. */
    private static final long MAX_LOAD_AGE_NANOS = 3 * WINDOW_NANOS;

    private final double[] loads;
    private final boolean[] hasShortBursts;
    private final long[] measuredNanos;
    private final int firstSpreadIndex;

    /** If {@code isReplicaLoopDedicated}, loop 0 serves clients only while it is not busy. */
    LoopBalancer(int loopCount, boolean isReplicaLoopDedicated, long nowNanos) {
        loads = new double[loopCount];
        hasShortBursts = new boolean[loopCount];
        measuredNanos = new long[loopCount];
        firstSpreadIndex = isReplicaLoopDedicated ? 1 : 0;
        for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
            measuredNanos[loopIndex] = nowNanos;
        }
    }

    synchronized void recordLoad(int loopIndex, double load, long nowNanos) {
        loads[loopIndex] = load;
        measuredNanos[loopIndex] = nowNanos;
    }

    /** Records whether the requests that arrived together on one connection took the loop {@code loopIndex} little time. */
    synchronized void recordBursts(int loopIndex, boolean areShort) {
        hasShortBursts[loopIndex] = areShort && loopIndex > 0;
    }

    synchronized boolean isBusy(int loopIndex) {
        return loads[loopIndex] > (hasShortBursts[loopIndex] ? MAX_SHORT_BURST_LOAD : MAX_LOAD);
    }

    /** Returns the first loop that has room for all the load of {@code sourceIndex}, if it precedes that loop. */
    synchronized int findPackingTarget(int sourceIndex, long nowNanos) {
        for (int targetIndex = 0; targetIndex < sourceIndex; targetIndex++) {
            if (getLoad(targetIndex, nowNanos) + loads[sourceIndex] < getMaxPackedLoad(sourceIndex, targetIndex)) {
                return targetIndex;
            }
        }
        return NO_LOOP;
    }

    /**
     * Returns the loop that should take a connection with {@code connectionLoad} from the busy loop {@code sourceIndex}, or
     * {@link #NO_LOOP}. The loads include that move until their loops measure them again.
     */
    synchronized int selectSpreadTarget(int sourceIndex, double connectionLoad, long nowNanos) {
        int targetIndex = NO_LOOP;
        for (int index = firstSpreadIndex; index < loads.length; index++) {
            if (index == sourceIndex) {
                continue;
            }
            if (targetIndex == NO_LOOP || getLoad(index, nowNanos) < getLoad(targetIndex, nowNanos)) {
                targetIndex = index;
            }
            if (getLoad(index, nowNanos) + connectionLoad < MAX_PACKED_LOAD) {
                break;
            }
        }
        if (targetIndex == NO_LOOP) {
            return NO_LOOP;
        }
        double targetLoad = getLoad(targetIndex, nowNanos) + connectionLoad;
        double minGain = loads[sourceIndex] >= SATURATED_LOAD ? MIN_SATURATED_GAIN : MIN_GAIN;
        if (sourceIndex >= firstSpreadIndex && targetLoad > loads[sourceIndex] - minGain) {
            return NO_LOOP;
        }
        recordMove(sourceIndex, targetIndex, connectionLoad, nowNanos);
        return targetIndex;
    }

    synchronized void recordMove(int sourceIndex, int targetIndex, double connectionLoad, long nowNanos) {
        loads[sourceIndex] -= connectionLoad;
        recordLoad(targetIndex, getLoad(targetIndex, nowNanos) + connectionLoad, nowNanos);
    }

    private double getMaxPackedLoad(int sourceIndex, int targetIndex) {
        if (targetIndex < firstSpreadIndex) {
            return MAX_PACKED_REPLICA_LOAD;
        }
        return hasShortBursts[sourceIndex] && hasShortBursts[targetIndex]
                ? MAX_PACKED_SHORT_BURST_LOAD
                : MAX_PACKED_LOAD;
    }

    private double getLoad(int loopIndex, long nowNanos) {
        return nowNanos - measuredNanos[loopIndex] > MAX_LOAD_AGE_NANOS ? 0 : loads[loopIndex];
    }
}
