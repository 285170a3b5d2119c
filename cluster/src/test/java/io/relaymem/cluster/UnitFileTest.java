package io.relaymem.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the systemd unit's {@code ExecStartPre} script with a substituted uptime, {@code timedatectl} and {@code sleep}. */
class UnitFileTest {
    /** The clock is synchronized after one sleep. */
    private static final String SHELL_FUNCTIONS =
            "timedatectl() { echo $synchronized; }; sleep() { echo waited; synchronized=yes; }; ";

    @ParameterizedTest
    @CsvSource({"20.55, no, waited", "20.55, yes, ''", "20.55, '', ''", "900.00, no, ''"})
    void waitsForTheClockOnlyAfterABoot(String uptime, String initialState, String expected, @TempDir Path directory)
            throws IOException {
        Files.writeString(directory.resolve("uptime"), uptime + " 1.00\n");
        String script = readStartScript().replace("/proc/uptime", "uptime");
        ProcessBuilder shell = new ProcessBuilder("sh", "-c", SHELL_FUNCTIONS + script);
        shell.environment().put("synchronized", initialState);

        Process process =
                shell.directory(directory.toFile()).redirectErrorStream(true).start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8).strip())
                .isEqualTo(expected);
    }

    private static String readStartScript() throws IOException {
        try (InputStream unit = UnitFileTest.class.getResourceAsStream("relaymem.service")) {
            String line = new String(unit.readAllBytes(), UTF_8)
                    .lines()
                    .filter(text -> text.startsWith("ExecStartPre="))
                    .findFirst()
                    .orElseThrow();
            return line.substring(line.indexOf('\'') + 1, line.lastIndexOf('\''))
                    .replace("$$", "$");
        }
    }
}
