package io.relaymem.engine.move;

import java.util.BitSet;
import java.util.List;

/**
 * What the other clusters have answered about slots whose history this cluster does not know completely.
 *
 * @param version above every version that any of them knows; the slots that stay get it
 * @param transfers the slots that another cluster owns at a higher version
 */
public record OwnerCheckResult(long version, List<Transfer> transfers) {
    /** Slots with their present owner. */
    public record Transfer(BitSet slots, OwnerHint owner) {}

    void encode(FieldWriter output) {
        output.putLong(version)
                .putList(transfers, (transfer, writer) -> transfer.owner.encode(writer.putSlots(transfer.slots)));
    }

    static OwnerCheckResult decode(FieldReader input) {
        return new OwnerCheckResult(
                input.getLong(), input.getList(reader -> new Transfer(reader.getSlots(), OwnerHint.decode(reader))));
    }
}
