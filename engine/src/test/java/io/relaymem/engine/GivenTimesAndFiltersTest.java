package io.relaymem.engine;

import static io.relaymem.engine.Requests.createGet;
import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.createWrite;
import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.HashSlots;
import io.relaymem.api.Limits;
import io.relaymem.api.MemoryTimes;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.parse.JsonRequestParser;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The boundary cases of writes that give times or a filter. {@link ModelTest} covers the ordinary ones. */
final class GivenTimesAndFiltersTest {
    @AutoClose
    private final EngineDriver driver = new EngineDriver(EngineDriver.createOptions(2));

    @Test
    void repeatOfALargeForgetReturnsItsCountAndDeletesNothing() {
        for (int i = 0; i < 3_000; i++) {
            driver.applyOperations("n", createRemember("m" + i, "", null, "t" + i % 2));
        }
        WriteRequest forget = createWrite("n", "r", createForgetByTag("t0"));
        ApplyResult result = driver.applyWrite(forget);
        driver.applyOperations("n", createRemember("new", "", null, "t0"));

        assertThat(result.count()).isEqualTo(1_500);
        assertThat(driver.applyWrite(forget)).isEqualTo(result);
        assertThat(List.of(createForgetByTag("t1"), new Operation.ForgetAll()))
                .map(other -> WriteStatus.fromCode(
                        driver.applyWrite(createWrite("n", "r", other)).status()))
                .containsOnly(WriteStatus.REQUEST_ID_CONFLICT);
        assertThat(driver.listAll("n", 1000)).hasSize(1_501);
    }

    @Test
    void filterUnderTheRequestIdOfAnUnfilteredForgetAllIsAConflict() {
        driver.applyWrite(createWrite("n", "r", new Operation.ForgetAll()));

        assertThat(driver.applyWrite(createWrite("n", "r", createForgetByTag("t")))
                        .status())
                .isEqualTo(WriteStatus.REQUEST_ID_CONFLICT.getCode());
    }

    @Test
    void forgetDoesNotCountExpiredMemories() {
        driver.applyOperations("n", createRemember("kept", "", null), createRemember("match", "", null, "t"));
        for (int i = 0; i < 3_000; i++) {
            rememberWithTimes("m" + i, MemoryTimes.NONE.withExpiresAtMs(driver.nowMs + 10));
        }
        driver.nowMs += 10;

        assertThat(driver.applyWrite(createWrite("n", "r", createForgetByTag("t")))
                        .count())
                .isOne();
        assertThat(driver.listAll("n", 10)).map(StoredMemory::id).containsExactly("kept");
    }

    @Test
    void namespaceExpiresAfterItsPermanentMemoriesAreForgotten() {
        driver.applyOperations("n", createRemember("permanent", "", null, "p"));
        rememberWithTimes("m", MemoryTimes.NONE.withExpiresAtMs(driver.nowMs + 1));
        driver.applyOperations("n", createForgetByTag("p"));

        applyExpiryAfterOneMs();

        assertThat(driver.engine.getStatistics().logicalBytes()).isZero();
        assertThat(driver.recall(new RecallRequest.ListNamespaces(new byte[0], 10, null, 0)).namespaces)
                .isEmpty();
    }

    /** An exception while an entry is applied would stop every node. */
    @ParameterizedTest
    @ValueSource(strings = {"", "/", "//", "/~", "/a~", "/~2/~", "/99999999999", "/99999999999999999999999", "/-1"})
    void unusualMetadataKeyMatchesNothing(String key) {
        rememberWithTimes("m", MemoryTimes.NONE);

        assertThat(driver.applyOperations("n", createForget("{\"metadata\":{\"" + key + "\":1}}")))
                .isEqualTo(WriteStatus.OK);
        assertThat(driver.listAll("n", 10)).hasSize(1);
    }

    @Test
    void commandWithAMalformedFilterDeletesNothing() {
        rememberWithTimes("m", MemoryTimes.NONE);
        byte[] command = WriteCodec.encode(createWrite("n", "r", createForgetByTag("t")));
        command[command.length - 1] = ' ';

        assertThat(driver.applyCommand(command).status()).isEqualTo(WriteStatus.INVALID_COMMAND.getCode());
        assertThat(driver.listAll("n", 10)).hasSize(1);
    }

    @Test
    void storesTheLowestAndHighestTimes() {
        rememberWithTimes("m", new MemoryTimes(Limits.MAX_TIME_MS, 0, Limits.MAX_TIME_MS));

        assertThat(driver.recall(createGet("n", "m")).memories)
                .flatMap(StoredMemory::createdAtMs, StoredMemory::updatedAtMs, StoredMemory::expiresAtMs)
                .containsExactly(Limits.MAX_TIME_MS, 0L, Limits.MAX_TIME_MS);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5})
    void memoryWithAPastExpiryTimeExpiresAtOnce(long ageMs) {
        rememberWithTimes("m", MemoryTimes.NONE);
        rememberWithTimes("m", MemoryTimes.NONE.withExpiresAtMs(driver.nowMs - ageMs));

        assertThat(driver.listAll("n", 10)).isEmpty();
        assertThat(driver.engine.getStatistics().logicalBytes()).isZero();
        assertThat(driver.applyOperations("n", createTtlUpdate("m"))).isEqualTo(WriteStatus.NOT_FOUND);
    }

    @Test
    void batchCannotReviveAMemoryWithAPastExpiryTime() {
        Operation expired = createRememberWithTimes("m", MemoryTimes.NONE.withExpiresAtMs(driver.nowMs - 5));

        assertThat(driver.applyOperations("n", expired, createTtlUpdate("m"))).isEqualTo(WriteStatus.NOT_FOUND);
    }

    private void applyExpiryAfterOneMs() {
        driver.engine.submitExpiry(
                driver.getNextIndex(), driver.nowMs + 1, new int[] {HashSlots.computeSlot(toBytes("n"))});
        driver.engine.applyPendingEntries();
    }

    private void rememberWithTimes(String id, MemoryTimes times) {
        driver.applyOperations("n", createRememberWithTimes(id, times));
    }

    private static Operation createTtlUpdate(String id) {
        return new Operation.Update(
                toBytes(id), null, null, null, null, 60_000, Operation.ANY_VERSION, MemoryTimes.NONE);
    }

    private static Operation createRememberWithTimes(String id, MemoryTimes times) {
        return new Operation.Remember(
                toBytes(id),
                toBytes(""),
                Requests.toTags("t"),
                null,
                toBytes("{\"a\":[2]}"),
                Operation.NO_TTL,
                Operation.ANY_VERSION,
                times);
    }

    private static Operation createForgetByTag(String tag) {
        return createForget("{\"tags\":{\"all\":[\"" + tag + "\"]}}");
    }

    private static Operation createForget(String filterJson) {
        return new Operation.ForgetMatching(JsonRequestParser.parseDeletionFilter(toBytes(filterJson)));
    }
}
