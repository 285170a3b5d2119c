package io.relaymem.engine.move;

/**
 * A cluster's record of one slot.
 *
 * @param version that of the latest move of the slot in which this cluster took part
 * @param sinceIndex the index from which the slot's data is complete, if it is owned or sealed, or may be deleted, if it is purging
 */
public record SlotEntry(SlotState state, long version, long sinceIndex, OwnerHint owner, InheritedIndexes inherited) {
    static final SlotEntry ABSENT = new SlotEntry(SlotState.ABSENT, 0, 0, OwnerHint.NONE, InheritedIndexes.NONE);

    /** Returns whether the cluster has the slot's complete data, and may serve it now or after an abort. */
    public boolean holdsData() {
        return state == SlotState.OWNED || state == SlotState.SEALED;
    }

    SlotEntry withLostRange(InheritedIndexes.Range range) {
        return new SlotEntry(state, version, sinceIndex, owner, inherited.withLostRange(range));
    }

    SlotEntry withState(SlotState newState, long newVersion) {
        return new SlotEntry(newState, newVersion, sinceIndex, owner, inherited);
    }

    SlotEntry withOwner(OwnerHint newOwner) {
        return new SlotEntry(state, version, sinceIndex, newOwner, inherited);
    }

    SlotEntry beginPurge(long index) {
        return new SlotEntry(SlotState.PURGING, version, index, owner, InheritedIndexes.NONE);
    }

    void encode(FieldWriter output) {
        output.putInt(state.ordinal()).putLong(version).putLong(sinceIndex);
        owner.encode(output);
        inherited.encode(output);
    }

    static SlotEntry decode(FieldReader input) {
        return new SlotEntry(
                SlotState.values()[input.getInt()],
                input.getLong(),
                input.getLong(),
                OwnerHint.decode(input),
                InheritedIndexes.decode(input));
    }
}
