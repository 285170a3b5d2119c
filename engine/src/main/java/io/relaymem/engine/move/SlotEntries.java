package io.relaymem.engine.move;

import io.relaymem.api.HashSlots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The {@link SlotEntry} of each slot. An instance is immutable. */
public final class SlotEntries {
    static final SlotEntries ABSENT = new SlotEntries(List.of(new Run(0, HashSlots.SLOT_COUNT - 1, SlotEntry.ABSENT)));

    /** The consecutive slots from {@code first} through {@code last}, which have equal entries. */
    public record Run(int first, int last, SlotEntry entry) {}

    private final List<Run> runs;
    private final SlotEntry[] entries = new SlotEntry[HashSlots.SLOT_COUNT];

    private SlotEntries(List<Run> runs) {
        this.runs = runs;
        runs.forEach(run -> Arrays.fill(entries, run.first, run.last + 1, run.entry));
    }

    public SlotEntry getEntry(int slot) {
        return entries[slot];
    }

    /** Returns all slots, in ascending order. */
    public List<Run> getRuns() {
        return runs;
    }

    public BitSet selectSlots(Predicate<SlotEntry> condition) {
        BitSet slots = new BitSet();
        runs.stream().filter(run -> condition.test(run.entry)).forEach(run -> slots.set(run.first, run.last + 1));
        return slots;
    }

    public BitSet selectSlots(SlotState state) {
        return selectSlots(entry -> entry.state() == state);
    }

    public boolean matchesAll(BitSet slots, Predicate<SlotEntry> condition) {
        return !slots.intersects(selectSlots(condition.negate()));
    }

    public long getHighestVersion() {
        return runs.stream()
                .mapToLong(
                        run -> Math.max(run.entry.version(), run.entry.owner().version()))
                .max()
                .orElseThrow();
    }

    SlotEntries replaceEntries(BitSet slots, UnaryOperator<SlotEntry> change) {
        List<Run> newRuns = new ArrayList<>();
        for (Run run : runs) {
            for (int first = run.first; first <= run.last; ) {
                boolean isChanged = slots.get(first);
                int boundary = isChanged ? slots.nextClearBit(first) : slots.nextSetBit(first);
                int last = boundary < 0 ? run.last : Math.min(run.last, boundary - 1);
                appendRun(newRuns, first, last, isChanged ? change.apply(run.entry) : run.entry);
                first = last + 1;
            }
        }
        return new SlotEntries(List.copyOf(newRuns));
    }

    void encode(FieldWriter output) {
        output.putList(
                runs, (run, writer) -> run.entry.encode(writer.putInt(run.first).putInt(run.last)));
    }

    static SlotEntries decode(FieldReader input) {
        return new SlotEntries(
                input.getList(reader -> new Run(reader.getInt(), reader.getInt(), SlotEntry.decode(reader))));
    }

    private static void appendRun(List<Run> runs, int first, int last, SlotEntry entry) {
        boolean continuesLast = !runs.isEmpty() && runs.getLast().entry.equals(entry);
        int runFirst = continuesLast ? runs.removeLast().first : first;
        runs.add(new Run(runFirst, last, entry));
    }
}
