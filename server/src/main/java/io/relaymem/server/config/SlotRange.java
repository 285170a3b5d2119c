package io.relaymem.server.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.relaymem.api.HashSlots;
import java.util.List;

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
