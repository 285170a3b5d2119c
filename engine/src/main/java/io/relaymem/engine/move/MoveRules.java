package io.relaymem.engine.move;

import io.relaymem.engine.move.MoveCommand.Abort;
import io.relaymem.engine.move.MoveCommand.Admit;
import io.relaymem.engine.move.MoveCommand.Begin;
import io.relaymem.engine.move.MoveCommand.Chunk;
import io.relaymem.engine.move.MoveCommand.ConfirmRestore;
import io.relaymem.engine.move.MoveCommand.ExcludeTarget;
import io.relaymem.engine.move.MoveCommand.Fence;
import io.relaymem.engine.move.MoveCommand.FinishPurge;
import io.relaymem.engine.move.MoveCommand.Inheritance;
import io.relaymem.engine.move.MoveCommand.Initialize;
import io.relaymem.engine.move.MoveCommand.Purge;
import io.relaymem.engine.move.MoveCommand.Reclaim;
import io.relaymem.engine.move.MoveCommand.Release;
import io.relaymem.engine.move.MoveCommand.RequestAbort;
import io.relaymem.engine.move.MoveCommand.Resume;
import io.relaymem.engine.move.MoveCommand.Retire;
import io.relaymem.engine.move.MoveCommand.Seal;
import io.relaymem.engine.move.MoveCommand.SetOwner;
import io.relaymem.engine.move.MoveCommand.Start;
import io.relaymem.engine.store.EngineState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies one {@link MoveCommand} to a {@link SlotTable}. The rules read nothing but the table and the entry, so they run when
 * the entry is submitted, and wait for no partition.
 */
public final class MoveRules {
    public static final int MAX_INCOMING_COUNT = 16;
    private static final int MAX_CLUSTER_COUNT = 1_024;

    private final EntryPosition position;
    private final long wallOffsetMs;
    private final List<IncomingMove> incoming;
    private final List<SlotTable.SourceKey> sourceKeys;
    private final List<String> excludedTargets;
    private final BitSet begunSlots;
    private String clusterName;
    private SlotEntries entries;
    private long ownershipIndex;
    private @Nullable OutgoingMove outgoing;
    private String lastFailure;
    private boolean isRetired;
    private long confirmationIndex;

    /** {@code position} is that of the command's entry, and {@code wallOffsetMs} is in force there. */
    public MoveRules(SlotTable table, EntryPosition position, long wallOffsetMs) {
        this.position = position;
        this.wallOffsetMs = wallOffsetMs;
        this.clusterName = table.clusterName();
        this.entries = table.entries();
        this.ownershipIndex = table.ownershipIndex();
        this.outgoing = table.outgoing();
        this.incoming = new ArrayList<>(table.incoming());
        this.sourceKeys = new ArrayList<>(table.sourceKeys());
        this.lastFailure = table.lastFailure();
        this.isRetired = table.isRetired();
        this.excludedTargets = new ArrayList<>(table.excludedTargets());
        this.confirmationIndex = table.confirmationIndex();
        this.begunSlots = (BitSet) table.begunSlots().clone();
    }

    public SlotTable getTable() {
        return new SlotTable(
                clusterName,
                entries,
                ownershipIndex,
                outgoing,
                List.copyOf(incoming),
                List.copyOf(sourceKeys),
                lastFailure,
                isRetired,
                List.copyOf(excludedTargets),
                confirmationIndex,
                (BitSet) begunSlots.clone());
    }

    public MoveStatus applyCommand(MoveCommand command) {
        if (clusterName.isEmpty() && !(command instanceof Initialize || command instanceof ConfirmRestore)) {
            return MoveStatus.BUSY;
        }
        return switch (command) {
            case Initialize initialize -> initializeTable(initialize);
            case Admit(var key) -> admitSource(key);
            case SetOwner setOwner -> setOwner(setOwner);
            case Start start when excludedTargets.contains(start.move().target()) -> MoveStatus.RETIRED;
            case Start start -> startMove(start);
            case RequestAbort(long version) -> requestAbort(version);
            case Seal(long moveId) -> sealSlots(getTable().findOutgoing(moveId));
            case Release(long moveId) -> releaseSlots(getTable().findOutgoing(moveId));
            case Resume resume -> resumeSlots(getTable().findOutgoing(resume.moveId()), resume);
            case Purge _ -> MoveStatus.OK;
            case FinishPurge(long index) -> finishPurge(index);
            case Retire _ -> retireCluster();
            case ExcludeTarget(var target) -> excludeTarget(target);
            case ConfirmRestore confirmation -> confirmRestore(confirmation);
            case Reclaim reclaim -> reclaimSlots(getTable().findOutgoing(reclaim.moveId()), reclaim);
            case Begin _ when isRetired -> MoveStatus.RETIRED;
            case Begin begin -> beginImport(begin);
            case Chunk chunk -> acceptChunk(getTable().findIncoming(chunk.moveId()), chunk);
            case Abort(var move) when !move.target().equals(clusterName) -> MoveStatus.MALFORMED;
            case Fence fence when !fence.move().target().equals(clusterName) -> MoveStatus.MALFORMED;
            case Fence fence -> fenceSlots(getTable().findIncoming(fence.move().id()), fence);
            case Abort(var move) -> abortImport(move);
        };
    }

    private MoveStatus initializeTable(Initialize command) {
        if (clusterName.isEmpty() && !command.clusterName().isEmpty()) {
            clusterName = command.clusterName();
            changeEntries(command.slots(), entry -> entry.withState(SlotState.OWNED, 0));
        }
        return MoveStatus.OK;
    }

    private MoveStatus admitSource(SlotTable.SourceKey key) {
        sourceKeys.removeIf(known -> known.cluster().equals(key.cluster()));
        if (sourceKeys.size() == MAX_CLUSTER_COUNT) {
            sourceKeys.removeFirst();
        }
        sourceKeys.add(key);
        return MoveStatus.OK;
    }

    private MoveStatus setOwner(SetOwner command) {
        OwnerHint owner = command.owner();
        boolean isThisCluster = owner.cluster().equals(clusterName);
        BitSet conflicts = entries.selectSlots(entry -> entry.version() < owner.version()
                && (isThisCluster ? entry.state() != SlotState.OWNED : entry.state() == SlotState.OWNED));
        conflicts.and(command.slots());
        if (!conflicts.isEmpty()) {
            boolean isMoving = isThisCluster
                    ? !entries.matchesAll(conflicts, entry -> entry.state() == SlotState.ABSENT)
                    : outgoing != null && outgoing.move().slots().intersects(conflicts);
            if (!command.overridesOwnership() || isMoving) {
                return isMoving ? MoveStatus.BUSY : MoveStatus.OUTDATED;
            }
            changeOwnership(
                    conflicts,
                    entry -> isThisCluster
                            ? createOwnedEntry(owner.version(), InheritedIndexes.NONE)
                            : entry.beginPurge(position.index()));
        }
        if (isThisCluster) {
            // After a restore, the slots may have left and returned in the lost history.
            changeEntries(
                    command.slots(),
                    entry -> entry.state() == SlotState.OWNED && outgoing == null
                            ? entry.withState(SlotState.OWNED, Math.max(entry.version(), owner.version()))
                            : entry);
        } else {
            discardImports(
                    other -> other.version() < owner.version() && other.slots().intersects(command.slots()));
            changeEntries(
                    command.slots(),
                    entry -> entry.state() != SlotState.OWNED
                                    && owner.version() > entry.owner().version()
                            ? entry.withOwner(owner)
                            : entry);
        }
        return MoveStatus.OK;
    }

    private MoveStatus startMove(Start command) {
        Move move = command.move();
        if (outgoing != null
                || move.slots().isEmpty()
                || move.version() <= entries.getHighestVersion()
                || !entries.matchesAll(move.slots(), entry -> entry.state() == SlotState.OWNED)) {
            return MoveStatus.OUTDATED;
        }
        lastFailure = "";
        beginAttempt(move, command.maxBytesPerSecond());
        return MoveStatus.OK;
    }

    private void beginAttempt(Move move, long maxBytesPerSecond) {
        outgoing = new OutgoingMove(move, maxBytesPerSecond, /* isAbortRequested= */ false, null);
        changeEntries(move.slots(), entry -> entry.withState(SlotState.OWNED, move.version()));
    }

    private MoveStatus requestAbort(long version) {
        if (outgoing == null || outgoing.move().version() > version) {
            return MoveStatus.OUTDATED;
        }
        outgoing = new OutgoingMove(
                outgoing.move(), outgoing.maxBytesPerSecond(), /* isAbortRequested= */ true, outgoing.seal());
        return MoveStatus.OK;
    }

    private MoveStatus sealSlots(@Nullable OutgoingMove record) {
        if (record == null || record.isAbortRequested()) {
            return MoveStatus.OUTDATED;
        }
        if (record.seal() == null) {
            outgoing = new OutgoingMove(
                    record.move(), record.maxBytesPerSecond(), /* isAbortRequested= */ false, position);
            changeOwnership(record.move().slots(), entry -> entry.withState(SlotState.SEALED, entry.version()));
        }
        return MoveStatus.OK;
    }

    private MoveStatus releaseSlots(@Nullable OutgoingMove record) {
        if (record == null || record.seal() == null) {
            return MoveStatus.OUTDATED;
        }
        OwnerHint target = new OwnerHint(record.move().target(), record.move().version());
        outgoing = null;
        changeOwnership(record.move().slots(), entry -> entry.withOwner(target).beginPurge(position.index()));
        return MoveStatus.OK;
    }

    private MoveStatus resumeSlots(@Nullable OutgoingMove record, Resume command) {
        if (record == null || (record.seal() != null && !command.isFenceExcluded())) {
            return MoveStatus.OUTDATED;
        }
        Move move = record.move();
        if (record.seal() != null) {
            changeOwnership(move.slots(), entry -> entry.withState(SlotState.OWNED, entry.version()));
        }
        if (command.nextMoveId() == 0 || record.isAbortRequested()) {
            outgoing = null;
            lastFailure = record.isAbortRequested() ? "an operator aborted the move" : command.failure();
        } else {
            long version = entries.getHighestVersion() + 1;
            beginAttempt(
                    new Move(command.nextMoveId(), version, move.source(), move.target(), move.slots()),
                    record.maxBytesPerSecond());
        }
        return MoveStatus.OK;
    }

    private MoveStatus finishPurge(long scanIndex) {
        changeEntries(
                entries.selectSlots(entry -> entry.state() == SlotState.PURGING && entry.sinceIndex() <= scanIndex),
                entry -> new SlotEntry(SlotState.ABSENT, entry.version(), 0, entry.owner(), entry.inherited()));
        return MoveStatus.OK;
    }

    private MoveStatus retireCluster() {
        BitSet usedSlots =
                entries.selectSlots(entry -> entry.state() != SlotState.ABSENT && entry.state() != SlotState.PURGING);
        if (!usedSlots.isEmpty()) {
            return MoveStatus.BUSY;
        }
        isRetired = true;
        return MoveStatus.OK;
    }

    private MoveStatus excludeTarget(String target) {
        excludedTargets.remove(target);
        if (excludedTargets.size() == MAX_CLUSTER_COUNT) {
            excludedTargets.removeFirst();
        }
        excludedTargets.add(target);
        return outgoing != null && outgoing.move().target().equals(target)
                ? requestAbort(outgoing.move().version())
                : MoveStatus.OK;
    }

    private MoveStatus confirmRestore(ConfirmRestore command) {
        if (!getTable().isUnconfirmed(command.backupIndex())) {
            return MoveStatus.OUTDATED;
        }
        var _ = initializeTable(command.initialization());
        confirmationIndex = position.index();
        begunSlots.clear();
        discardImports(_ -> true);
        applyFindings(entries.selectSlots(SlotEntry::holdsData), command.findings(), "the cluster was restored");
        return MoveStatus.OK;
    }

    private MoveStatus reclaimSlots(@Nullable OutgoingMove record, Reclaim command) {
        EntryPosition sealEntry = record == null ? null : record.seal();
        if (record == null || sealEntry == null) {
            return MoveStatus.OUTDATED;
        }
        if (position.index() < command.minIndex()) {
            return MoveStatus.TOO_EARLY;
        }
        InheritedIndexes.Range lostRange = new InheritedIndexes.Range(sealEntry.index() + 1, position.index() - 1);
        changeEntries(record.move().slots(), entry -> entry.withLostRange(lostRange));
        applyFindings(record.move().slots(), command.findings(), "the target was lost");
        return MoveStatus.OK;
    }

    /** Ends the outgoing move, and serves or deletes each of {@code slots}. */
    private void applyFindings(BitSet slots, OwnerCheckResult findings, String reason) {
        lastFailure = outgoing == null ? lastFailure : reason;
        outgoing = null;
        BitSet keptSlots = (BitSet) slots.clone();
        for (OwnerCheckResult.Transfer transfer : findings.transfers()) {
            BitSet transferredSlots = (BitSet) transfer.slots().clone();
            transferredSlots.and(keptSlots);
            keptSlots.andNot(transferredSlots);
            changeEntries(
                    transferredSlots, entry -> entry.withOwner(transfer.owner()).beginPurge(position.index()));
        }
        changeOwnership(keptSlots, entry -> entry.withState(SlotState.OWNED, findings.version()));
    }

    private MoveStatus beginImport(Begin command) {
        Move move = command.move();
        if (getTable().findIncoming(move.id()) != null) {
            return MoveStatus.OK;
        }
        if (!move.target().equals(clusterName)
                || !entries.matchesAll(move.slots(), entry -> entry.version() < move.version())) {
            return MoveStatus.OUTDATED;
        }
        // A source has one move at a time, and a slot one owner, so these have ended without a message to this cluster.
        discardImports(other -> other.version() < move.version()
                && (other.source().equals(move.source()) || other.slots().intersects(move.slots())));
        if (incoming.size() == MAX_INCOMING_COUNT
                || !entries.matchesAll(move.slots(), entry -> entry.state() == SlotState.ABSENT)) {
            return MoveStatus.BUSY;
        }
        long timeShiftMs = command.wallOffsetMs() - wallOffsetMs;
        if (Math.abs(command.source().timestampMs() + timeShiftMs - position.timestampMs())
                > command.clockToleranceMs()) {
            return MoveStatus.CLOCK_DIFFERENCE;
        }
        begunSlots.or(move.slots());
        incoming.add(new IncomingMove(move, timeShiftMs, Collections.nCopies(EngineState.PARTITION_COUNT, 0L)));
        changeEntries(move.slots(), entry -> entry.withState(SlotState.IMPORTING, move.version()));
        return MoveStatus.OK;
    }

    private void discardImports(Predicate<Move> condition) {
        List.copyOf(incoming).stream()
                .filter(record -> condition.test(record.move()))
                .forEach(this::discardImport);
    }

    private MoveStatus acceptChunk(@Nullable IncomingMove record, Chunk chunk) {
        if (record == null) {
            return MoveStatus.OUTDATED;
        }
        long chunkCount = record.chunkCounts().get(chunk.partition());
        if (chunk.sequence() != chunkCount) {
            return chunk.sequence() < chunkCount ? MoveStatus.DUPLICATE : MoveStatus.OUTDATED;
        }
        // A snapshot at this index would omit a higher version.
        if (position.index() <= chunk.sourceIndex()) {
            return MoveStatus.TOO_EARLY;
        }
        incoming.set(incoming.indexOf(record), record.withNextChunk(chunk.partition()));
        return MoveStatus.OK;
    }

    private MoveStatus fenceSlots(@Nullable IncomingMove record, Fence fence) {
        if (record == null || !record.chunkCounts().equals(fence.chunkCounts())) {
            return abortImport(fence.move());
        }
        EntryPosition seal = fence.seal();
        if (position.index() <= seal.index()
                || position.epoch() <= seal.epoch()
                || (fence.hasExpiringMemories()
                        && position.timestampMs() < seal.timestampMs() + record.timeShiftMs())) {
            return MoveStatus.TOO_EARLY;
        }
        incoming.remove(record);
        Move move = record.move();
        changeOwnership(move.slots(), _ -> createOwnedEntry(move.version(), InheritedIndexes.NONE));
        for (Inheritance inheritance : fence.inheritances()) {
            BitSet slots = (BitSet) inheritance.slots().clone();
            slots.and(move.slots());
            changeEntries(slots, _ -> createOwnedEntry(move.version(), inheritance.indexes()));
        }
        return MoveStatus.FENCED;
    }

    private MoveStatus abortImport(Move move) {
        IncomingMove record = getTable().findIncoming(move.id());
        if (record != null) {
            discardImport(record);
        } else if (getTable().hasFenced(move)) {
            return MoveStatus.FENCED;
        } else {
            // A delayed Begin would leave an import that nobody ends.
            changeEntries(
                    move.slots(),
                    entry -> entry.state() == SlotState.ABSENT
                            ? entry.withState(SlotState.ABSENT, Math.max(entry.version(), move.version()))
                            : entry);
        }
        return move.slots().stream().allMatch(begunSlots::get) ? MoveStatus.ABORTED : MoveStatus.FORGOTTEN;
    }

    private void discardImport(IncomingMove record) {
        incoming.remove(record);
        changeEntries(record.move().slots(), entry -> entry.beginPurge(position.index()));
    }

    private SlotEntry createOwnedEntry(long version, InheritedIndexes inherited) {
        return new SlotEntry(SlotState.OWNED, version, position.index(), OwnerHint.NONE, inherited);
    }

    private void changeOwnership(BitSet slots, UnaryOperator<SlotEntry> change) {
        ownershipIndex = position.index();
        changeEntries(slots, change);
    }

    private void changeEntries(BitSet slots, UnaryOperator<SlotEntry> change) {
        entries = entries.replaceEntries(slots, change);
    }
}
