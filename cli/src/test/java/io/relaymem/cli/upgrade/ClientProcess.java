package io.relaymem.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.ClusterFixture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.function.Uncheck;

/** A program that writes and reads back through a client of the previous release, and exits at the client's first error. */
final class ClientProcess implements AutoCloseable {
    private static final int PROGRESS_ROUND_COUNT = 10;

    private final Process process;
    private final Path errorFile;
    private final AtomicLong roundCount = new AtomicLong();

    private ClientProcess(ProcessBuilder builder, Path errorFile) {
        this.errorFile = errorFile;
        process = Uncheck.get(builder.redirectError(errorFile.toFile())::start);
        Thread.ofPlatform()
                .daemon()
                .start(() -> process.inputReader().lines().forEach(_ -> roundCount.incrementAndGet()));
    }

    static ClientProcess startJavaClient(PreviousRelease release, String address, Path logDirectory) {
        return new ClientProcess(
                new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+UseSerialGC",
                        "-cp",
                        release.findJar().toString(),
                        "src/test/clients/ClientLoad.java",
                        address),
                logDirectory.resolve("java-client.log"));
    }

    static ClientProcess startPythonClient(PreviousRelease release, String address, Path logDirectory) {
        Path interpreter = Path.of("../target/python/bin/python");
        assertThat(interpreter).as("the Python that ./relaymem test installs").exists();
        ProcessBuilder builder =
                new ProcessBuilder(interpreter.toString(), "-B", "src/test/clients/client_load.py", address);
        builder.environment()
                .put("PYTHONPATH", release.directory().resolve("python/src").toString());
        return new ClientProcess(builder, logDirectory.resolve("python-client.log"));
    }

    /** Waits for further rounds. Fails if the client has returned an error or a wrong answer so far. */
    void waitForWrites() {
        long expectedCount = roundCount.get() + PROGRESS_ROUND_COUNT;
        Polling.waitUntil(
                "writes of the client that logs to " + errorFile,
                ClusterFixture.TIMEOUT,
                () -> !process.isAlive() || roundCount.get() >= expectedCount);
        assertThat(process.isAlive())
                .withFailMessage(() -> errorFile + ": " + Uncheck.get(() -> Files.readString(errorFile)))
                .isTrue();
    }

    @Override
    public void close() {
        process.toHandle().destroyForcibly();
    }
}
