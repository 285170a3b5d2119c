package io.relaymem.engine.move;

import java.util.ArrayList;
import java.util.List;

/**
 * The indexes that a slot's earlier owners gave to clients. The present owner's own restores say nothing about them.
 *
 * @param lastIndex the index of the seal with which the slot last moved, or 0
 * @param lostRanges the indexes up to {@code lastIndex} that restores of the earlier owners skipped, in ascending order
 */
public record InheritedIndexes(long lastIndex, List<Range> lostRanges) {
    public static final InheritedIndexes NONE = new InheritedIndexes(0, List.of());

    /** Beyond this count, the two oldest ranges are merged, which also refuses the valid indexes between them. */
    private static final int MAX_RANGE_COUNT = 100;

    /** An inclusive range of client indexes. */
    public record Range(long first, long last) {}

    public boolean isLost(long index) {
        return lostRanges.stream().anyMatch(range -> range.first <= index && index <= range.last);
    }

    /** Returns what the next owner inherits from one that has lost {@code ownLostRanges} and seals at {@code sealIndex}. */
    public InheritedIndexes extendTo(long sealIndex, List<Range> ownLostRanges) {
        List<Range> ranges = new ArrayList<>(lostRanges);
        for (Range range : ownLostRanges) {
            if (range.last > lastIndex) {
                ranges.add(new Range(Math.max(range.first, lastIndex + 1), range.last));
            }
        }
        while (ranges.size() > MAX_RANGE_COUNT) {
            Range oldest = ranges.removeFirst();
            ranges.set(0, new Range(oldest.first, ranges.getFirst().last));
        }
        return new InheritedIndexes(sealIndex, List.copyOf(ranges));
    }

    InheritedIndexes withLostRange(Range range) {
        return extendTo(lastIndex, List.of(range));
    }

    void encode(FieldWriter output) {
        output.putLong(lastIndex)
                .putList(
                        lostRanges,
                        (range, writer) -> writer.putLong(range.first).putLong(range.last));
    }

    static InheritedIndexes decode(FieldReader input) {
        return new InheritedIndexes(
                input.getLong(), input.getList(reader -> new Range(reader.getLong(), reader.getLong())));
    }
}
