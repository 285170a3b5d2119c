package io.relaymem.simulator.invariant;

import io.relaymem.api.RecallRequest;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.MemoryModel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The pages of a list have the order of its first page, and return each memory that exists and matches throughout exactly
 * once. No page has an older index than the previous one.
 */
final class CompleteOrderedPages extends Invariant {
    /** The indexes of a list's first and latest page, and the ids on all its pages so far. */
    private record Progress(long firstIndex, long lastIndex, List<String> returnedIds) {}

    private final MemoryModel model;
    private final Map<ByteBuffer, Progress> progressByCursor = new HashMap<>();

    CompleteOrderedPages(MemoryModel model) {
        this.model = model;
    }

    @Override
    public void onAnswered(Attempt<?> attempt) {
        if (!(attempt instanceof RecallAttempt recall
                && recall.getOutcome() instanceof RecallAttempt.Served page
                && recall.getRequest() instanceof RecallRequest.ListByTags list)) {
            return;
        }
        byte[] cursor = list.cursor();
        byte[] nextCursor = recall.getNextCursor();
        Progress previous = cursor == null
                ? new Progress(page.index(), page.index(), List.of())
                : Objects.requireNonNull(progressByCursor.get(ByteBuffer.wrap(cursor)));
        List<String> pageIds = page.memories().stream().map(Memory::id).toList();
        if (page.index() < previous.lastIndex) {
            throw createViolation(recall + " returned index " + page.index() + " after " + previous);
        }
        if (pageIds.size() > list.limit() || (nextCursor != null && pageIds.size() < list.limit())) {
            throw createViolation(recall + " returned " + pageIds + " with limit=" + list.limit());
        }
        Progress progress = new Progress(
                previous.firstIndex,
                page.index(),
                Stream.concat(previous.returnedIds.stream(), pageIds.stream()).toList());
        // FreshExactRecalls checks a first page, but not that a full one is rightly the last.
        if (cursor != null || (nextCursor == null && pageIds.size() == list.limit())) {
            checkPage(list, pageIds, progress, nextCursor == null);
        }
        if (nextCursor != null) {
            progressByCursor.put(ByteBuffer.wrap(nextCursor), progress);
        }
    }

    private void checkPage(RecallRequest.ListByTags list, List<String> pageIds, Progress progress, boolean isLastPage) {
        List<String> tags = list.tags().stream().map(Memory::toText).toList();
        Predicate<Memory> matches = memory -> memory.tags().containsAll(tags);
        List<String> permittedIds = new ArrayList<>();
        List<String> exactIds = new ArrayList<>();
        for (List<Memory> versions : model.listVersions(list.namespace(), progress.firstIndex, progress.lastIndex)) {
            String id = versions.getFirst().id();
            int returnCount = Collections.frequency(progress.returnedIds, id);
            boolean isMissing =
                    isLastPage && returnCount == 0 && versions.stream().allMatch(matches);
            if (isMissing || returnCount > 1) {
                throw createViolation("memory " + id + " was returned " + returnCount + " times: " + progress);
            }
            if (matches.test(versions.getLast())) {
                permittedIds.add(id);
            }
            if (returnCount > 0) {
                exactIds.add(id);
            }
        }
        if (!permittedIds.containsAll(pageIds)) {
            throw createViolation("a page has " + pageIds + ", expected only memories of " + permittedIds);
        }
        if (!progress.returnedIds.stream().filter(exactIds::contains).toList().equals(exactIds)) {
            throw createViolation("expected each of " + exactIds + " once and in that order: " + progress);
        }
    }
}
