package io.relaymem.api.filter;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Conditions that a memory must all satisfy.
 *
 * @param anyTags the memory has at least one of these tags, unless the list is empty
 * @param excludedTags the memory has none of these tags
 * @param conditions the comparisons, except those that the two time ranges express
 * @param anyOf the memory satisfies at least one of these filters, unless the list is empty
 * @param negated the memory does not satisfy this filter
 */
public record Filter(
        List<byte[]> allTags,
        List<byte[]> anyTags,
        List<byte[]> excludedTags,
        TimeRange createdAt,
        TimeRange updatedAt,
        List<Condition> conditions,
        List<Filter> allOf,
        List<Filter> anyOf,
        @Nullable Filter negated) {
    /** The filter without a condition. */
    public static final Filter ALL = new Filter(
            List.of(), List.of(), List.of(), TimeRange.ALL, TimeRange.ALL, List.of(), List.of(), List.of(), null);

    public Filter withAllTags(List<byte[]> tags) {
        return new Filter(tags, anyTags, excludedTags, createdAt, updatedAt, conditions, allOf, anyOf, negated);
    }

    /** Returns whether a log entry with this filter needs cluster version 2, because version 1 cannot parse it. */
    public boolean requiresClusterVersion2() {
        return !allOf.isEmpty()
                || !anyOf.isEmpty()
                || negated != null
                || conditions.stream()
                        .anyMatch(condition -> condition.subject() != Condition.Subject.METADATA
                                || !condition.comparison().isRange());
    }
}
