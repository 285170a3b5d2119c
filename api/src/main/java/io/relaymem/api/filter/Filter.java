package io.relaymem.api.filter;

import java.util.List;

/**
 * Conditions that a memory must all satisfy.
 *
 * @param anyTags the memory has at least one of these tags, unless the list is empty
 * @param excludedTags the memory has none of these tags
 */
public record Filter(
        List<byte[]> allTags,
        List<byte[]> anyTags,
        List<byte[]> excludedTags,
        TimeRange createdAt,
        TimeRange updatedAt,
        List<MetadataCondition> metadata) {
    /** The filter without a condition. */
    public static final Filter ALL =
            new Filter(List.of(), List.of(), List.of(), TimeRange.ALL, TimeRange.ALL, List.of());

    public Filter withAllTags(List<byte[]> tags) {
        return new Filter(tags, anyTags, excludedTags, createdAt, updatedAt, metadata);
    }
}
