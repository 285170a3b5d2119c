package io.relaymem.server.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UptimeClockTest {
    private Path uptimeFile;
    private long monotonicMs = -5_000;
    private UptimeClock clock;

    @BeforeEach
    void createClock(@TempDir Path directory) throws IOException {
        uptimeFile = Files.writeString(directory.resolve("uptime"), "100.00 700.00\n");
        clock = new UptimeClock(uptimeFile, () -> TimeUnit.MILLISECONDS.toNanos(monotonicMs));
    }

    @Test
    void monotonicClockInterpolatesBetweenReadsOfTheFile() {
        long startMs = clock.getUptimeMs();
        monotonicMs += 3;

        assertThat(startMs).isBetween(100_000L, 100_010L);
        assertThat(clock.getUptimeMs()).isEqualTo(startMs + 3);
    }

    @ParameterizedTest
    @ValueSource(longs = {-86_400_000, 200, 86_400_000})
    void fileOverridesASuspendedOrSteppedMonotonicClock(long monotonicChangeMs) throws IOException {
        Files.writeString(uptimeFile, "160.25 700.00\n");
        monotonicMs += monotonicChangeMs;

        assertThat(clock.getUptimeMs()).isBetween(160_250L, 160_260L);
    }

    @Test
    void monotonicClockContinuesWhileTheFileIsUnreadable() throws IOException {
        long startMs = clock.getUptimeMs();
        Files.delete(uptimeFile);
        monotonicMs += 1_000;

        assertThat(clock.getUptimeMs()).isEqualTo(startMs + 1_000);
    }
}
