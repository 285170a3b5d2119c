package io.relaymem.engine.move;

import java.util.BitSet;

/**
 * One attempt to move slots between two clusters, which are given by their names.
 *
 * @param id random, and different for each attempt
 * @param version the slots' version from this attempt on. Only their owner chooses one, above all that it knows.
 * @param slots never modified
 */
public record Move(long id, long version, String source, String target, BitSet slots) {
    void encode(FieldWriter output) {
        output.putLong(id).putLong(version).putText(source).putText(target).putSlots(slots);
    }

    static Move decode(FieldReader input) {
        return new Move(input.getLong(), input.getLong(), input.getText(), input.getText(), input.getSlots());
    }
}
