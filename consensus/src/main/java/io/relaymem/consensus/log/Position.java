package io.relaymem.consensus.log;

/** Identifies a log entry. {@code epoch} is the lease epoch or the Raft term; {@code index} counts within the layer. */
public record Position(Layer layer, long epoch, long index) implements Comparable<Position> {
    /** The position before the first entry of the history. */
    public static final Position ORIGIN = new Position(Layer.LEGACY, 0, 0);

    @Override
    public int compareTo(Position other) {
        if (layer != other.layer) {
            return layer.compareTo(other.layer);
        }
        return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(index, other.index);
    }

    public boolean isAtLeast(Position other) {
        return compareTo(other) >= 0;
    }
}
