package io.relaymem.engine.query;

import io.relaymem.api.filter.Filter;
import io.relaymem.engine.store.MemoryStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A small superset of the records that match a scan's conditions, which the scan tests instead of the whole namespace. It is
 * collected in the scan's first step. The pin then keeps all of them readable, and the later steps need no index.
 */
final class NarrowedRecords {
    private final LongArrayList remainingRecords;

    private NarrowedRecords(LongArrayList records) {
        remainingRecords = records;
    }

    /**
     * Returns null if the indexes yield no superset of at most {@code maxCount} records. It then requests the postings that
     * were missing.
     */
    static @Nullable NarrowedRecords findOrRequest(
            MemoryStore memories, long namespace, List<byte[]> tags, @Nullable Filter filter, long maxCount) {
        if (filter == null && (tags.isEmpty() || !CandidatePlanner.isLarge(namespace))) {
            return null;
        }
        CandidatePlanner planner =
                new CandidatePlanner(memories, namespace, tags, Objects.requireNonNullElse(filter, Filter.ALL));
        LongArrayList records = planner.collectCandidates(maxCount);
        if (records == null) {
            planner.requestMissingPostings();
            return null;
        }
        return new NarrowedRecords(records);
    }

    LongSet copyRecords() {
        return new LongOpenHashSet(remainingRecords);
    }

    /** Moves up to {@code maxCount} records to {@code target}, and returns whether none remains. */
    boolean moveBatch(int maxCount, LongArrayList target) {
        int start = Math.max(0, remainingRecords.size() - maxCount);
        target.addElements(target.size(), remainingRecords.elements(), start, remainingRecords.size() - start);
        remainingRecords.size(start);
        return start == 0;
    }
}
