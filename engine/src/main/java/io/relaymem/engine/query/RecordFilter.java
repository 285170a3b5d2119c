package io.relaymem.engine.query;

import io.relaymem.api.filter.Filter;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.Tags;
import org.jspecify.annotations.Nullable;

/** Tests records against the {@link Filter} of one request. */
final class RecordFilter {
    /** Metadata has up to 16 KiB, so a scan reads at most 1 MiB of it between two checks of its deadline. */
    private static final int MAX_METADATA_READS_PER_STEP = 64;

    private static final double NANOS_PER_RECORD = 30;
    private static final double NANOS_PER_LOGICAL_BYTE = 0.5;

    private final Filter filter;
    private final @Nullable MetadataMatcher metadata;

    RecordFilter(Filter filter) {
        this.filter = filter;
        this.metadata = filter.metadata().isEmpty() ? null : new MetadataMatcher(filter.metadata());
    }

    /** Returns null if {@code filter} is null, so that a recall without one allocates nothing. */
    static @Nullable RecordFilter compile(@Nullable Filter filter) {
        return filter == null ? null : new RecordFilter(filter);
    }

    /** Returns how many records one step may test, given that {@code unfilteredLimit} applies without a filter. */
    static int limitStepSize(@Nullable Filter filter, int unfilteredLimit) {
        return filter == null || filter.metadata().isEmpty()
                ? unfilteredLimit
                : Math.min(unfilteredLimit, MAX_METADATA_READS_PER_STEP);
    }

    /** Returns a rough upper estimate of the time to test every record of {@code namespace}. */
    static double estimateNanos(long namespace, @Nullable Filter filter) {
        if (filter == null) {
            return 0;
        }
        return NANOS_PER_RECORD * Namespace.getMemoryCount(namespace)
                + (filter.metadata().isEmpty() ? 0 : NANOS_PER_LOGICAL_BYTE * Namespace.getLogicalBytes(namespace));
    }

    boolean readsMetadata() {
        return metadata != null;
    }

    boolean matchesRecord(long record) {
        return filter.createdAt().containsTime(MemoryRecord.getCreatedAtMs(record))
                && filter.updatedAt().containsTime(MemoryRecord.getUpdatedAtMs(record))
                && Tags.containsAll(record, filter.allTags())
                && (filter.anyTags().isEmpty() || Tags.containsAny(record, filter.anyTags()))
                && !Tags.containsAny(record, filter.excludedTags())
                && (metadata == null || metadata.matchesRecord(record));
    }
}
