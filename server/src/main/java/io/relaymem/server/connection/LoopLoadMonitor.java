package io.relaymem.server.connection;

import io.relaymem.server.clock.MonotonicClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures the load of one loop and of its connections, and starts the moves that the {@link LoopBalancer} chooses. */
public final class LoopLoadMonitor {
    /** How long another loop must have had room, and a connection must have had requests, before it is packed. */
    private static final long PACKING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The assumed share of the clients in the load of the replica's loop. The next window corrects an error. */
    private static final double REPLICA_LOOP_CLIENT_SHARE = 0.6;

    /** About three recalls with their system calls. A burst is the requests of one connection that one iteration reads. */
    private static final long MAX_SHORT_BURST_NANOS = 60_000;

    private final LoopBalancer balancer;
    private final List<RequestProcessor> processors;
    private final int loopIndex;

    /** The connections with a request in this window. */
    private final ArrayList<ConnectionMove> activeMoves = new ArrayList<>();

    private long windowStartNanos;
    private long windowBusyNanos;
    private int windowBurstCount;
    private @Nullable ConnectionMove burstMove;
    private long packableSinceNanos;

    LoopLoadMonitor(LoopBalancer balancer, List<RequestProcessor> processors, int loopIndex, long nowNanos) {
        this.balancer = balancer;
        this.processors = processors;
        this.loopIndex = loopIndex;
        windowStartNanos = nowNanos;
        packableSinceNanos = nowNanos;
    }

    /** Makes the loops of {@code processors}, which have not started, exchange connections. The first runs the replica. */
    public static void balanceLoops(List<RequestProcessor> processors, boolean isReplicaLoopDedicated) {
        if (processors.size() == 1) {
            return;
        }
        long nowNanos = MonotonicClock.getNanos();
        LoopBalancer balancer = new LoopBalancer(processors.size(), isReplicaLoopDedicated, nowNanos);
        for (int loopIndex = 0; loopIndex < processors.size(); loopIndex++) {
            processors.get(loopIndex).loadMonitor = new LoopLoadMonitor(balancer, processors, loopIndex, nowNanos);
        }
    }

    /** Counts a data request or a probe of the connection of {@code move}. */
    void countRequest(ConnectionMove move) {
        if (!move.equals(burstMove)) {
            burstMove = move;
            windowBurstCount++;
        }
        if (move.windowRequestCount++ == 0) {
            activeMoves.add(move);
        }
    }

    /** Forgets the requests of a connection that leaves the loop, so that no two loops use its fields. */
    void removeConnection(ConnectionMove move) {
        if (move.windowRequestCount > 0) {
            move.windowRequestCount = 0;
            activeMoves.remove(move);
        }
    }

    /**
     * Adds an iteration of {@code elapsedNanos}, and ends the window if it is due. CPU time instead would hide that a loop
     * which shares its CPU is saturated.
     */
    void recordIteration(long elapsedNanos, long nowNanos) {
        windowBusyNanos += elapsedNanos;
        burstMove = null;
        if (nowNanos - windowStartNanos < LoopBalancer.WINDOW_NANOS) {
            return;
        }
        double load = (double) windowBusyNanos / (nowNanos - windowStartNanos);
        windowStartNanos = nowNanos;
        balancer.recordBursts(loopIndex, windowBusyNanos < windowBurstCount * MAX_SHORT_BURST_NANOS);
        windowBusyNanos = 0;
        windowBurstCount = 0;
        balancer.recordLoad(loopIndex, load, nowNanos);

        int packingIndex = balancer.findPackingTarget(loopIndex, nowNanos);
        if (packingIndex == LoopBalancer.NO_LOOP) {
            packableSinceNanos = nowNanos;
        }
        long requestCount =
                activeMoves.stream().mapToLong(move -> move.windowRequestCount).sum();
        double loadPerRequest = load * (loopIndex == 0 ? REPLICA_LOOP_CLIENT_SHARE : 1) / Math.max(1, requestCount);
        if (balancer.isBusy(loopIndex)) {
            spreadConnections(loadPerRequest, load >= LoopBalancer.SATURATED_LOAD, nowNanos);
        } else if (nowNanos - packableSinceNanos >= PACKING_DELAY_NANOS) {
            packConnections(packingIndex, loadPerRequest, nowNanos);
        }
        activeMoves.forEach(move -> move.endWindow(nowNanos));
        activeMoves.clear();
    }

    private void spreadConnections(double loadPerRequest, boolean isSaturated, long nowNanos) {
        activeMoves.sort(Comparator.comparingInt(move -> -move.windowRequestCount));
        for (ConnectionMove move : activeMoves) {
            if (move.canBegin(nowNanos)) {
                int targetIndex =
                        balancer.selectSpreadTarget(loopIndex, move.windowRequestCount * loadPerRequest, nowNanos);
                if (targetIndex != LoopBalancer.NO_LOOP) {
                    move.beginMove(processors.get(targetIndex), isSaturated, nowNanos);
                }
            }
        }
    }

    private void packConnections(int targetIndex, double loadPerRequest, long nowNanos) {
        for (ConnectionMove move : activeMoves) {
            if (move.canBegin(nowNanos) && move.wasActiveBefore(nowNanos - PACKING_DELAY_NANOS)) {
                balancer.recordMove(loopIndex, targetIndex, move.windowRequestCount * loadPerRequest, nowNanos);
                move.beginMove(processors.get(targetIndex), /* isSaturated= */ false, nowNanos);
            }
        }
    }
}
