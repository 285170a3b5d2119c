package io.relaymem.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code python/tests} with the installed package. */
class PythonClientTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void installedClientPassesItsTestsAndItsReadmeExamples(boolean hasHiredis, @TempDir Path directory) {
        try (ScriptFleet fleet = new ScriptFleet(directory)) {
            assertThat(fleet.runSuite(
                            Map.of("RELAYMEM_TEST_WITHOUT_HIREDIS", hasHiredis ? "" : "1"),
                            PythonEnvironment.INTERPRETER,
                            "-m",
                            "pytest",
                            "-q",
                            "../python/tests",
                            "--ignore=../python/tests/store"))
                    .contains(" passed")
                    .doesNotContain("skipped");
        }
    }
}
