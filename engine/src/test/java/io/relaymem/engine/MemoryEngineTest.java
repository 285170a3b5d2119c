package io.relaymem.engine;

import static io.relaymem.engine.Requests.createForget;
import static io.relaymem.engine.Requests.createList;
import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.createSearch;
import static io.relaymem.engine.Requests.createWrite;
import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.HashSlots;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Settings, digests, errors and the release of memory. {@link ModelTest} covers the operations' semantics. */
final class MemoryEngineTest {
    private static final EngineOptions OPTIONS = EngineDriver.createOptions(2);

    @AutoClose
    private final EngineDriver driver = new EngineDriver(OPTIONS);

    @Test
    void adoptsMaxMemoryFromLogAndStillAcceptsShrinkingWrites() {
        driver.applyOperations(
                "n", createRemember("a", "x".repeat(500), null), createRemember("b", "x".repeat(500), null));
        long previousDigest = driver.engine.getDigest();
        byte[] change = driver.engine.getSettings().encodeChange(600L, null);
        driver.engine.applySettings(driver.getNextIndex(), ByteBuffer.wrap(change), 0, change.length);
        assertThat(driver.engine.getDigest()).isNotEqualTo(previousDigest);

        WriteRequest write = createWrite("n", "r", createRemember("c", "x", null));
        assertThat(driver.applyWrite(write).status()).isEqualTo(WriteStatus.MEMORY_FULL.getCode());
        assertThat(driver.applyOperations("n", createRemember("a", "x".repeat(400), null)))
                .isEqualTo(WriteStatus.OK);
        assertThat(driver.applyOperations("n", createForget("b"))).isEqualTo(WriteStatus.OK);
        assertThat(driver.applyWrite(write).status()).isEqualTo(WriteStatus.OK.getCode());
    }

    @Test
    void digestDependsOnStateButNotOnHashSeed() {
        try (EngineDriver other = new EngineDriver(OPTIONS.withHashSeed(99))) {
            Operation expiring =
                    new Operation.Remember(toBytes("m"), toBytes("x"), List.of(), null, null, 5, Operation.ANY_VERSION);
            driver.applyOperations("n", expiring);
            other.applyOperations("n", expiring);
            int[] slots = {HashSlots.computeSlot(toBytes("n"))};
            other.nowMs += 4;
            other.applyExpiry(slots);
            assertThat(other.engine.getDigest()).isEqualTo(driver.engine.getDigest());

            other.nowMs++;
            other.applyExpiry(slots);
            assertThat(other.engine.getDigest()).isNotEqualTo(driver.engine.getDigest());
        }
    }

    @Test
    void errorNamesFailedOperation() {
        WriteRequest write = createWrite("n", "r", createForget("a"), new Operation.Forget(toBytes("b\r\n"), 7));
        ApplyResult result = driver.applyWrite(write);

        assertThat(WriteStatus.fromCode(result.status()).toException(write, result.count()))
                .hasMessage("operations[1]: id 'b??' does not match if_version 7")
                .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_MISMATCH);
    }

    @Test
    void storedFailureThatDoesNotFitTheRequestIsAConflict() {
        assertThat(WriteStatus.NOT_FOUND.toException(createWrite("n", "r", createForget("a")), 1))
                .hasFieldOrPropertyWithValue("code", ErrorCode.REQUEST_ID_CONFLICT);
        assertThat(WriteStatus.VERSION_MISMATCH.toException(createWrite("n", "r", new Operation.ForgetAll()), 0))
                .hasFieldOrPropertyWithValue("code", ErrorCode.REQUEST_ID_CONFLICT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "0", "not a cursor", "AQEAAAAAAAAAbTEAAAAA"})
    void refusesMalformedCursor(String cursor) {
        assertThatThrownBy(() -> driver.recall(createList("n", 1, toBytes(cursor))))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void cursorStaysValidAfterItsMemoryIsForgotten() {
        driver.applyOperations(
                "n", createRemember("c", "", null), createRemember("a", "", null), createRemember("b", "", null));
        byte[] cursor = driver.recall(createList("n", 1, null)).cursor;
        driver.applyOperations("n", createForget("a"), createRemember("d", "", null));

        assertThat(driver.recall(createList("n", 5, cursor)).getIds()).containsExactly("b", "c");
    }

    @Test
    void refusesMinIndexThatIsNotApplied() {
        RecallRequest request = new RecallRequest.Get(toBytes("n"), toBytes("m"), 1, false);
        assertThatThrownBy(() -> driver.recall(request)).hasFieldOrPropertyWithValue("code", ErrorCode.REPLICA_BEHIND);
        driver.engine.applyControl(1);
        assertThat(driver.recall(request).index).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(floats = {Float.MIN_VALUE, 1, Float.MAX_VALUE / 4})
    void scoresExtremeMagnitudesAndBreaksTiesById(float queryMagnitude) {
        for (int exponent = -149; exponent <= 125; exponent++) {
            float[] vector = {Math.scalb(3f, exponent), Math.scalb(4f, exponent)};
            driver.applyOperations("n", createRemember("m" + exponent, "", vector));
        }

        RecallResult result =
                driver.recall(createSearch("n", new float[] {4 * queryMagnitude, 3 * queryMagnitude}, 1000));
        assertThat(result.scores).hasSize(275).containsOnly(0.96);
        assertThat(result.getIds()).isSorted();
    }

    @Test
    void classifiesOnlyLongScansAsExpensive() {
        float[] vector = {1, 2};
        for (int id = 0; id < 50_000; id++) {
            driver.applyOperations(id < 1_000 ? "small" : "large", createRemember("m" + id, "", vector));
        }

        assertThat(driver.isExpensive(createSearch("large", vector, 10))).isTrue();
        assertThat(driver.isExpensive(createList("large", 10, null))).isFalse();
        assertThat(driver.isExpensive(createSearch("small", vector, 10))).isFalse();
        assertThat(driver.isExpensive(createSearch("absent", vector, 10))).isFalse();
    }

    @Test
    void appliesCorruptCommandsWithoutThrowing() {
        SplittableRandom random = new SplittableRandom(1);
        Set<WriteStatus> statuses = new HashSet<>();
        for (int i = 0; i < 5_000; i++) {
            byte[] command = WriteCodec.encode(
                    createWrite("n", "r" + i, createRemember("m" + i, "x", new float[] {1, 2}, "a", "b")));
            command[random.nextInt(command.length)] = (byte) random.nextInt();
            statuses.add(WriteStatus.fromCode(driver.applyCommand(command).status()));
        }

        assertThat(statuses).contains(WriteStatus.OK, WriteStatus.INVALID_COMMAND);
        assertThat(driver.listAll("n", 1000))
                .isNotEmpty()
                .allMatch(memory -> memory.tags().size() == 2);
    }

    /** Each round ends with no memories and one request id, so a leak of any structure shows as growth. */
    @Test
    void releasesAllMemoryOfForgottenNamespaces() {
        try (EngineDriver churned =
                new EngineDriver(OPTIONS.withRequestIdRetentionMs(0).withMaxRequestIdCount(1))) {
            long emptyBytes = churned.engine.getStatistics().offHeapBytes();
            Set<Long> offHeapBytes = new HashSet<>();
            for (int round = 0; round < 3; round++) {
                RequestGenerator generator = new RequestGenerator(new SplittableRandom(round), 2, 1, 3_000);
                EngineSnapshot aborted = null;
                for (int step = 0; step < 400; step++) {
                    churned.nowMs += 1_000;
                    applyWithUuid7(churned, generator.nextWrite(Map.of()));
                    churned.recall(generator.nextRecall());
                    aborted = step == 200 ? churned.engine.beginSnapshot() : aborted;
                }
                assertThat(churned.engine.getStatistics().offHeapBytes()).isGreaterThan(100_000);
                churned.nowMs += 1_000;
                applyWithUuid7(churned, createWrite("n0", "", new Operation.ForgetAll()));
                aborted.abort();
                // A committed snapshot empties the deletion log.
                new SnapshotCopy(churned.engine, null).readAll();
                offHeapBytes.add(churned.reclaimAll());
            }
            assertThat(offHeapBytes).hasSize(1).allMatch(byteCount -> byteCount - emptyBytes < 1_000);
        }
    }

    /** Replaces the request id by one that leaves no fingerprint. */
    private static void applyWithUuid7(EngineDriver target, WriteRequest write) {
        String requestId = RequestIds.generateId(target.nowMs, new SplittableRandom(target.nowMs));
        target.applyWrite(new WriteRequest(write.namespace(), toBytes(requestId), write.operations()));
    }
}
