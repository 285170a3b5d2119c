package io.relaymem.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Splitter;
import io.relaymem.api.HashSlots;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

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
        return fromBitSet(toBitSet(ranges)).stream().map(SlotRange::toString).collect(Collectors.joining(","));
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

    /** Returns the ranges of the set bits, in ascending order. */
    public static List<SlotRange> fromBitSet(BitSet slots) {
        List<SlotRange> ranges = new ArrayList<>();
        for (int first = slots.nextSetBit(0); first >= 0; first = slots.nextSetBit(slots.nextClearBit(first))) {
            ranges.add(new SlotRange(first, slots.nextClearBit(first) - 1));
        }
        return ranges;
    }

    /** Reads a result of {@link #formatSlots}. It also accepts single slots and spaces. */
    public static List<SlotRange> parseSlots(String text) {
        return Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToStream(text)
                .map(SlotRange::parseRange)
                .toList();
    }

    private static SlotRange parseRange(String text) {
        Matcher bounds = Pattern.compile("(\\d{1,9})(?: *- *(\\d{1,9}))?").matcher(text);
        if (!bounds.matches()) {
            throw new ConfigException("expected a slot or a range such as 0-999, got '" + text + "'");
        }
        return new SlotRange(
                Integer.parseInt(bounds.group(1)),
                Integer.parseInt(Objects.requireNonNullElse(bounds.group(2), bounds.group(1))));
    }
}
