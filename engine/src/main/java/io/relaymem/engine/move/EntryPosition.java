package io.relaymem.engine.move;

/** The client epoch, client index and timestamp of a log entry. */
public record EntryPosition(long epoch, long index, long timestampMs) {
    void encode(FieldWriter output) {
        output.putLong(epoch).putLong(index).putLong(timestampMs);
    }

    static EntryPosition decode(FieldReader input) {
        return new EntryPosition(input.getLong(), input.getLong(), input.getLong());
    }
}
