package io.relaymem.consensus.state;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.log.Entry;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.ExpirySlots;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.view.LastWriteTable;
import io.relaymem.consensus.view.Membership;
import io.relaymem.consensus.view.ReportView;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Maintains the {@link ReportView}, from which other threads answer probes without the replica. */
public final class ReportPublisher {
    private static final int CHUNK_BYTES_PER_BUCKET = 16;
    private static final long UNCHANGED = Long.MAX_VALUE;
    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;
    private static final Layer[] LAYERS = Layer.values();

    private final ReplicaState state;
    private final LastWriteTable durableWrites;
    private final LastWriteTable committedWrites;

    /** For each layer, the index after which its log has changed since the last sync request. */
    private final long[] unchangedIndexes = {UNCHANGED, UNCHANGED};

    /** For each layer, the index through which {@link #committedWrites} covers its log. */
    private final long[] coveredCommitIndexes = new long[LAYERS.length];

    private long durableEndIndex;
    private long roundTripNanos;

    /** Saves the search for a jump while the logs are known to have none. */
    private boolean mayHoldUnappliedJump = true;

    private volatile @Nullable ReportView view;

    ReportPublisher(ReplicaState state) {
        int bucketCount =
                Integer.highestOneBit(state.getContext().getLimits().chunkBytes() / CHUNK_BYTES_PER_BUCKET + 1);
        this.state = state;
        this.durableWrites = new LastWriteTable(bucketCount);
        this.committedWrites = new LastWriteTable(bucketCount);
    }

    /** Returns null while this node must not report. Any thread may call it. */
    public @Nullable ReportView getView() {
        return view;
    }

    public void setRoundTripNanos(long value) {
        roundTripNanos = value;
    }

    /** Publishes the present state. A leader must call it before any node can learn of a new commit. */
    public void publishView() {
        for (Layer layer : LAYERS) {
            long commitIndex = state.getLayer(layer).getCommitIndex();
            if (commitIndex > coveredCommitIndexes[layer.ordinal()]) {
                coverEntries(committedWrites, layer, coveredCommitIndexes[layer.ordinal()], commitIndex);
                coveredCommitIndexes[layer.ordinal()] = commitIndex;
            }
        }
        ReportView next = mayReport()
                ? new ReportView(
                        computeContextHash(),
                        state.getDurableMembership().voterMask(),
                        isEstablishedLeader(),
                        durableEndIndex,
                        roundTripNanos,
                        state.getApplied().getNumbering(),
                        durableWrites,
                        committedWrites)
                : null;
        // An unchanged view stays in the readers' caches.
        if (!Objects.equals(next, view)) {
            view = next;
        }
    }

    /** All recovered entries are durable. Their end counts as a write to every namespace. */
    void coverRecoveredState() {
        durableEndIndex = getEndIndex();
        durableWrites.raiseGlobalBound(durableEndIndex);
    }

    void onLogChanged(Layer layer, long previousIndex) {
        unchangedIndexes[layer.ordinal()] = Math.min(unchangedIndexes[layer.ordinal()], previousIndex);
    }

    /** Returns the action that reports the changes so far as durable. It must run before anything else treats them so. */
    Runnable prepareSync() {
        long[] previousIndexes = unchangedIndexes.clone();
        long[] lastIndexes = new long[LAYERS.length];
        for (Layer layer : LAYERS) {
            lastIndexes[layer.ordinal()] = state.getLog(layer).getLastIndex();
            unchangedIndexes[layer.ordinal()] = UNCHANGED;
        }
        long endIndex = getEndIndex();
        return () -> {
            for (Layer layer : LAYERS) {
                coverEntries(durableWrites, layer, previousIndexes[layer.ordinal()], lastIndexes[layer.ordinal()]);
            }
            durableEndIndex = endIndex;
            publishView();
        };
    }

    /** Skips entries that were truncated meanwhile: no acknowledgement of those can lead to a commit. */
    private void coverEntries(LastWriteTable table, Layer layer, long previousIndex, long maxIndex) {
        EntryLog log = state.getLog(layer);
        long baseIndex = log.getBase().index();
        if (previousIndex <= baseIndex) {
            table.raiseGlobalBound(toHistoryIndex(layer, baseIndex));
        }
        long lastIndex = Math.min(maxIndex, log.getLastIndex());
        for (long index = Math.max(previousIndex, baseIndex); index < lastIndex; index++) {
            long writeKey = log.findWriteKey(index + 1);
            if (writeKey == 0) {
                coverEntry(table, log.getEntry(index + 1), toHistoryIndex(layer, index + 1));
            } else {
                table.raiseNamespaceBound(writeKey, toHistoryIndex(layer, index + 1));
            }
        }
    }

    private void coverEntry(LastWriteTable table, Entry entry, long historyIndex) {
        switch (entry.getType()) {
            case WRITE -> {
                if (entry.getKey() == ReadSubmission.ALL_NAMESPACES) {
                    table.raiseGlobalBound(historyIndex);
                } else {
                    table.raiseNamespaceBound(entry.getKey(), historyIndex);
                }
            }
            case EXPIRE -> {
                int[] slots = ExpirySlots.decodeSlots(entry);
                if (slots.length == 0) {
                    table.raiseGlobalBound(historyIndex);
                }
                for (int slot : slots) {
                    table.raiseSlotBound(slot, historyIndex);
                }
            }
            // A fence commits legacy entries without the legacy commit index.
            case WALL_OFFSET, FENCE -> table.raiseGlobalBound(historyIndex);
            case INDEX_JUMP -> mayHoldUnappliedJump = true;
            default -> {}
        }
    }

    private long getEndIndex() {
        Position end = state.getEnd();
        return toHistoryIndex(end.layer(), end.index());
    }

    /** Returns 0 for a Raft entry before the fence, which is not part of the history. */
    private long toHistoryIndex(Layer layer, long index) {
        Fence fence = state.getFence();
        if (layer == Layer.LEGACY) {
            return index;
        }
        return fence == null || index < fence.position().index() ? 0 : fence.toHistoryIndex(index);
    }

    private boolean mayReport() {
        // The client indexes of the entries after a jump are unknown until it is applied.
        mayHoldUnappliedJump = mayHoldUnappliedJump
                && (holdsUnappliedJump(Layer.RAFT)
                        || (!state.getApplied().hasFence() && holdsUnappliedJump(Layer.LEGACY)));
        return !mayHoldUnappliedJump
                && state.getDurableMembership().isVoter(state.getContext().getNodeId())
                && !state.getDurableMembership().isExcluded(state.getContext().getNodeId())
                && state.getDurableLegacyStatus() == DiskStatus.CURRENT
                && state.getHardState().legacyStatus() == DiskStatus.CURRENT
                && !state.isQuarantined()
                && !state.getOrigins().isUnconfirmed();
    }

    private boolean holdsUnappliedJump(Layer layer) {
        long appliedIndex = state.getLayer(layer).getAppliedIndex();
        return state.getLog(layer).findControlEntry(EntryType.INDEX_JUMP, 0, appliedIndex) != 0;
    }

    private boolean isEstablishedLeader() {
        Position applied = state.getApplied().getPosition();
        Position durableEnd = state.getDurableEnd();
        return state.isLeader(applied.layer())
                && applied.epoch() == state.getEpoch(applied.layer())
                && applied.layer() == durableEnd.layer()
                && applied.epoch() == durableEnd.epoch();
    }

    private long computeContextHash() {
        Position durableEnd = state.getDurableEnd();
        Membership membership = state.getDurableMembership();
        long hash = mixHash(membership.countVoters(), (long) state.getReportedVoterMask() << Integer.SIZE);
        hash = mixHash(hash, durableEnd.layer().ordinal());
        hash = mixHash(hash, durableEnd.epoch());
        hash = mixHash(hash, state.getOrigins().getOwnOrigin().backupId());
        hash = mixHash(hash, state.getApplied().getHistory().getLastHash());
        HardState hardState = state.getHardState();
        for (int mask = membership.voterMask(); mask != 0; mask &= mask - 1) {
            int nodeId = Integer.numberOfTrailingZeros(mask);
            hash = mixHash(hash, hardState.diskGenerations().getGeneration(nodeId));
            hash = mixHash(hash, hashGeneration(hardState.generations().getGeneration(nodeId)));
        }
        return hash;
    }

    private static long hashGeneration(Generation generation) {
        return ((long) generation.number() << Integer.SIZE)
                + generation.address().hashCode();
    }

    private static long mixHash(long hash, long value) {
        long product = (hash + value) * HASH_MULTIPLIER;
        return product ^ (product >>> Integer.SIZE);
    }
}
