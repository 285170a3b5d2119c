package io.relaymem.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.cli.support.ProgramResult;
import java.nio.file.Path;

/** A new virtual environment into which pip has installed the Python client. It inherits redis-py and the test tools. */
final class PythonEnvironment {
    private static final Path BASE_INTERPRETER = Path.of("../target/python/bin/python");
    private static final Path DIRECTORY =
            Path.of("target/venv" + Integer.getInteger("test.forkNumber", 1)).toAbsolutePath();

    static final String INTERPRETER = createEnvironment();

    private PythonEnvironment() {}

    private static String createEnvironment() {
        assertThat(BASE_INTERPRETER)
                .as("the Python that ./relaymem test installs")
                .exists();
        String interpreter = DIRECTORY.resolve("bin/python").toString();
        runCommand(
                BASE_INTERPRETER.toString(),
                "-m",
                "venv",
                "--clear",
                "--system-site-packages",
                "--without-pip",
                DIRECTORY.toString());
        runCommand(interpreter, "-m", "pip", "install", "--no-index", "--no-build-isolation", "../python");
        return interpreter;
    }

    private static void runCommand(String... command) {
        ProgramResult.runProgram(new ProcessBuilder(command)).requireOutput();
    }
}
