package io.relaymem.engine.move;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.HashSlots;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import io.relaymem.engine.query.ListCursor;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's replicated record of its slots and moves, as of the last <em>submitted</em> entry. An instance is immutable. Until
 * the cluster first takes part in a move, the table is {@link #UNINITIALIZED}, and the node's configuration decides instead.
 *
 * @param ownershipIndex the index of the last entry that added or removed an owned or sealed slot
 * @param sourceKeys the clusters that may send moves
 * @param lastFailure why the last outgoing move ended without its fence, or an empty text
 * @param isRetired whether the cluster accepts no move any more, so that its files can be deleted
 * @param excludedTargets the clusters to which no move starts, because they were removed while they did not answer
 * @param confirmationIndex the index of the last {@link MoveCommand.ConfirmRestore}, or 0
 * @param begunSlots the slots of the imports that have begun since then; nobody changes the instance
 */
public record SlotTable(
        String clusterName,
        SlotEntries entries,
        long ownershipIndex,
        @Nullable OutgoingMove outgoing,
        List<IncomingMove> incoming,
        List<SourceKey> sourceKeys,
        String lastFailure,
        boolean isRetired,
        List<String> excludedTargets,
        long confirmationIndex,
        BitSet begunSlots) {
    public static final SlotTable UNINITIALIZED =
            new SlotTable("", SlotEntries.ABSENT, 0, null, List.of(), List.of(), "", false, List.of(), 0, new BitSet());

    /** The hash of the key with which the nodes of {@code cluster} authenticate their moves. */
    public record SourceKey(String cluster, String keyHash) {}

    public boolean isInitialized() {
        return !clusterName.isEmpty();
    }

    /** Returns whether the table stems from the restored backup of {@code backupIndex}, which is not positive without a restore. */
    public boolean isUnconfirmed(long backupIndex) {
        return backupIndex > 0 && confirmationIndex <= backupIndex;
    }

    /** Returns whether the cluster applies writes to {@code slot}. */
    public boolean isOwned(int slot) {
        return !isInitialized() || entries.getEntry(slot).state() == SlotState.OWNED;
    }

    public boolean isSealed(int slot) {
        return entries.getEntry(slot).state() == SlotState.SEALED;
    }

    /** Returns whether a recall may return the state of {@code slot} at {@code index}, which was read before this table. */
    public boolean isServed(int slot, long index) {
        return isOwned(slot) && index >= entries.getEntry(slot).sinceIndex();
    }

    /** Throws {@link RequestException} unless {@link #isServed} holds and no earlier owner has lost an index of {@code request}. */
    public void requireServed(RecallRequest request, int slot, long index) {
        if (!isInitialized()) {
            return;
        }
        if (!isServed(slot, index)) {
            throw isOwned(slot)
                    ? new RequestException(
                            ErrorCode.REPLICA_BEHIND, "this node is still applying the move of slot " + slot)
                    : new RequestException(ErrorCode.WRONG_CLUSTER, "this cluster does not own slot " + slot);
        }
        InheritedIndexes inherited = entries.getEntry(slot).inherited();
        if (!inherited.lostRanges().isEmpty() && ListCursor.namesIndex(request, inherited::isLost)) {
            throw new RequestException(
                    ErrorCode.INDEX_LOST,
                    "min_index or cursor stems from a history that a restore of the slot's earlier cluster discarded");
        }
    }

    /**
     * Throws {@link RequestException} unless the owned slots are exactly those whose namespaces the cluster had at {@code index},
     * which was read before this table.
     */
    public void requireSettled(long index) {
        if (index < ownershipIndex || (outgoing != null && outgoing.seal() != null)) {
            throw new RequestException(ErrorCode.REPLICA_BEHIND, "slots are changing their cluster");
        }
    }

    /** Returns all slots if the table is not initialized. */
    public BitSet getOwnedSlots() {
        BitSet slots = entries.selectSlots(SlotState.OWNED);
        if (!isInitialized()) {
            slots.set(0, HashSlots.SLOT_COUNT);
        }
        return slots;
    }

    /**
     * Like {@link ListCursor#namesIndex}, without the indexes that earlier owners of the request's slot assigned. This cluster's
     * restores cannot have lost those.
     */
    public boolean namesOwnIndex(RecallRequest request, LongPredicate condition) {
        long lastInheritedIndex = request instanceof RecallRequest.ListNamespaces
                ? 0
                : entries.getEntry(HashSlots.computeSlot(request.namespace()))
                        .inherited()
                        .lastIndex();
        return ListCursor.namesIndex(request, index -> index > lastInheritedIndex && condition.test(index));
    }

    /** While the source is sealed, nobody else chooses a version. So a higher one shows that this cluster had fenced. */
    public boolean hasFenced(Move move) {
        return move.target().equals(clusterName)
                && entries.matchesAll(
                        move.slots(),
                        entry -> entry.version() > move.version()
                                || (entry.version() == move.version() && entry.state() == SlotState.OWNED));
    }

    public @Nullable IncomingMove findIncoming(long moveId) {
        return incoming.stream()
                .filter(record -> record.move().id() == moveId)
                .findFirst()
                .orElse(null);
    }

    public @Nullable OutgoingMove findOutgoing(long moveId) {
        return outgoing != null && outgoing.move().id() == moveId ? outgoing : null;
    }

    byte[] encode() {
        FieldWriter output = new FieldWriter().putText(clusterName);
        entries.encode(output);
        return output.putLong(ownershipIndex)
                .putOptional(outgoing, OutgoingMove::encode)
                .putList(incoming, IncomingMove::encode)
                .putList(
                        sourceKeys, (key, writer) -> writer.putText(key.cluster).putText(key.keyHash))
                .putText(lastFailure)
                .putFlag(isRetired)
                .putList(excludedTargets, (name, writer) -> writer.putText(name))
                .putLong(confirmationIndex)
                .putSlots(begunSlots)
                .toArray();
    }

    static SlotTable decode(ByteBuffer bytes) {
        FieldReader input = new FieldReader(bytes);
        return new SlotTable(
                input.getText(),
                SlotEntries.decode(input),
                input.getLong(),
                input.getOptional(OutgoingMove::decode),
                input.getList(IncomingMove::decode),
                input.getList(reader -> new SourceKey(reader.getText(), reader.getText())),
                input.getText(),
                input.getFlag(),
                input.getList(FieldReader::getText),
                input.getLong(),
                input.getSlots());
    }
}
