package io.relaymem.server.move;

import io.relaymem.config.SlotRange;
import io.relaymem.engine.move.OutgoingMove;
import io.relaymem.engine.move.SlotEntries;
import io.relaymem.engine.move.SlotEntry;
import io.relaymem.engine.move.SlotState;
import io.relaymem.engine.move.SlotTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** What a cluster tells any other about its slots, as the body of {@code GET /v1/slots/claims}. It names no namespace. */
public record SlotClaims(String cluster, List<Range> ranges) {
    /** How a cluster relates to a slot. */
    public enum Claim {
        NONE,
        /** It may complete a move of the slot. */
        IMPORTING,
        /** It has the data, but serves it only if no other cluster has a higher version. */
        HOLDING,
        /** It has the data, and may serve it again without asking its target, if an operator has declared that one lost. */
        SEALED,
        SERVING
    }

    /**
     * Slots with equal claims.
     *
     * @param version in an outgoing move it is one lower than the move's, so that the target's exceeds it after the fence
     * @param hintedOwner who owned the slots at {@code hintedVersion}, or an empty text
     */
    public record Range(SlotRange slots, Claim claim, long version, String hintedOwner, long hintedVersion) {
        boolean holdsData() {
            return claim != Claim.NONE && claim != Claim.IMPORTING;
        }
    }

    /** A table that {@code isUnconfirmed} serves no slot, and completes none of its imports. */
    public static SlotClaims fromTable(SlotTable table, boolean isUnconfirmed) {
        OutgoingMove outgoing = table.outgoing();
        List<Range> ranges = new ArrayList<>();
        // The slots of an outgoing move have a version of their own, so no run is partly in it.
        for (SlotEntries.Run run : table.entries().getRuns()) {
            SlotEntry entry = run.entry();
            boolean isMoving = outgoing != null && outgoing.move().slots().get(run.first());
            ranges.add(new Range(
                    new SlotRange(run.first(), run.last()),
                    selectClaim(entry.state(), isUnconfirmed),
                    entry.version() - (isMoving ? 1 : 0),
                    entry.owner().cluster(),
                    entry.owner().version()));
        }
        return new SlotClaims(table.clusterName(), ranges);
    }

    /** Returns the claims without the other slots, whose moves then change nothing in them. */
    SlotClaims retainSlots(BitSet slots) {
        List<Range> retained = new ArrayList<>();
        for (Range range : ranges) {
            BitSet commonSlots = SlotRange.toBitSet(List.of(range.slots));
            commonSlots.and(slots);
            SlotRange.fromBitSet(commonSlots)
                    .forEach(part -> retained.add(
                            new Range(part, range.claim, range.version, range.hintedOwner, range.hintedVersion)));
        }
        return new SlotClaims(cluster, retained);
    }

    private static Claim selectClaim(SlotState state, boolean isUnconfirmed) {
        return switch (state) {
            case OWNED -> isUnconfirmed ? Claim.HOLDING : Claim.SERVING;
            case SEALED -> isUnconfirmed ? Claim.HOLDING : Claim.SEALED;
            case IMPORTING -> isUnconfirmed ? Claim.NONE : Claim.IMPORTING;
            case PURGING, ABSENT -> Claim.NONE;
        };
    }
}
