package io.relaymem.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Namespace names in the bytewise order of their UTF-8.
 *
 * @param cursor selects the next page; null on the last page
 */
public record NamespacePage(List<String> names, @Nullable String cursor) {
    /** Returns the first {@code limit} names of the pages that a fleet's clusters returned for the same request. */
    static NamespacePage mergePages(List<NamespacePage> pages, int limit) {
        List<String> names = pages.stream()
                .flatMap(page -> page.names().stream())
                .sorted(Comparator.comparing(name -> name.getBytes(UTF_8), Arrays::compareUnsigned))
                .toList();
        boolean isLast = names.size() <= limit && pages.stream().allMatch(page -> page.cursor() == null);
        return isLast
                ? new NamespacePage(names, null)
                : new NamespacePage(List.copyOf(names.subList(0, limit)), names.get(limit - 1));
    }
}
