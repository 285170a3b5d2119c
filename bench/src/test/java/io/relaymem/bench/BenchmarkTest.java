package io.relaymem.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.bench.InMemoryTarget.Defect;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.Action;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Runs the whole benchmark against a correct store, and against one with each planted defect. */
class BenchmarkTest {
    private static final String SMALL_RUN =
            "--seed 7 --duration 1 --threads 2 --set warmup_seconds=0 --set dimension=8 --set tag_count=3"
                    + " --set namespaces=[{\"count\":3,\"memories\":40,\"traffic_weight\":1}] --set saturation_concurrency=32 ";

    private final StringWriter output = new StringWriter();

    private int runBenchmark(Target target, String arguments) {
        BenchOptions options = new BenchOptions();
        CommandLine commandLine =
                new CommandLine(options).setOut(new PrintWriter(output)).setErr(new PrintWriter(new StringWriter()));
        commandLine.parseArgs((SMALL_RUN + arguments).split(" ", -1));
        return options.run((_, _) -> target, /* startsNodes= */ false, commandLine);
    }

    private JsonNode parseReport() throws IOException {
        return new ObjectMapper().readTree(output.toString());
    }

    @ParameterizedTest
    @CsvSource({
        "NONE, true, --saturate",
        "NONE, false, --saturate",
        "NONE, true, --rate 4000 --set vector_spread=0",
        "NONE, true, --rate 4000 --set tagged_search_fraction=0.5",
        "UNKNOWN_OUTCOME, true, --rate 4000 --set ttl_fraction=0.8 --set min_ttl_ms=1 --set max_ttl_ms=1500",
        "UNKNOWN_OUTCOME, true, --rate 4000"
    })
    void acceptsCorrectAnswers(Defect defect, boolean indexed, String load) throws IOException {
        int status = runBenchmark(new InMemoryTarget(defect, indexed), "--workload steady --json " + load);

        JsonNode checks = parseReport().get("checks");
        assertThat(checks.get("wrong_examples")).isEmpty();
        assertThat(status).isZero();
        assertThat(checks.get("read_back_count").asInt()).isEqualTo(240);
        assertThat(checks.get("list_and_search_count").asLong()).isPositive();
        assertThat(100 * checks.get("exact_count").asLong()
                        >= checks.get("list_and_search_count").asLong())
                .isEqualTo(indexed);
        assertThat(parseReport().get("failures").has("OUTCOME_UNKNOWN")).isEqualTo(defect == Defect.UNKNOWN_OUTCOME);
    }

    @ParameterizedTest
    @CsvSource({
        "CHANGED_TEXT, false, a text that no write contained",
        "CHANGED_ID, false, an unexpected id",
        "DROPPED_TAGS, false, other tags",
        "IGNORED_TAG_FILTER, false, other tags",
        "EXCEEDED_LIMIT, false, exceed the limit",
        "LOST_INSERT, false, at revision 0",
        "LOST_REPLACEMENT, false, STALE",
        "LOST_FORGET, false, STALE",
        "APPLIED_REFUSAL, false, UNWRITTEN",
        "WRONG_VERSION, true, has version",
        "OLD_INDEX, true, below the acknowledged index",
        "WRONG_COUNT, true, count=0",
        "SHARED_INDEX, true, shares index",
        "LIST_OMISSION, true, INEXACT: LIST",
        "LIST_ORDER, true, INEXACT: LIST",
        "SEARCH_OMISSION, true, INEXACT: SEARCH",
        "SEARCH_DUPLICATE, true, INEXACT: SEARCH",
        "WRONG_SCORE, true, INEXACT: SEARCH",
        "DIFFERENT_REPLICAS, true, digests DIFFERENT"
    })
    void reportsPlantedDefect(Defect defect, boolean indexed, String expectedText) {
        int status = runBenchmark(new InMemoryTarget(defect, indexed), "--workload steady --rate 4000");

        assertThat(status).isOne();
        assertThat(output.toString()).contains(expectedText);
        assertThat(output.toString().lines().toList().getLast()).startsWith("steady: FAILED");
    }

    @ParameterizedTest
    @CsvSource({"IGNORED_TAG_FILTER, other tags", "SEARCH_OMISSION, INEXACT: SEARCH"})
    void reportsPlantedDefectInTaggedSearches(Defect defect, String expectedText) {
        int status = runBenchmark(
                new InMemoryTarget(defect, true),
                "--workload steady --rate 4000 --set list_weight=0 --set tagged_search_fraction=1");

        assertThat(status).isOne();
        assertThat(output.toString()).contains(expectedText);
    }

    @ParameterizedTest
    @CsvSource({
        "EARLY_EXPIRY, 1300, 0, before its expiry time",
        "LATE_EXPIRY, 1, 2, after its expiry time",
        "REVIVED_MEMORY, 1, 0, reappeared",
        "EXPIRED_IN_LISTS_ONLY, 1, 0, INEXACT: LIST",
        "LOST_INSERT, 60000, 0, although it has no TTL",
        "LOST_FORGET, 60000, 0, STALE",
        "WRONG_COUNT, 60000, 0, count=0",
        "SEARCH_OMISSION, 60000, 0, INEXACT: SEARCH"
    })
    void reportsPlantedDefectBesideTtls(Defect defect, int ttlMs, int warmupSeconds, String expectedText) {
        int status = runBenchmark(
                new InMemoryTarget(defect, true),
                "--workload steady --rate 3000 --set write_weight=8 --set ttl_fraction=1 --set exact_check_fraction=1"
                        + " --set min_ttl_ms=%d --set max_ttl_ms=%d --set warmup_seconds=%d"
                                .formatted(ttlMs, ttlMs, warmupSeconds));

        assertThat(status).isOne();
        assertThat(output.toString()).contains(expectedText);
    }

    @ParameterizedTest
    @CsvSource({"NONE, 0", "WRONG_VERSION, 1", "LOST_REPLACEMENT, 1"})
    void checksAnswersThatAreLongerThanABatchOfTheChecker(Defect defect, int expectedStatus) {
        int status = runBenchmark(
                new InMemoryTarget(defect, true),
                "--workload steady --rate 300 --set search_k=1000 --set list_limit=1000 --set write_weight=250"
                        + " --set namespaces=[{\"count\":1,\"memories\":1100,\"traffic_weight\":1}]");

        assertThat(status).isEqualTo(expectedStatus);
        assertThat(output.toString()).contains("2,200 ids read back");
    }

    @Test
    void readBackFindsLostWritesThatNoRecallSaw() {
        int status = runBenchmark(new InMemoryTarget(Defect.LOST_FORGET, true), "--workload write-only --rate 500");

        assertThat(status).isOne();
        assertThat(output.toString()).contains("STALE");
    }

    @Test
    void rateSearchReportsAFullRunWithItsEvents() throws IOException {
        runBenchmark(new InMemoryTarget(Defect.NONE, true), "--workload main-job --json");

        JsonNode report = parseReport();
        assertThat(report.get("correct").asBoolean()).isTrue();
        assertThat(report.at("/setup/offered_rate").asLong()).isPositive();
        assertThat(report.get("events").findValuesAsText("description"))
                .containsExactly("HANDOFF", "KILL_LEADER", "RESTART");
    }

    @Test
    void appliesEventsAndRestartsWhatTheyLeaveStopped() throws IOException {
        InMemoryTarget target = new InMemoryTarget(Defect.NONE, true);

        runBenchmark(
                target,
                "--workload steady --rate 2000 --json --set events=[{\"at_seconds\":15,\"action\":\"kill_leader\"}]");

        JsonNode report = parseReport();
        assertThat(target.getAppliedActions()).containsExactly(Action.KILL_LEADER, Action.RESTART);
        assertThat(report.at("/events/0/at_seconds").asDouble()).isGreaterThanOrEqualTo(0.5);
        assertThat(report.at("/total/recalls/count").asInt()
                        + report.at("/total/writes/count").asInt())
                .isBetween(1_800, 2_200);
        assertThat(report.at("/timeline/0/resources/target_resident_bytes").asLong())
                .isPositive();
    }
}
