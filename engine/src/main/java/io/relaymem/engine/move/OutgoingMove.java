package io.relaymem.engine.move;

import org.jspecify.annotations.Nullable;

/**
 * The source's record of a move.
 *
 * @param maxBytesPerSecond the rate limit of the copy, or 0 for none
 * @param seal the entry that sealed the slots, or null while the source still serves them
 */
public record OutgoingMove(
        Move move,
        long maxBytesPerSecond,
        boolean isAbortRequested,
        @Nullable EntryPosition seal) {
    void encode(FieldWriter output) {
        move.encode(output);
        output.putLong(maxBytesPerSecond).putFlag(isAbortRequested).putOptional(seal, EntryPosition::encode);
    }

    static OutgoingMove decode(FieldReader input) {
        return new OutgoingMove(
                Move.decode(input), input.getLong(), input.getFlag(), input.getOptional(EntryPosition::decode));
    }
}
