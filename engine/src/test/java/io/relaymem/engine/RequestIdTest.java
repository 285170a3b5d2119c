package io.relaymem.engine;

import static io.relaymem.engine.Requests.createForget;
import static io.relaymem.engine.Requests.createGet;
import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Limits;
import io.relaymem.api.Operation;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.format.Command;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Exactly-once application: repeats, eviction, the hard cap and the UUIDv7 rules. */
final class RequestIdTest {
    private static final long RETENTION_MS = 600_000;
    private static final Operation FORGET = createForget("m");

    /** A tenth of this max-memory holds ten results in each of 16 partitions. */
    @AutoClose
    private final EngineDriver driver =
            new EngineDriver(EngineOptions.of(2, 89_600).withMaxRequestIdCount(400));

    @Test
    void repeatReturnsFirstResultAndDoesNotRestoreForgottenMemory() {
        ApplyResult first = driver.applyWrite(createWrite("n", "r", createRemember("m", "tea", null, "a", "b")));
        driver.applyOperations("n", FORGET);

        assertThat(driver.applyWrite(createWrite("n", "r", createRemember("m", "tea", null, "b", "a", "b"))))
                .isEqualTo(first);
        assertThat(driver.recall(createGet("n", "m")).memories).isEmpty();
    }

    @Test
    void strippedRepeatHasTheResultOfTheWholeCommand() {
        byte[] command = WriteCodec.encode(createWrite("n", "r", createRemember("m", "secret", null)));
        byte[] conflicting = WriteCodec.encode(createWrite("n", "r", createRemember("m", "other secret", null)));
        assertThat(driver.engine.stripRepeatedCommand(command)).isEqualTo(command);
        ApplyResult first = driver.applyCommand(command);

        assertThat(applyStripped(command)).isEqualTo(first);
        assertThat(applyStripped(conflicting).status()).isEqualTo(WriteStatus.REQUEST_ID_CONFLICT.getCode());
        for (int count = 0; count < 30; count++) {
            driver.nowMs += 2 * RETENTION_MS;
            driver.applyOperations("n", FORGET);
        }
        assertThat(applyStripped(command).status()).isEqualTo(WriteStatus.REQUEST_ID_EXPIRED.getCode());
    }

    /** A finite retention can free the id between the leader's lookup and the entry. */
    @Test
    void strippedCommandWithAnUnknownIdIsNotAcknowledged() {
        byte[] command = WriteCodec.encode(createWrite("n", "r", createRemember("m", "tea", null)));

        assertThat(driver.applyCommand(Command.stripMutations(command)).status())
                .isEqualTo(WriteStatus.REQUEST_ID_EXPIRED.getCode());
    }

    @Test
    void lookupFindsAppliedIdsWhileAnotherThreadAddsAndEvicts() throws Exception {
        try (EngineDriver writer = new EngineDriver(EngineOptions.of(2, 4 << 20));
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            AtomicInteger appliedCount = new AtomicInteger();
            Future<?> writes = executor.submit(() -> {
                for (int number = 0; number < 100_000; number++) {
                    writer.nowMs += 100;
                    writer.applyWrite(createWrite("n", "r" + number, FORGET));
                    appliedCount.incrementAndGet();
                }
            });
            for (SplittableRandom random = new SplittableRandom(1); !writes.isDone(); ) {
                int count = appliedCount.get();
                if (count > 0) {
                    byte[] command = WriteCodec.encode(createWrite("n", "r" + random.nextInt(count), FORGET));
                    assertThat(writer.engine.stripRepeatedCommand(command)).hasSizeLessThan(command.length);
                }
            }
            writes.get();
        }
    }

    /** The lookup is skipped for an id that is later than all known ones, which a snapshot stores only to the second. */
    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void latestUuid7IsStrippedAfterASnapshotAndNotDuringTheRestore(int evictingWriteCount) {
        String requestId = RequestIds.generateId(driver.nowMs + 999, new SplittableRandom(1));
        byte[] command = WriteCodec.encode(createWrite("n", requestId, createRemember("m", "secret", null)));
        driver.applyCommand(command);
        for (int count = 0; count < evictingWriteCount; count++) {
            driver.nowMs += 2 * RETENTION_MS;
            driver.applyOperations("n", FORGET);
        }
        assertThat(driver.engine.stripRepeatedCommand(command)).hasSizeLessThan(command.length);

        SnapshotCopy snapshot = new SnapshotCopy(driver.engine, null).readAll();
        driver.engine.beginRestore(1);
        assertThat(driver.engine.stripRepeatedCommand(command)).isEqualTo(command);
        snapshot.restoreInto(driver.engine, 1_000);
        assertThat(driver.engine.stripRepeatedCommand(command)).hasSizeLessThan(command.length);
    }

    private ApplyResult applyStripped(byte[] command) {
        byte[] stripped = driver.engine.stripRepeatedCommand(command);
        assertThat(stripped).asString(StandardCharsets.ISO_8859_1).doesNotContain("secret");
        return driver.applyCommand(stripped);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 32})
    void detectsConflictBetweenContentsThatShareHalfOfTheirHash(int hashShift) {
        Map<Integer, WriteRequest> writesByHash = new HashMap<>();
        WriteRequest write;
        WriteRequest collidingWrite;
        do {
            write = createWrite("n", "r", createForget("m" + writesByHash.size()));
            long hash = Command.decode(new UnsafeBuffer(WriteCodec.encode(write)), 2)
                    .contentHash();
            collidingWrite = writesByHash.put((int) (hash >>> hashShift), write);
        } while (collidingWrite == null);

        driver.applyWrite(write);
        assertThat(driver.applyWrite(collidingWrite).status()).isEqualTo(WriteStatus.REQUEST_ID_CONFLICT.getCode());
    }

    @Test
    void repeatReturnsCountsOfLargestBatchAndOfLargerForgetAll() {
        try (EngineDriver large = new EngineDriver(EngineDriver.createOptions(2))) {
            for (String requestId : List.of("a", "b")) {
                Operation[] operations = new Operation[Limits.MAX_BATCH_OPERATIONS];
                Arrays.setAll(operations, id -> createRemember(requestId + id, "", null));
                large.applyWrite(createWrite("n", requestId, operations));
                assertThat(large.applyWrite(createWrite("n", requestId, operations))
                                .count())
                        .isEqualTo(operations.length);
            }
            WriteRequest forgetAll = createWrite("n", "c", new Operation.ForgetAll());
            large.applyWrite(forgetAll);

            assertThat(large.applyWrite(forgetAll).count()).isEqualTo(2 * Limits.MAX_BATCH_OPERATIONS);
            assertThat(List.of(createWrite("n", "c", FORGET), createWrite("n", "a", new Operation.ForgetAll())))
                    .allMatch(write -> large.applyWrite(write).status() == WriteStatus.REQUEST_ID_CONFLICT.getCode());
        }
    }

    @Test
    void scopesRequestIdToNamespace() {
        driver.applyWrite(createWrite("ab", "c", FORGET));

        assertThat(driver.applyWrite(createWrite("a", "bc", FORGET)).index()).isEqualTo(2);
        assertThat(driver.applyWrite(createWrite("a", "c", FORGET)).index()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"8, 86400000, false", "20, 600000, false", "20, 600001, true"})
    void evictsOnlyAfterRetentionAndAboveTenthOfMaxMemory(int otherCount, long elapsedMs, boolean isEvicted) {
        WriteRequest write = createWrite("n", "r", FORGET);
        driver.applyWrite(write);
        applyWrites(otherCount);
        driver.nowMs += elapsedMs;
        applyWrites(1);

        assertThat(applyWithId("r")).isEqualTo(isEvicted ? WriteStatus.REQUEST_ID_EXPIRED : WriteStatus.OK);
    }

    @Test
    void refusesNewWritesAtCapUntilRetentionPasses() {
        assertThat(applyWithId("first")).isEqualTo(WriteStatus.OK);
        applyWrites(399);
        driver.nowMs += RETENTION_MS;

        assertThat(applyWithId("late")).isEqualTo(WriteStatus.OVERLOADED);
        assertThat(applyWithId("first")).isEqualTo(WriteStatus.OK);
        assertThat(driver.engine.getStatistics().requestIdAgeMs()).isEqualTo(RETENTION_MS);
        driver.nowMs++;
        assertThat(applyWithId("late")).isEqualTo(WriteStatus.OK);
    }

    @Test
    void repeatReturnsIndexAndEpochOf53Bits() {
        byte[] command = WriteCodec.encode(createWrite("n", "r", FORGET));
        long epoch = (1L << 53) - 1;
        long index = epoch - 1;
        driver.engine.applyWrite(epoch, index, driver.nowMs, ByteBuffer.wrap(command), 0, command.length);

        assertThat(driver.applyCommand(command)).isEqualTo(new ApplyResult(WriteStatus.OK.getCode(), epoch, index, 0));
    }

    @Test
    void refusesOnlyUuid7MoreThanFiveMinutesAhead() {
        assertThat(applyWithId(createUuid7(driver.nowMs + 300_000))).isEqualTo(WriteStatus.OK);
        assertThat(applyWithId(createUuid7(driver.nowMs + 300_001))).isEqualTo(WriteStatus.REQUEST_ID_IN_FUTURE);
        assertThat(applyWithId("ffffffff-ffff-4fff-8fff-ffffffffffff")).isEqualTo(WriteStatus.OK);
        assertThat(applyWithId("ffffffff-ffff-7fff-cfff-ffffffffffff")).isEqualTo(WriteStatus.OK);
        // One MD5 hash in 64 has the version and variant digits of a UUIDv7.
        assertThat(applyWithId("ffffffffffff7fff8fffffffffffffff")).isEqualTo(WriteStatus.OK);
    }

    private void applyWrites(int count) {
        for (int i = 0; i < count; i++) {
            assertThat(driver.applyOperations("n", FORGET)).isEqualTo(WriteStatus.OK);
        }
    }

    private WriteStatus applyWithId(String requestId) {
        return WriteStatus.fromCode(
                driver.applyWrite(createWrite("n", requestId, FORGET)).status());
    }

    private static String createUuid7(long timeMs) {
        return RequestIds.generateId(timeMs, new SplittableRandom(timeMs));
    }
}
