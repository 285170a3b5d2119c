package io.relaymem.engine;

import static io.relaymem.engine.Requests.createForget;
import static io.relaymem.engine.Requests.createList;
import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.engine.compat.CommandRules;
import io.relaymem.engine.store.DroppedVersions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loops that write while they follow a list's cursors. */
final class PagingTest {
    @AutoClose
    private final EngineDriver driver = new EngineDriver(EngineDriver.createOptions(2));

    @ParameterizedTest
    @ValueSource(longs = {10, 1L << 48, (1L << 53) - 1})
    void returnsAMemoryThatIsRewrittenBetweenPagesAtAnyIndex(long skippedIndex) {
        rememberAll(3);
        byte[] cursor = driver.recall(createList("n", 2, null)).cursor;
        driver.engine.applyControl(skippedIndex);
        rememberMemory("m0");
        new SnapshotCopy(driver.engine, null).readAll().restoreInto(driver.engine, 100);

        RecallResult page = driver.recall(createList("n", 2, cursor));

        assertThat(page.memories).map(StoredMemory::version).containsExactly(skippedIndex + 1);
        assertThat(page.cursor).isNull();
        assertThat(driver.listAll("n", 1)).map(StoredMemory::id).containsExactly("m0", "m2", "m1");
    }

    @ParameterizedTest(name = "{0} writes of each memory, pages of {1}")
    @CsvSource({"1, 1", "1, 7", "3, 7", "8, 7", "9, 2", "50, 1", "50, 7"})
    void loopThatRewritesEachMemorySeesItOnce(int writeCount, int limit) {
        List<String> ids = rememberAll(60);
        for (int run = 0; run < 20; run++) {
            assertThat(visitPages(limit, id -> IntStream.range(0, writeCount).forEach(_ -> rememberMemory(id))))
                    .containsExactlyInAnyOrderElementsOf(ids);
        }
    }

    @Test
    void loopThatAddsForgetsAndRecreatesSeesOnlyTheInitialMemories() {
        List<String> ids = rememberAll(30);

        List<String> visitedIds = visitPages(4, id -> {
            rememberMemory(id + " copy");
            driver.applyOperations("n", createForget(id));
            rememberMemory(id);
        });

        assertThat(visitedIds).isEqualTo(ids.reversed());
    }

    @Test
    void memoryThatOneBatchForgetsAndRemembersIsNew() {
        rememberAll(5);

        assertThat(visitPages(1, _ -> driver.applyOperations("n", createForget("m0"), createRemember("m0", "", null))))
                .containsExactly("m4", "m3", "m2", "m1");
    }

    @Test
    void commandOfVersion3KeepsTheHistoryOfAMemoryThatItForgetsAndRemembers() {
        List<String> ids = rememberAll(5);

        List<String> visitedIds = visitPages(1, id -> {
            byte[] command = WriteCodec.encode(
                    Requests.createWrite("n", "after " + id, createForget("m0"), createRemember("m0", "", null)));
            command[0] = CommandRules.VERSION_3;
            driver.applyCommand(command);
        });

        assertThat(visitedIds).isEqualTo(ids.reversed());
    }

    @Test
    void memoryThatIsRewrittenConstantlyIsReturnedOnce() {
        List<String> ids = rememberAll(40);
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 10; run++) {
            assertThat(visitPages(2, _ -> random.ints(100, 0, ids.size()).forEach(i -> rememberMemory(ids.get(i)))))
                    .doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 100, 1000})
    void memoryThatIsRewrittenConstantlyIsReturnedOneToFiveTimes(int writesPerMemory) {
        List<String> ids = rememberAll(40);
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 10; run++) {
            List<String> visitedIds = visitPages(
                    2,
                    PagingTest::allowDuplicates,
                    _ -> random.ints(writesPerMemory, 0, ids.size()).forEach(i -> rememberMemory(ids.get(i))));

            assertThat(ids)
                    .allSatisfy(id ->
                            assertThat(Collections.frequency(visitedIds, id)).isBetween(1, 5));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void pageFailsIfTheNodeLacksADroppedVersionUnlessDuplicatesAreAllowed(boolean loadsSnapshot) {
        rememberAll(4);
        IntStream.range(0, 20).forEach(_ -> rememberMemory("m0"));
        rememberMemory("m3");
        RecallResult firstPage = driver.recall(createList("n", 3, null));
        assertThat(firstPage.getIds()).containsExactly("m3", "m0", "m2");
        IntStream.range(0, DroppedVersions.MAX_ENTRY_COUNT).forEach(_ -> rememberMemory("m0"));
        assertThat(driver.recall(createList("n", 3, firstPage.cursor)).getIds()).containsExactly("m1");

        if (loadsSnapshot) {
            new SnapshotCopy(driver.engine, null).readAll().restoreInto(driver.engine, 100);
        } else {
            rememberMemory("m0");
        }

        assertThatThrownBy(() -> driver.recall(createList("n", 3, firstPage.cursor)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_MISMATCH);
        RecallResult page = driver.recall(createList("n", 1, allowDuplicates(firstPage.cursor)));
        assertThat(page.getIds()).containsExactly("m1");
        assertThat(driver.recall(createList("n", 1, page.cursor)).getIds()).containsExactly("m0");
    }

    @Test
    void unknownPositionOfAMemoryThatDoesNotMatchFailsNoPage() {
        List.of("a", "b", "c").forEach(id -> driver.applyOperations("n", createRemember(id, "", null, "t")));
        rememberMemory("b");
        rememberMemory("other");
        driver.applyOperations("n", createRemember("d", "", null, "t"));
        byte[] cursor = driver.recall(createList("n", 2, null, "t")).cursor;
        IntStream.range(0, 100).forEach(_ -> rememberMemory("b"));
        new SnapshotCopy(driver.engine, null).readAll().restoreInto(driver.engine, 100);

        assertThat(driver.recall(createList("n", 2, cursor, "t")).getIds()).containsExactly("a");
    }

    @Test
    void refusesAPageOnAStateBeforeThePreviousPage() {
        rememberAll(3);
        byte[] cursor = driver.recall(createList("n", 1, null)).cursor;
        try (EngineDriver lagging = new EngineDriver(EngineDriver.createOptions(2))) {
            lagging.applyOperations("n", createRemember("m0", "", null));

            assertThatThrownBy(() ->
                            lagging.recall(new RecallRequest.ListByTags(toBytes("n"), List.of(), 5, cursor, 0, false)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.REPLICA_BEHIND);
        }
    }

    @Test
    void continuesAtACursorOfFormatVersion1() {
        rememberAll(4);
        rememberMemory("m0");

        // Release 0.1.0 returned this after the memory "m2" with version 3.
        assertThat(driver.recall(createList("n", 5, toBytes("AQMAAAAAAAAAbTL-Yr14")))
                        .getIds())
                .containsExactly("m1", "m0");
    }

    @Test
    void pageIsExpensiveOnlyIfItMustReadManyRewrittenMemories() {
        rememberAll(5);
        byte[] cursor = driver.recall(createList("n", 1, null)).cursor;
        assertThat(driver.isExpensive(createList("n", 1, cursor))).isFalse();

        IntStream.range(0, 10_000).forEach(i -> rememberMemory("new" + i));
        assertThat(driver.isExpensive(createList("n", 1, cursor))).isTrue();

        cursor = driver.recall(createList("n", 1, cursor)).cursor;
        assertThat(driver.isExpensive(createList("n", 1, cursor))).isFalse();
    }

    static byte[] allowDuplicates(byte[] cursor) {
        return toBytes(RecallRequest.DUPLICATES_CURSOR_PREFIX + new String(cursor, StandardCharsets.US_ASCII));
    }

    private List<String> visitPages(int limit, Consumer<String> onMemory) {
        return visitPages(limit, UnaryOperator.identity(), onMemory);
    }

    private List<String> visitPages(int limit, UnaryOperator<byte[]> mapCursor, Consumer<String> onMemory) {
        List<String> visitedIds = new ArrayList<>();
        byte[] cursor = null;
        do {
            RecallResult page = driver.recall(createList("n", limit, cursor));
            visitedIds.addAll(page.getIds());
            assertThat(visitedIds).hasSizeLessThan(1000);
            page.getIds().forEach(onMemory);
            cursor = page.cursor == null ? null : mapCursor.apply(page.cursor);
        } while (cursor != null);
        return visitedIds;
    }

    private List<String> rememberAll(int count) {
        List<String> ids = IntStream.range(0, count).mapToObj(i -> "m" + i).toList();
        ids.forEach(this::rememberMemory);
        return ids;
    }

    private void rememberMemory(String id) {
        driver.applyOperations("n", createRemember(id, "text", null));
    }
}
