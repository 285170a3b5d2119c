package io.relaymem.consensus.apply;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.request.NamespaceHashes;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.DiskStatus;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * The read barrier allows a recall once the entries that it needs are submitted to the state machine. This class delays it
 * until those of its hash slot are also applied.
 */
public final class SlotReads {
    private static final int ALL_SLOTS = -1;
    private static final int MAX_WAITING_COUNT = 1 << 19;

    private final ReplicaState state;
    private final StateMachine stateMachine;
    private final BooleanSupplier isLoadingSnapshot;

    /** Each queue is roughly in the order of the required indexes, so only its first recall is checked. */
    private final Map<Integer, Queue<SlotRead>> readsBySlot = new LinkedHashMap<>();

    private int waitingCount;

    public SlotReads(ReplicaState state, BooleanSupplier isLoadingSnapshot) {
        this.state = state;
        this.stateMachine = state.getContext().ports().stateMachine();
        this.isLoadingSnapshot = isLoadingSnapshot;
    }

    /** Returns the submission that the read barrier receives in place of {@code read}. */
    public ReadSubmission wrapRead(ReadSubmission read) {
        return new SlotRead(read);
    }

    public void allowAppliedReads() {
        if (waitingCount == 0) {
            return;
        }
        readsBySlot.values().removeIf(reads -> {
            for (; !reads.isEmpty() && reads.element().isApplied(); waitingCount--) {
                reads.remove().finishWait();
            }
            return reads.isEmpty();
        });
    }

    public void expireReads(long nowNanos) {
        readsBySlot.values().removeIf(reads -> {
            reads.removeIf(read -> read.refuseIfExpired(nowNanos));
            return reads.isEmpty();
        });
        waitingCount = readsBySlot.values().stream().mapToInt(Queue::size).sum();
    }

    private final class SlotRead implements ReadSubmission {
        private final ReadSubmission read;
        private int slot;
        private long requiredIndex;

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
                read.allow();
            } else if (waitingCount == MAX_WAITING_COUNT) {
                read.refuse(Refusal.OVERLOADED);
            } else {
                readsBySlot.computeIfAbsent(slot, _ -> new ArrayDeque<>()).add(this);
                waitingCount++;
            }
        }

        boolean isApplied() {
            return stateMachine.getAppliedIndex() >= requiredIndex
                    || (slot != ALL_SLOTS && stateMachine.getAppliedIndex(slot) >= requiredIndex);
        }

        void finishWait() {
            if (state.getStatus(Layer.LEGACY) == DiskStatus.CURRENT
                    && !isLoadingSnapshot.getAsBoolean()
                    && !state.isQuarantined()) {
                read.allow();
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
