package io.relaymem.engine.move;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A step of a slot move, which a cluster's log stores like a write. Each may be delayed and repeated without harm: it names the
 * move or the version that it expects. {@link MoveRules} has their effects, and {@link MoveCodec} their encoding.
 */
public sealed interface MoveCommand {
    /** Gives an uninitialized table the slots of the node's configuration. */
    record Initialize(String clusterName, BitSet slots) implements MoveCommand {}

    /** Lets another cluster send moves. */
    record Admit(SlotTable.SourceKey key) implements MoveCommand {}

    /**
     * Records who owns {@code slots}. With {@code overridesOwnership}, a higher version also takes the slots from this cluster
     * or gives them to it, empty. Only a restore makes that necessary.
     */
    record SetOwner(BitSet slots, OwnerHint owner, boolean overridesOwnership) implements MoveCommand {}

    /** Records an outgoing move. */
    record Start(Move move, long maxBytesPerSecond) implements MoveCommand {}

    /** Asks to end the outgoing move, unless its target has fenced or its version is above {@code version}. */
    record RequestAbort(long version) implements MoveCommand {}

    /** Stops the writes and recalls of the moving slots. Its entry counts as a write to every namespace. */
    record Seal(long moveId) implements MoveCommand {}

    /** Gives up the sealed slots. Only the target's answer {@link MoveStatus#FENCED} justifies it. */
    record Release(long moveId) implements MoveCommand {}

    /**
     * Ends an attempt that was not fenced, and keeps the slots.
     *
     * @param isFenceExcluded whether the target has answered {@link MoveStatus#ABORTED}, or the attempt's only sender knows
     *     that it sends no fence; otherwise sealed slots stay sealed
     * @param nextMoveId the id of the next attempt, or 0 to end the move with {@code failure}
     */
    record Resume(long moveId, boolean isFenceExcluded, long nextMoveId, String failure) implements MoveCommand {}

    /** Deletes namespaces of purging slots in one partition. */
    record Purge(int partition, List<ByteBuffer> names) implements MoveCommand {}

    /** Declares that no namespace remains in the slots that were purging at {@code index}. */
    record FinishPurge(long index) implements MoveCommand {}

    /** Promises to accept no move any more, unless the cluster owns or imports a slot. */
    record Retire() implements MoveCommand {}

    /** Promises to start no move to {@code target} any more, and asks to end a running one. */
    record ExcludeTarget(String target) implements MoveCommand {}

    /** Ends the moves of the restored backup of {@code backupIndex}, and keeps its slots except those that have another owner. */
    record ConfirmRestore(Initialize initialization, long backupIndex, OwnerCheckResult findings)
            implements MoveCommand {}

    /**
     * Takes back the sealed slots of a move whose target is lost, except those that have another owner. Only an operator, or the
     * target's answer {@link MoveStatus#FORGOTTEN}, can tell that.
     *
     * @param minIndex above every index that the target may have assigned
     */
    record Reclaim(long moveId, long minIndex, OwnerCheckResult findings) implements MoveCommand {}

    /** The commands that the source sends to the target. */
    sealed interface ForTarget extends MoveCommand {}

    /** Records an incoming move, if the wall clock at the present position of the {@code source} is within the tolerance of this entry's. */
    record Begin(Move move, EntryPosition source, long wallOffsetMs, long clockToleranceMs) implements ForTarget {}

    /**
     * Changes the copy in one partition.
     *
     * @param sequence the number of earlier chunks of the partition
     * @param sourceIndex at least each version in {@code frames}, which must be below the index of this entry
     * @param digest if the copy is now up to date, what the partition's moving slots must sum to
     */
    record Chunk(
            long moveId,
            int partition,
            long sequence,
            long sourceIndex,
            @Nullable Long digest,
            ByteBuffer frames) implements ForTarget {}

    /**
     * Takes over the slots, if exactly {@code chunkCounts} chunks were applied, and this entry is above the source's {@code seal}.
     *
     * @param seal the seal's epoch and index, with the source's latest timestamp
     * @param hasExpiringMemories whether the time must be above the seal's too, so that no expired memory returns
     * @param latestRequestTimeMs at least the time in each UUIDv7 request id of the slots
     */
    record Fence(
            Move move,
            List<Long> chunkCounts,
            EntryPosition seal,
            boolean hasExpiringMemories,
            long latestRequestTimeMs,
            List<Inheritance> inheritances)
            implements ForTarget {}

    /** What the target inherits for some of the moving slots. */
    record Inheritance(BitSet slots, InheritedIndexes indexes) {}

    /** Promises that {@code move} will never be fenced, unless it has been. */
    record Abort(Move move) implements ForTarget {}
}
