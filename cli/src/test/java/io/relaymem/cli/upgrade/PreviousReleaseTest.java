package io.relaymem.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs first, so that the upgrade tests do not all wait for one fork to build the release. */
@Tag("all-cpus")
class PreviousReleaseTest {
    @Test
    void releaseBuildsAndRuns() {
        assertThat(PreviousRelease.buildRelease().runCommand("--version").requireOutput())
                .startsWith("relaymem ");
    }
}
