package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.cli.upgrade.PreviousRelease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The shortest chaos run across an upgrade from the previous release. */
class UpgradeChaosTest {
    @Test
    void faultsAmongMixedBuildsViolateNoPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException {
        Path release = PreviousRelease.buildRelease().directory();

        String output = Commands.runCommand(
                        "chaos",
                        "--seed=1",
                        "--duration=1",
                        "--rate=400",
                        "--upgrade-from",
                        release,
                        "--dir",
                        directory)
                .requireOutput();

        assertThat(output).contains("downgrade", "finalize-upgrade done");
        assertThat(Files.readAllLines(directory.resolve("final-status.jsonl")))
                .hasSize(5)
                .allMatch(status -> status.contains("\"cluster_version\":2"));
    }
}
