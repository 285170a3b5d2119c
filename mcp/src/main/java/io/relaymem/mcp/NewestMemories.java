package io.relaymem.mcp;

import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.client.Recall;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Orders by {@code updated_at_ms} and id, which a reindex keeps. A list is ordered by version, which a reindex raises. */
final class NewestMemories {
    private static final int PAGE_SIZE = 200;

    /** A filter refuses some earlier times as seconds. */
    private static final long MIN_FILTER_TIME_MS = 10_000_000_000L;

    private static final Comparator<Memory> ORDER =
            Comparator.comparingLong(NewestMemories::getUpdateTimeMs).reversed().thenComparing(Memory::id);

    private NewestMemories() {}

    /** Each further page asks only for memories that could displace one, so it is usually the last. */
    static List<Memory> findMemories(SemanticMemory memory, Selection selection, int limit) {
        List<Memory> newest = List.of();
        Selection remaining = selection;
        String cursor = null;
        do {
            Recall page = memory.runQuery(remaining
                    .restrictQuery(Query.list())
                    .withDuplicatesAllowed()
                    .withLimit(cursor == null ? limit : PAGE_SIZE)
                    .withCursor(cursor));
            Set<String> ids = new HashSet<>();
            newest = Stream.concat(newest.stream(), page.memories().stream())
                    .sorted(ORDER)
                    .filter(stored -> ids.add(stored.id()))
                    .limit(limit)
                    .toList();
            if (newest.size() == limit && getUpdateTimeMs(newest.getLast()) >= MIN_FILTER_TIME_MS) {
                remaining = selection.requireUpdateSince(getUpdateTimeMs(newest.getLast()));
            }
            cursor = page.cursor();
        } while (cursor != null);
        return newest;
    }

    private static long getUpdateTimeMs(Memory stored) {
        return Objects.requireNonNull(stored.updatedAt()).toEpochMilli();
    }
}
