package io.relaymem.client.core;

import io.relaymem.api.ErrorCode;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the slow scans of one cluster from delaying other requests. Each namespace that has them gets its own queue and
 * concurrency limit. The newest scan starts first, so that under overload the started ones still meet their deadlines.
 * See journal/client-isolation.md.
 */
final class SlowNamespaces {
    private static final int SLOT_COUNT = 512;
    private static final int MIN_SCANS_PER_NODE = 2;

    /** Exceeds an election after the leader's connections have closed. */
    private static final long ELECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    static final AttemptError QUEUED =
            new AttemptError(ErrorCode.OVERLOADED, "the namespace gets more slow scans than the nodes can serve", 0);

    /** A namespace has one of two adjacent slots. */
    private final @Nullable NamespaceScans[] slots = new NamespaceScans[SLOT_COUNT];

    /** The namespaces that have waiting calls, in the order of their turns. */
    private final ArrayDeque<NamespaceScans> backlog = new ArrayDeque<>();

    private final HedgePolicy hedgePolicy;
    private final List<RemoteNode> nodes;
    private long electionEndNanos;

    static {
        // Otherwise the first slow scan would discard the compiled code that sends and ends every attempt.
        var _ = new NamespaceScans(0, 0);
    }

    SlowNamespaces(List<RemoteNode> nodes, HedgePolicy hedgePolicy, long nowNanos) {
        electionEndNanos = nowNanos;
        this.nodes = nodes;
        this.hedgePolicy = hedgePolicy;
    }

    /** During an election, the recalls of namespaces with an undecided write are overtaken too. */
    void recordConnectionLoss(long nowNanos) {
        electionEndNanos = nowNanos + ELECTION_NANOS;
    }

    boolean hasWaitingCalls() {
        return !backlog.isEmpty();
    }

    boolean isSlow(Call call) {
        return findSlowScans(call) != null;
    }

    private @Nullable NamespaceScans findSlowScans(Call call) {
        NamespaceScans scans = call.scan ? findScans(call.namespaceHash) : null;
        return scans != null && isSlow(scans) ? scans : null;
    }

    private @Nullable NamespaceScans findScans(long namespaceHash) {
        int slot = findSlot(namespaceHash);
        return slot < 0 ? null : slots[slot];
    }

    private int findSlot(long namespaceHash) {
        int first = getFirstSlot(namespaceHash);
        for (int slot = first; slot <= first + 1; slot++) {
            NamespaceScans scans = slots[slot];
            if (scans != null && scans.namespaceHash == namespaceHash) {
                return slot;
            }
        }
        return -1;
    }

    private static int getFirstSlot(long namespaceHash) {
        return (int) namespaceHash & (SLOT_COUNT - 2);
    }

    private boolean isSlow(NamespaceScans scans) {
        return scans.getPeakLatencyNanos() > hedgePolicy.getSlowScanNanos();
    }

    /** Queues {@code call} if it is a slow scan. One with an open attempt keeps the class in which that was counted. */
    boolean tryEnqueueCall(Call call) {
        if (call.inFlightCount > 0) {
            return false;
        }
        NamespaceScans scans = findSlowScans(call);
        call.namespaceScans = scans;
        if (scans == null) {
            return false;
        }
        if (!scans.inBacklog) {
            backlog.addLast(scans);
            scans.inBacklog = true;
        }
        scans.waitingCalls.addLast(call);
        if (call.lastRefusal == null && !scans.isIdleOnNodes()) {
            call.lastRefusal = QUEUED;
        }
        return true;
    }

    /** Passes the calls of the namespaces that are no longer slow to {@code queue}, oldest first. */
    void releaseFastCalls(Consumer<Call> queue) {
        for (NamespaceScans scans : backlog) {
            while (!isSlow(scans) && !scans.waitingCalls.isEmpty()) {
                Call call = scans.waitingCalls.removeFirst();
                if (call.inFlightCount == 0) {
                    call.namespaceScans = null;
                }
                queue.accept(call);
            }
        }
    }

    /** Passes the calls that may start to {@code sender}, one of each namespace in turn, until it returns false. */
    void sendCalls(Predicate<Call> sender, long nowNanos) {
        for (int blockedCount = 0; blockedCount < backlog.size(); ) {
            NamespaceScans scans = backlog.getFirst();
            while (!scans.waitingCalls.isEmpty() && scans.waitingCalls.getFirst().finished) {
                scans.waitingCalls.removeFirst();
            }
            Call call = scans.waitingCalls.pollLast();
            boolean started = call != null && (call.finished || scans.canStart(call, nowNanos));
            if (call != null && (!started || (!call.finished && !sender.test(call)))) {
                scans.waitingCalls.addLast(call);
                if (started) {
                    return;
                }
            }
            backlog.removeFirst();
            scans.inBacklog = !scans.waitingCalls.isEmpty();
            if (scans.inBacklog) {
                backlog.addLast(scans);
                blockedCount = started ? 0 : blockedCount + 1;
            }
        }
    }

    /** Passes the oldest calls of the longest queues to {@code action} while over {@code maxWaitingCount} wait. */
    void removeExcessCalls(int maxWaitingCount, Consumer<Call> action) {
        int waitingCount = 0;
        for (NamespaceScans scans : backlog) {
            waitingCount += scans.waitingCalls.size();
        }
        for (; waitingCount > maxWaitingCount; waitingCount--) {
            action.accept(backlog.stream()
                    .max(Comparator.comparingInt(scans -> scans.waitingCalls.size()))
                    .orElseThrow()
                    .waitingCalls
                    .removeFirst());
        }
        if (maxWaitingCount == 0) {
            backlog.clear();
        }
    }

    /**
     * Records an attempt that ended with a result, or else with {@code OVERLOADED}. Returns true if it was a slow scan,
     * which says nothing about its node.
     *
     * @param overtakingNanos how much later a recall was sent that has already been served on the same connection
     */
    boolean recordAttempt(Attempt attempt, long overtakingNanos, boolean served, long nowNanos) {
        Call call = attempt.call();
        if (!call.scan) {
            return false;
        }
        NamespaceScans scans = findScans(call.namespaceHash);
        // The latency alone would also select the scans that waited in the queue of a busy node.
        if (scans == null
                && overtakingNanos > hedgePolicy.getSlowScanNanos()
                && attempt.sentNanos() - electionEndNanos >= 0) {
            scans = tryAddScans(call.namespaceHash, attempt.sentNanos());
        }
        if (scans == null) {
            return false;
        }
        scans.recordScan(served, attempt.sentNanos(), MIN_SCANS_PER_NODE * nodes.size(), nowNanos);
        if (!isSlow(scans)) {
            // Its waiting calls are released together. If that slowed them, the old limit would start the next backlog.
            slots[findSlot(call.namespaceHash)] = null;
        }
        return isSlow(scans);
    }

    /** Uses a free slot, or else that of an idle namespace. */
    private @Nullable NamespaceScans tryAddScans(long namespaceHash, long firstSentNanos) {
        int slot = getFirstSlot(namespaceHash);
        NamespaceScans first = slots[slot];
        if (first != null && (slots[slot + 1] == null || !first.isIdle())) {
            slot++;
        }
        NamespaceScans previous = slots[slot];
        if (previous != null && !previous.isIdle()) {
            return null;
        }
        slots[slot] = new NamespaceScans(namespaceHash, firstSentNanos);
        return slots[slot];
    }
}
