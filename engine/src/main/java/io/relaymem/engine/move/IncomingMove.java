package io.relaymem.engine.move;

import java.util.ArrayList;
import java.util.List;

/**
 * The target's record of a move.
 *
 * @param timeShiftMs what is added to a time of the source, so that clients see the same expiry times on both clusters
 * @param chunkCounts the number of applied chunks of each partition
 */
public record IncomingMove(Move move, long timeShiftMs, List<Long> chunkCounts) {
    IncomingMove withNextChunk(int partition) {
        List<Long> counts = new ArrayList<>(chunkCounts);
        counts.set(partition, counts.get(partition) + 1);
        return new IncomingMove(move, timeShiftMs, List.copyOf(counts));
    }

    void encode(FieldWriter output) {
        move.encode(output);
        output.putLong(timeShiftMs).putList(chunkCounts, (count, writer) -> writer.putLong(count));
    }

    static IncomingMove decode(FieldReader input) {
        return new IncomingMove(Move.decode(input), input.getLong(), input.getList(FieldReader::getLong));
    }
}
