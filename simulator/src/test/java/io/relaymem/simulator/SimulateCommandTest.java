package io.relaymem.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.simulator.coverage.Coverage;
import io.relaymem.simulator.invariant.InvariantViolation;
import io.relaymem.simulator.random.RandomRun;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** The options and the output of the command. */
class SimulateCommandTest {
    private final StringWriter output = new StringWriter();
    private final StringWriter errorOutput = new StringWriter();

    @Test
    void reportsTotalsAsJson() throws IOException {
        assertThat(runCommand("--seed 5 --seeds 3 --threads 2 --json")).isZero();

        JsonNode report = new ObjectMapper().readTree(output.toString());
        assertThat(report.get("seeds").asLong()).isEqualTo(3);
        assertThat(report.get("acknowledged_writes").asLong()).isPositive();
        assertThat(report.get("failures")).isEmpty();
    }

    @Test
    void tracesOneSeed() {
        assertThat(runCommand("--seed 5 --trace")).isZero();

        assertThat(output.toString()).contains("BECAME_LEADER", "commit  index=1 ", "faults end", "1 seeds, 0 failed");
    }

    @ParameterizedTest
    @CsvSource({
        "--seeds 0, --seeds is 0",
        "--threads 0, --threads is 0",
        "--trace --seeds 2, --trace needs a single seed"
    })
    void namesAnInvalidOption(String arguments, String expectedMessage) {
        assertThat(runCommand(arguments)).isEqualTo(CommandLine.ExitCode.USAGE);

        assertThat(errorOutput.toString()).contains(expectedMessage);
    }

    @Test
    void reportOfAFailureNamesTheReplayCommand() {
        SimulationReport report = new SimulationReport();
        report.addResult(
                new RandomRun.Result(42, new InvariantViolation("SingleHistory", "fork"), 0, 0, 0, new Coverage()));

        assertThat(report.getFailureCount()).isOne();
        assertThat(report.formatText()).contains("SingleHistory: fork", "./relaymem simulate --seed 42 --trace");
    }

    @Test
    void printsAFailureBeforeTheNextSeedRuns() {
        List<String> events = new ArrayList<>();
        LongFunction<RandomRun.Result> simulation = seed -> {
            events.add("run " + seed);
            Throwable failure = seed == 2 ? new InvariantViolation("SingleHistory", "fork") : null;
            return new RandomRun.Result(seed, failure, 0, 0, 0, new Coverage());
        };

        SeedRunner.runSeeds(simulation, /* firstSeed= */ 1, /* seedCount= */ 3, /* threadCount= */ 1, events::add);

        assertThat(events).hasSize(4).startsWith("run 1", "run 2").endsWith("run 3");
        assertThat(events.get(2)).contains("FAILED seed 2", "SingleHistory: fork", "--seed 2 --trace");
    }

    private int runCommand(String arguments) {
        return new CommandLine(new SimulateCommand())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errorOutput))
                .execute(arguments.split(" "));
    }
}
