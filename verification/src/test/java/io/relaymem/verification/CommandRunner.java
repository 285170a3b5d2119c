package io.relaymem.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Runs a command in the test's JVM. */
public final class CommandRunner {
    private CommandRunner() {}

    /** Requires {@code expectedStatus}, and returns standard output. */
    public static String runCommand(Object command, int expectedStatus, Object... arguments) {
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        int status = new CommandLine(command)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
        assertThat(status).as("%s%n%s", errors, output).isEqualTo(expectedStatus);
        return output.toString();
    }
}
