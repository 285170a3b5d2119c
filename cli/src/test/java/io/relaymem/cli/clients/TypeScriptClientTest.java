package io.relaymem.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compiles the npm package, which checks its types, and runs {@code typescript/test}. */
class TypeScriptClientTest {
    /** The last one kills nodes. */
    private static final List<String> SUITES =
            List.of("openapi", "retries", "moves", "client", "mem0", "package", "real-moves", "failover");

    @Test
    void packagePassesItsTestsAndItsDocumentedExamples(@TempDir Path directory) {
        try (ScriptFleet fleet = new ScriptFleet(directory)) {
            fleet.runSuite("npm", "run", "--prefix=..", "prepare");
            for (String suite : SUITES) {
                assertThat(fleet.runSuite(
                                "node", "--test", "--test-reporter=tap", "../typescript/test/" + suite + ".test.mjs"))
                        .contains("# fail 0", "# skipped 0");
            }
        }
    }
}
