package io.relaymem.engine;

import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.engine.store.VersionHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares paged lists with {@link ReferenceEngine}, under random writes between the pages and between a page's steps. */
final class PagingModelTest {
    private static final EngineOptions OPTIONS = EngineDriver.createOptions(2);

    @AutoClose
    private final EngineDriver driver = new EngineDriver(OPTIONS);

    private final ReferenceEngine reference = new ReferenceEngine(OPTIONS);
    private SplittableRandom random;
    private RequestGenerator generator;
    private SnapshotCopy latestSnapshot;
    private int rewrittenResultCount;

    @ParameterizedTest(name = "seed {0}, {1} ids, up to {2} writes between pages")
    @CsvSource({"1, 10, 3, 500", "2, 30, 40, 100", "3, 300, 5, 40", "4, 2000, 4, 20", "5, 30, 40, 40"})
    void pagesHaveTheOrderOfTheFirstPage(long seed, int idCount, int maxWriteCount, int listCount) {
        random = new SplittableRandom(seed);
        generator = new RequestGenerator(random, OPTIONS.dimension(), 1, idCount);
        if (seed == 5) {
            generator.enableRefreshes();
        }
        for (int i = 0; i < listCount; i++) {
            for (int count = 0; count < 30; count++) {
                applyRandomWrite();
            }
            new PagedList(random.nextInt(1, 3 + idCount / 10), maxWriteCount).checkAllPages();
        }
        assertThat(rewrittenResultCount).isGreaterThan(listCount / 4);
    }

    private void applyRandomWrite() {
        WriteRequest write = generator.nextWrite(reference.copyNamespaces());
        ApplyResult expected = reference.applyWrite(EngineDriver.EPOCH, driver.getNextIndex(), driver.nowMs, write);
        assertThat(driver.applyWrite(write)).isEqualTo(expected);
    }

    private Map<String, StoredMemory> getMemories() {
        return reference.copyNamespaces().getOrDefault("n0", Map.of());
    }

    private static List<String> listIds(Map<String, StoredMemory> memories, List<byte[]> tags) {
        return ReferenceRecalls.listMemories(memories, tags).stream()
                .map(StoredMemory::id)
                .toList();
    }

    /** One list, from its first page to its last. */
    private final class PagedList {
        private final int limit;
        private final int maxWriteCount;
        private final List<byte[]> tags = random.nextInt(3) == 0 ? Requests.toTags("t0") : List.of();
        private final Filter filter = random.nextBoolean() ? null : generator.nextFilter();
        private final List<String> initialOrder = listIds(getMemories(), List.of());
        private final Set<String> idsMatchingThroughout = findMatchingIds();
        private final List<String> returnedIds = new ArrayList<>();

        /** Has the memories that have existed since the first page. */
        private final Map<String, Integer> writeCountById = new HashMap<>();

        private final Set<String> frequentlyWrittenIds = new HashSet<>();
        private boolean hasLoadedSnapshot;
        private boolean allowsDuplicates;

        PagedList(int limit, int maxWriteCount) {
            this.limit = limit;
            this.maxWriteCount = maxWriteCount;
            initialOrder.forEach(id -> writeCountById.put(id, 0));
        }

        void checkAllPages() {
            for (byte[] cursor = checkPage(null); cursor != null; cursor = checkLaterPage(cursor)) {
                applyWrites(random.nextInt(maxWriteCount + 1));
                if (random.nextInt(20) == 0) {
                    latestSnapshot = new SnapshotCopy(driver.engine, latestSnapshot).readAll();
                    latestSnapshot.restoreInto(driver.engine, 5000);
                    hasLoadedSnapshot = true;
                }
            }
            idsMatchingThroughout.removeAll(new HashSet<>(returnedIds));
            assertThat(idsMatchingThroughout).as("ids on no page").isEmpty();
            if (allowsDuplicates) {
                returnedIds.removeAll(frequentlyWrittenIds);
            }
            assertThat(returnedIds).doesNotHaveDuplicates();
        }

        private byte[] checkLaterPage(byte[] cursor) {
            try {
                return checkPage(cursor);
            } catch (RequestException e) {
                assertThat(e.getCode()).isEqualTo(ErrorCode.VERSION_MISMATCH);
                assertThat(hasLoadedSnapshot && !allowsDuplicates).isTrue();
                assertThat(frequentlyWrittenIds).isNotEmpty();
                allowsDuplicates = true;
                return checkPage(PagingTest.allowDuplicates(cursor));
            }
        }

        private byte[] checkPage(byte[] cursor) {
            Set<String> matchingIds = findMatchingIds();
            matchingIds.retainAll(writeCountById.keySet());
            idsMatchingThroughout.retainAll(matchingIds);
            Map<String, StoredMemory> memories = getMemories();
            boolean isOrderKnown = !allowsDuplicates;
            RecallResult page = new RecallResult() {
                @Override
                public void checkDeadline() {
                    applyWrites(2);
                }
            };
            driver.engine.recall(
                    new RecallRequest.ListByTags(
                            toBytes("n0"), tags, filter, limit, cursor, RecallRequest.LINEARIZABLE, true),
                    page);

            assertThat(page.memories)
                    .allMatch(memory -> matchingIds.contains(memory.id()) && memory.equals(memories.get(memory.id())));
            assertThat(page.getIds()).doesNotHaveDuplicates().hasSizeBetween(page.cursor == null ? 0 : limit, limit);
            if (isOrderKnown) {
                checkOrder(page, matchingIds);
            }
            returnedIds.addAll(page.getIds());
            return page.cursor;
        }

        private void checkOrder(RecallResult page, Set<String> matchingIds) {
            List<String> remainingIds = initialOrder.stream()
                    .skip(returnedIds.isEmpty() ? 0 : initialOrder.indexOf(returnedIds.getLast()) + 1)
                    .filter(matchingIds::contains)
                    .toList();
            assertThat(page.getIds())
                    .isEqualTo(remainingIds.stream().limit(limit).toList());
            assertThat(page.cursor != null).isEqualTo(remainingIds.size() > limit);
            page.getIds().forEach(id -> rewrittenResultCount += Math.min(1, writeCountById.getOrDefault(id, 0)));
        }

        private Set<String> findMatchingIds() {
            return new HashSet<>(listIds(ReferenceFilter.applyFilter(getMemories(), filter), tags));
        }

        private void applyWrites(int count) {
            for (int i = 0; i < count; i++) {
                applyRandomWrite();
                Map<String, StoredMemory> memories = getMemories();
                writeCountById.keySet().retainAll(memories.keySet());
                reference.getDeletedIds(driver.engine.getAppliedIndex()).forEach(writeCountById::remove);
                for (String id : List.copyOf(writeCountById.keySet())) {
                    if (memories.get(id).writeIndex() == driver.engine.getAppliedIndex()
                            && writeCountById.merge(id, 1, Integer::sum) > VersionHistory.RECENT_VERSION_COUNT) {
                        frequentlyWrittenIds.add(id);
                    }
                }
            }
        }
    }
}
