package io.relaymem.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code python/tests/store} with the installed package. */
class LangGraphStoreTest {
    @Test
    void storeHasTheResultsOfPostgresStoreAlsoWhileLeadersAreKilled(@TempDir Path directory) {
        try (ScriptFleet fleet = new ScriptFleet(directory)) {
            // Each selection stays well within the timeout of a program.
            for (String selection : List.of("not sequence", "sequence and not killed", "killed")) {
                assertThat(fleet.runSuite(
                                PythonEnvironment.INTERPRETER,
                                "-m",
                                "pytest",
                                "-q",
                                "../python/tests/store",
                                "-k",
                                selection))
                        .contains(" passed")
                        .doesNotContain("skipped");
            }
        }
    }
}
