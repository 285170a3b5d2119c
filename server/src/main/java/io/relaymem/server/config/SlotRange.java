package io.relaymem.server.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.relaymem.api.HashSlots;
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;

/** An inclusive range of hash slots. Its JSON form is {@code [first, last]}. */
public record SlotRange(int first, int last) {
    public static final SlotRange ALL = new SlotRange(0, HashSlots.SLOT_COUNT - 1);

    public SlotRange {
        ConfigChecks.requireRange("the first slot", first, 0, HashSlots.SLOT_COUNT - 1);
        ConfigChecks.requireRange("the last slot", last, first, HashSlots.SLOT_COUNT - 1);
    }

    /** Returns the range at {@code index} when all slots are divided into {@code rangeCount} nearly equal ranges. */
    public static SlotRange divideSlots(int index, int rangeCount) {
        return new SlotRange(
                Math.ceilDiv(index * HashSlots.SLOT_COUNT, rangeCount),
                Math.ceilDiv((index + 1) * HashSlots.SLOT_COUNT, rangeCount) - 1);
    }

    /** Returns the same text for all lists of the same slots, such as {@code 0-99,200-299}. */
    public static String formatSlots(List<SlotRange> ranges) {
        BitSet slots = toBitSet(ranges);
        StringJoiner text = new StringJoiner(",");
        for (int first = slots.nextSetBit(0); first >= 0; first = slots.nextSetBit(slots.nextClearBit(first))) {
            text.add(new SlotRange(first, slots.nextClearBit(first) - 1).toString());
        }
        return text.toString();
    }

    public static BitSet toBitSet(List<SlotRange> ranges) {
        BitSet slots = new BitSet(HashSlots.SLOT_COUNT);
        ranges.forEach(range -> slots.set(range.first, range.last + 1));
        return slots;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static SlotRange fromBounds(List<Integer> bounds) {
        if (bounds.size() != 2 || bounds.contains(null)) {
            throw new ConfigException("a slot range must be [first, last], got " + bounds);
        }
        return new SlotRange(bounds.getFirst(), bounds.getLast());
    }

    @JsonValue
    List<Integer> toBounds() {
        return List.of(first, last);
    }

    @Override
    public String toString() {
        return first + "-" + last;
    }
}
