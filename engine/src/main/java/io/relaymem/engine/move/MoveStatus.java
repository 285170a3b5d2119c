package io.relaymem.engine.move;

import java.util.List;

/** The result of a {@link MoveCommand}. The ordinals are sent between clusters. */
public enum MoveStatus {
    OK,
    /** The command names a move, a version or a phase that is not current, and had no effect. */
    OUTDATED,
    /** The chunk was applied before. Its digest was not compared again. */
    DUPLICATE,
    /** The target must first purge the slots or finish other moves. */
    BUSY,
    /** The wall clocks of the two clusters differ by more than the tolerance. */
    CLOCK_DIFFERENCE,
    /** The target's index, epoch or time is not yet above the source's. */
    TOO_EARLY,
    /** The chunk was applied, and the copy differs from the source. */
    DIGEST_MISMATCH,
    /** The target has taken over the slots. */
    FENCED,
    /** The target has not taken over the slots, and never will in this move. */
    ABORTED,
    /** The chunk does not fit the target's max-memory, and was not submitted. */
    MEMORY_FULL,
    MALFORMED,
    /** The target is being removed from the fleet. */
    RETIRED,
    /** Like {@link #ABORTED}, but the target does not remember the move's begin, so it may have fenced in a history that it has lost. */
    FORGOTTEN;

    private static final List<MoveStatus> VALUES = List.of(values());

    public static MoveStatus fromCode(int code) {
        return code >= 0 && code < VALUES.size() ? VALUES.get(code) : MALFORMED;
    }

    public int getCode() {
        return ordinal();
    }
}
