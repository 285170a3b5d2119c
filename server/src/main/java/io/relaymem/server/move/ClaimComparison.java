package io.relaymem.server.move;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.move.OwnerCheckResult;
import io.relaymem.engine.move.OwnerHint;
import io.relaymem.server.move.SlotClaims.Claim;
import io.relaymem.server.move.SlotClaims.Range;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a cluster's slots belong to another. Only a cluster's claim on a slot takes it away, never a hint: the backups
 * of a fleet are from different times, so one can hold a hint about a move that the others lack.
 */
final class ClaimComparison {
    private final long[] ownVersions = new long[HashSlots.SLOT_COUNT];
    private final @Nullable OwnerHint[] owners = new OwnerHint[HashSlots.SLOT_COUNT];
    private long highestVersion;
    private @Nullable String problem;

    /** All claims have only the slots in question. Hints that name one of {@code knownNames} need no further answer. */
    ClaimComparison(SlotClaims own, List<SlotClaims> others, Set<String> knownNames) {
        visitSlots(own, (slot, range) -> ownVersions[slot] = range.version());
        others.forEach(claims -> visitSlots(claims, (slot, range) -> compareClaim(slot, claims.cluster(), range)));
        others.forEach(claims -> visitSlots(claims, (slot, range) -> {
            if (owners[slot] == null
                    && range.hintedVersion() > ownVersions[slot]
                    && !knownNames.contains(range.hintedOwner())) {
                problem =
                        "%s says that slot %d has moved to %s, which is skipped or missing from this node's fleet file"
                                .formatted(claims.cluster(), slot, range.hintedOwner());
            }
        }));
    }

    /** Returns why nothing can be decided yet, or null. */
    @Nullable
    String getProblem() {
        return problem;
    }

    OwnerCheckResult createFindings(long highestOwnVersion) {
        Map<OwnerHint, BitSet> slotsByOwner = new LinkedHashMap<>();
        for (int slot = 0; slot < owners.length; slot++) {
            if (owners[slot] != null) {
                slotsByOwner.computeIfAbsent(owners[slot], _ -> new BitSet()).set(slot);
            }
        }
        // A claimed version can be one below the table's.
        return new OwnerCheckResult(
                Math.max(highestVersion + 1, highestOwnVersion) + 1,
                slotsByOwner.entrySet().stream()
                        .map(entry -> new OwnerCheckResult.Transfer(entry.getValue(), entry.getKey()))
                        .toList());
    }

    private void compareClaim(int slot, String cluster, Range range) {
        highestVersion = Math.max(highestVersion, Math.max(range.version(), range.hintedVersion()));
        if (range.claim() == Claim.IMPORTING) {
            problem = "%s may still complete a move of slot %d".formatted(cluster, slot);
        } else if (range.holdsData() && range.version() > ownVersions[slot]) {
            OwnerHint owner = owners[slot];
            if (owner == null || range.version() > owner.version()) {
                owners[slot] = new OwnerHint(cluster, range.version());
            }
        } else if (range.claim() == Claim.SEALED) {
            problem = "%s has sealed slot %d, and may still take it back".formatted(cluster, slot);
        } else if (range.claim() == Claim.SERVING || (range.holdsData() && range.version() == ownVersions[slot])) {
            problem = "%s also has slot %d, and not from a later move".formatted(cluster, slot);
        }
    }

    private static void visitSlots(SlotClaims claims, SlotVisitor visitor) {
        for (Range range : claims.ranges()) {
            for (int slot = range.slots().first(); slot <= range.slots().last(); slot++) {
                visitor.visitSlot(slot, range);
            }
        }
    }

    private interface SlotVisitor {
        void visitSlot(int slot, Range range);
    }
}
