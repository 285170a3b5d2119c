package io.relaymem.consensus.apply;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.request.NamespaceHashes;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.time.ClusterClock;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * The read barrier allows a recall once the entries that it needs are submitted to the state machine. This class delays it
 * until those of its hash slot are also applied, and a linearizable one until its namespace has no overdue memory.
 */
public final class SlotReads {
    private static final int ALL_SLOTS = -1;
    private static final int MAX_WAITING_COUNT = 1 << 19;

    /** No linearizable recall returns a memory that has been due for this long. With the clock's tolerance, that is 1 s. */
    private static final long MAX_OVERDUE_MS = 1_000 - ClusterClock.STEP_THRESHOLD_MS;

    /** A recall starts to wait this much earlier, so that the state machine rarely has to refuse one that was allowed. */
    private static final long EXECUTION_MARGIN_MS = 100;

    private final ReplicaState state;
    private final ClusterClock clock;
    private final StateMachine stateMachine;
    private final BooleanSupplier isLoadingSnapshot;

    /** Each queue is roughly in the order of the required indexes, so only its first recall is checked. */
    private final Map<Integer, Queue<SlotRead>> readsBySlot = new LinkedHashMap<>();

    /** The recalls that wait for the expiry of their slot, which need not be proposed yet. */
    private final Map<Integer, Queue<SlotRead>> overdueReadsBySlot = new LinkedHashMap<>();

    private int waitingCount;

    public SlotReads(ReplicaState state, ClusterClock clock, BooleanSupplier isLoadingSnapshot) {
        this.clock = clock;
        this.state = state;
        this.stateMachine = state.getContext().ports().stateMachine();
        this.isLoadingSnapshot = isLoadingSnapshot;
        stateMachine.setOverdueTimeSource(() -> clock.estimateLatestTimeMs() - MAX_OVERDUE_MS);
    }

    /** Returns the submission that the read barrier receives in place of {@code read}. */
    public ReadSubmission wrapRead(ReadSubmission read) {
        return new SlotRead(read);
    }

    public void allowAppliedReads() {
        if (waitingCount == 0) {
            return;
        }
        releaseReads(readsBySlot, SlotRead::isApplied, SlotRead::allowUnlessOverdue);
        releaseReads(overdueReadsBySlot, waiting -> !waiting.isSlotOverdue(), waiting -> waiting.read.allow());
    }

    public void expireReads(long nowNanos) {
        waitingCount = 0;
        for (Map<Integer, Queue<SlotRead>> queues : List.of(readsBySlot, overdueReadsBySlot)) {
            queues.values().removeIf(reads -> {
                reads.removeIf(read -> read.refuseIfExpired(nowNanos));
                waitingCount += reads.size();
                return reads.isEmpty();
            });
        }
    }

    private void releaseReads(
            Map<Integer, Queue<SlotRead>> queues, Predicate<SlotRead> isReady, Consumer<SlotRead> nextStep) {
        queues.values().removeIf(reads -> {
            while (!reads.isEmpty() && isReady.test(reads.element())) {
                waitingCount--;
                reads.remove().finishWait(nextStep);
            }
            return reads.isEmpty();
        });
    }

    private long getOverdueTimeMs() {
        return clock.estimateLatestTimeMs() - MAX_OVERDUE_MS + EXECUTION_MARGIN_MS;
    }

    private final class SlotRead implements ReadSubmission {
        private final ReadSubmission read;
        private int slot;
        private long requiredIndex;

        /** Never decreases, so that a waiting recall outlasts the retention of a peer's leading time. */
        private long overdueTimeMs = Long.MIN_VALUE;

        SlotRead(ReadSubmission read) {
            this.read = read;
        }

        @Override
        public long getNamespaceHash() {
            return read.getNamespaceHash();
        }

        @Override
        public long getMinIndex() {
            return read.getMinIndex();
        }

        @Override
        public boolean namesIndex(LongPredicate condition) {
            return read.namesIndex(condition);
        }

        @Override
        public long getDeadlineNanos() {
            return read.getDeadlineNanos();
        }

        @Override
        public void refuse(Refusal refusal) {
            read.refuse(refusal);
        }

        @Override
        public void allow() {
            slot = getNamespaceHash() == ALL_NAMESPACES ? ALL_SLOTS : NamespaceHashes.getSlot(getNamespaceHash());
            requiredIndex = slot == ALL_SLOTS
                    ? state.getApplied().getClientIndex()
                    : Math.max(getMinIndex(), stateMachine.getLastChangeIndex(slot));
            if (isApplied()) {
                allowUnlessOverdue();
            } else {
                enqueueRead(readsBySlot);
            }
        }

        @Override
        public boolean mayHaveDueMemory(long timeMs) {
            return read.mayHaveDueMemory(timeMs);
        }

        void allowUnlessOverdue() {
            if (getMinIndex() < 0 && slot != ALL_SLOTS && isSlotOverdue() && mayHaveDueMemory(getOverdueTimeMs())) {
                enqueueRead(overdueReadsBySlot);
            } else {
                read.allow();
            }
        }

        boolean isSlotOverdue() {
            long nextExpiryMs = stateMachine.getNextExpiryMs(slot);
            if (nextExpiryMs == Long.MAX_VALUE) {
                return false;
            }
            overdueTimeMs = Math.max(overdueTimeMs, getOverdueTimeMs());
            return nextExpiryMs <= overdueTimeMs;
        }

        void enqueueRead(Map<Integer, Queue<SlotRead>> queues) {
            if (waitingCount == MAX_WAITING_COUNT) {
                read.refuse(Refusal.OVERLOADED);
            } else {
                queues.computeIfAbsent(slot, _ -> new ArrayDeque<>()).add(this);
                waitingCount++;
            }
        }

        boolean isApplied() {
            return stateMachine.getAppliedIndex() >= requiredIndex
                    || (slot != ALL_SLOTS && stateMachine.getAppliedIndex(slot) >= requiredIndex);
        }

        void finishWait(Consumer<SlotRead> nextStep) {
            if (state.getStatus(Layer.LEGACY) == DiskStatus.CURRENT
                    && !isLoadingSnapshot.getAsBoolean()
                    && !state.isQuarantined()) {
                nextStep.accept(this);
            } else {
                read.refuse(Refusal.RECOVERING);
            }
        }

        boolean refuseIfExpired(long nowNanos) {
            boolean isExpired = nowNanos - getDeadlineNanos() >= 0;
            if (isExpired) {
                read.refuse(Refusal.REPLICA_BEHIND);
            }
            return isExpired;
        }
    }
}
