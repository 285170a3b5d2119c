package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * The memories that one round of a rewrite moves to the front of the list, oldest first.
 *
 * @param index the log index at which they were listed
 */
record RewritePlan(long index, List<Position> positions) {
    static final RewritePlan NONE = new RewritePlan(0, List.of());

    /** The reverse of the list order. */
    private static final Comparator<Position> OLDEST_FIRST = Comparator.comparingLong(Position::version)
            .thenComparing(
                    position -> position.id().getBytes(UTF_8), (left, right) -> Arrays.compareUnsigned(right, left));

    record Position(String id, long version, long updatedAtMs) {}

    /** A rewrite keeps the update time, so this stays equal unless another client writes the memory with another time. */
    private record Revision(String id, long updatedAtMs) {
        Revision(Position position) {
            this(position.id(), position.updatedAtMs());
        }
    }

    /**
     * Returns this plan without the memories that another client has written with their update time, as an import does.
     * {@code isOwnVersion} accepts the versions that a run is known to have written. With {@code hasStoppedRun}, there can be
     * one more write. That is taken to be the earliest of the others, unless a memory that is later in this plan is among them.
     */
    RewritePlan excludeImportedMemories(
            Map<String, Position> currentById, LongPredicate isOwnVersion, boolean hasStoppedRun) {
        List<Position> imported = new ArrayList<>();
        for (Position planned : positions) {
            Position current = currentById.get(planned.id());
            if (current != null
                    && current.updatedAtMs() == planned.updatedAtMs()
                    && current.version() != planned.version()
                    && !isOwnVersion.test(current.version())) {
                imported.add(current);
            }
        }
        if (hasStoppedRun
                && !imported.isEmpty()
                && imported.getLast().equals(Collections.min(imported, OLDEST_FIRST))) {
            imported.removeLast();
        }
        Set<String> importedIds = imported.stream().map(Position::id).collect(Collectors.toSet());
        return new RewritePlan(
                index,
                positions.stream()
                        .filter(position -> !importedIds.contains(position.id()))
                        .toList());
    }

    /**
     * Returns the next round, after any part of this one has been written. It starts at the first of {@code current} that is
     * out of order or in {@code updatedIds}. The right order has the memories that this plan leaves in place, then its own,
     * and then those that other clients have written since.
     */
    RewritePlan planNextRound(long currentIndex, Collection<Position> current, Collection<String> updatedIds) {
        Map<Revision, Integer> ranks = new HashMap<>();
        for (int rank = 0; rank < positions.size(); rank++) {
            ranks.put(new Revision(positions.get(rank)), rank);
        }
        List<Position> ordered = current.stream()
                .sorted(Comparator.comparingInt((Position position) -> ranks.getOrDefault(
                                new Revision(position), position.version() <= index ? -1 : Integer.MAX_VALUE))
                        .thenComparing(OLDEST_FIRST))
                .toList();
        int keptCount = 0;
        while (keptCount < ordered.size()
                && !updatedIds.contains(ordered.get(keptCount).id())
                && (keptCount == 0 || OLDEST_FIRST.compare(ordered.get(keptCount - 1), ordered.get(keptCount)) < 0)) {
            keptCount++;
        }
        return new RewritePlan(currentIndex, ordered.subList(keptCount, ordered.size()));
    }
}
