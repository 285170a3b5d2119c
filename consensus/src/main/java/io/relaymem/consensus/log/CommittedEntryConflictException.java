package io.relaymem.consensus.log;

/** A peer's log differs from an entry that this node has committed. The log is unchanged. */
public final class CommittedEntryConflictException extends RuntimeException {
    public CommittedEntryConflictException(Layer layer, long index, long committedIndex) {
        super("its %s log conflicts at index %d with entries committed through %d"
                .formatted(layer, index, committedIndex));
    }
}
