package io.relaymem.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.api.vector.VectorType;
import io.relaymem.engine.query.SharedWork;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares searches whose steps other threads share with the same searches on one thread. */
final class SharedSearchTest {
    private static final int ID_COUNT = 90_000;
    private static final int BATCH_SIZE = 1_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private RequestGenerator generator;
    private VectorType type = VectorType.FLOAT32;

    @AutoClose
    private EngineDriver driver;

    /**
     * Helpers and writes alternate with the search's own steps. Forgets move the last vectors into scanned and unscanned slots.
     * The vector index holds int8 vectors of up to 128 dimensions.
     */
    @ParameterizedTest
    @CsvSource({"FLOAT32, 4", "INT8, 4", "INT8, 129"})
    void helpedSearchReturnsStateAtItsFirstStep(VectorType vectorType, int dimension) {
        type = vectorType;
        loadMemories(dimension);
        for (int iteration = 0; iteration < 6; iteration++) {
            AtomicInteger helpedStepCount = new AtomicInteger();
            checkSearch(iteration, work -> {
                if (helpedStepCount.get() < 12) {
                    applyWrite(IntStream.range(0, 200)
                            .mapToObj(i -> i % 2 == 0
                                    ? Requests.createForget("m" + random.nextInt(ID_COUNT))
                                    : createRemember(random.nextInt(ID_COUNT)))
                            .toList());
                    work.runSteps(() -> helpedStepCount.incrementAndGet() % 5 == 0);
                }
            });
            assertThat(helpedStepCount).hasPositiveValue();
        }
    }

    @Test
    void concurrentHelpersChangeNoResultAndEndWithTheSearch() {
        loadMemories(4);
        List<CompletableFuture<Void>> helpers = new ArrayList<>();
        List<SharedWork> offeredWork = new ArrayList<>();
        Consumer<SharedWork> startHelper = work -> {
            offeredWork.add(work);
            helpers.add(CompletableFuture.runAsync(() -> work.runSteps(() -> false)));
        };
        for (int iteration = 0; iteration < 6; iteration++) {
            checkSearch(iteration, startHelper);
        }
        RecallSink failingSink = createSink(startHelper.andThen(_ -> {
            throw new IllegalStateException("timeout");
        }));
        assertThatThrownBy(() -> driver.engine.recall(createSearch(0), failingSink))
                .hasMessage("timeout");

        helpers.forEach(CompletableFuture::join);
        assertThat(offeredWork).hasSizeGreaterThan(6);
        offeredWork.forEach(work -> work.runSteps(() -> {
            throw new AssertionError("a step was about to start after the end of its search");
        }));
    }

    private void checkSearch(int iteration, Consumer<SharedWork> workConsumer) {
        RecallRequest search = createSearch(iteration);
        RecallResult expected = driver.recall(search);
        RecallResult result = createSink(workConsumer);
        driver.engine.recall(search, result);
        assertThat(result.memories).isNotEmpty().isEqualTo(expected.memories);
        assertThat(result.scores).isEqualTo(expected.scores);
    }

    /** The filter reads metadata, so it is tested without the lock. */
    private RecallRequest createSearch(int iteration) {
        byte[] filter = Requests.toBytes("{\"metadata\":{\"absent\":{\"exists\":false}}}");
        return new RecallRequest.Search(
                Requests.toBytes("n"),
                generator.nextVector(),
                iteration % 2 == 0 ? 1_000 : 10,
                List.of(),
                iteration % 3 == 2 ? JsonRequestParser.parseFilter(filter) : null,
                -1,
                0,
                true);
    }

    private static RecallResult createSink(Consumer<SharedWork> workConsumer) {
        return new RecallResult() {
            @Override
            public void offerWork(SharedWork work) {
                workConsumer.accept(work);
            }
        };
    }

    private void loadMemories(int dimension) {
        generator = new RequestGenerator(random, dimension, 1, 1);
        driver = new EngineDriver(EngineDriver.createOptions(dimension));
        for (int first = 0; first < ID_COUNT; first += BATCH_SIZE) {
            applyWrite(IntStream.range(first, first + BATCH_SIZE)
                    .mapToObj(this::createRemember)
                    .toList());
        }
    }

    private Operation createRemember(int number) {
        return Requests.createRemember("m" + number, "", generator.nextVector());
    }

    private void applyWrite(List<Operation> operations) {
        WriteRequest write =
                new WriteRequest(Requests.toBytes("n"), Requests.toBytes("r" + driver.getNextIndex()), operations);
        driver.applyCommand(WriteCodec.encode(write, type));
    }
}
