package io.relaymem.testrunner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;

class TestWorkerTest {
    private static final List<String> CALLS = new CopyOnWriteArrayList<>();

    private final ByteArrayOutputStream progress = new ByteArrayOutputStream();
    private ResultDirectory results;

    @BeforeEach
    void createResultDirectory(@TempDir Path directory) {
        results = new ResultDirectory(directory);
        CALLS.clear();
    }

    @Test
    void concurrentWorkersRunEachTestAndEachSharedFixtureOnce() throws IOException {
        TestReport report = runWorkers(4, Independent.class, SharedFixture.class);

        assertThat(CALLS).containsExactlyInAnyOrder("plain", "1", "2", "3", "4", "5", "fixture", "first", "second");
        assertThat(report.hasPassed()).isTrue();
        assertThat(report.formatSummary()).isEqualTo("8 passed, 0 failed, 1 skipped");
    }

    @Test
    void failedInvocationFailsTheRunAndLaterOnesStillRun() throws IOException {
        TestReport report = runWorkers(1, FailingInvocation.class);

        assertThat(report.hasPassed()).isFalse();
        assertThat(report.formatSummary()).contains("[2]", "value 2").endsWith("2 passed, 1 failed, 0 skipped");
    }

    @Test
    void failedFixtureOrArgumentSourceFailsTheRun() throws IOException {
        TestReport report = runWorkers(1, FailingFixture.class, FailingArguments.class);

        assertThat(report.formatSummary())
                .contains("no fixture", "no arguments")
                .endsWith("0 passed, 2 failed, 0 skipped");
    }

    @Test
    void claimedUnitWithoutAResultFailsTheRun() throws IOException {
        results.tryClaimUnit(Independent.class.getName() + "#runPlainTest()");

        TestReport report = runWorkers(1, Independent.class);

        assertThat(report.hasPassed()).isFalse();
        assertThat(report.formatSummary()).contains("runPlainTest", "the JVM exited");
    }

    @Test
    void failedAssumptionPrintsItsReason() throws IOException {
        runWorkers(1, FailingAssumption.class);

        assertThat(progress.toString(UTF_8)).contains("skipped", "requireHistory", "no history");
    }

    @Test
    void runWithoutTestsFails() throws IOException {
        assertThat(runWorkers(1).hasPassed()).isFalse();
    }

    private TestReport runWorkers(int workerCount, Class<?>... testClasses) throws IOException {
        IntStream.range(0, workerCount)
                .mapToObj(_ -> CompletableFuture.runAsync(() -> runWorker(testClasses), Thread.ofVirtual()::start))
                .toList()
                .forEach(CompletableFuture::join);
        return new TestReport(results.readResults());
    }

    private void runWorker(Class<?>... testClasses) {
        try {
            new TestWorker(results, new PrintStream(progress))
                    .runUnclaimedUnits(LauncherDiscoveryRequestBuilder.request()
                            .selectors(Stream.of(testClasses)
                                    .map(DiscoverySelectors::selectClass)
                                    .toList())
                            .build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static class Independent {
        @Test
        void runPlainTest() {
            CALLS.add("plain");
        }

        @ParameterizedTest
        @ValueSource(strings = {"1", "2", "3", "4", "5"})
        void runInvocation(String value) {
            CALLS.add(value);
        }

        @Test
        @Disabled("input of TestWorkerTest")
        void runDisabledTest() {
            CALLS.add("disabled");
        }
    }

    static class SharedFixture {
        @BeforeAll
        static void createFixture() {
            CALLS.add("fixture");
        }

        @ParameterizedTest
        @ValueSource(strings = {"first", "second"})
        void useFixture(String value) {
            CALLS.add(value);
        }
    }

    static class FailingInvocation {
        @ParameterizedTest
        @ValueSource(ints = {1, 2, 3})
        void requireOddValue(int value) {
            assertThat(value).as("value %d", value).isOdd();
        }
    }

    static class FailingAssumption {
        @Test
        void requireHistory() {
            assumeTrue(CALLS.contains("history"), "no history");
        }
    }

    static class FailingFixture {
        @BeforeAll
        static void createFixture() {
            fail("no fixture");
        }

        @Test
        void useFixture() {
            CALLS.add("unreachable");
        }
    }

    static class FailingArguments {
        static Stream<String> listArguments() {
            return fail("no arguments");
        }

        @ParameterizedTest
        @MethodSource("listArguments")
        void useArgument(String value) {
            CALLS.add(value);
        }
    }
}
