package io.relaymem.admin.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A recorded process id is trusted only while that process still runs the node. */
class NodeProcessTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @TempDir
    Path directory;

    @Test
    void reusedProcessIdIsNotANode() throws IOException {
        Path configFile = Files.createFile(directory.resolve("config.json"));

        assertThat(NodeProcess.findProcess(ProcessHandle.current().pid(), configFile))
                .isEmpty();
    }

    @Test
    void zombieCountsAsExited() throws IOException {
        Path configFile = Files.createFile(directory.resolve("config.json"));
        // The parent becomes `sleep`, which never reaps its child. The child blocks on the test's pipe.
        Process parent = new ProcessBuilder(
                        "sh",
                        "-c",
                        "exec 3<&0; sh -c 'read line <&3' node --config \"$0\" & echo $!; exec sleep 60",
                        configFile.toString())
                .start();
        try {
            long pid = Long.parseLong(parent.inputReader().readLine());
            NodeProcess process =
                    Polling.waitForValue("the child process", TIMEOUT, () -> NodeProcess.findProcess(pid, configFile));
            Polling.waitUntil(
                    "the parent's exec",
                    TIMEOUT,
                    () -> parent.info().commandLine().orElse("").endsWith("sleep 60"));
            assertThat(NodeProcess.findProcess(pid, Files.createFile(directory.resolve("other.json"))))
                    .isEmpty();
            process.pause();
            assertThat(process.isPaused()).isTrue();

            process.kill();
            process.waitForExit();

            assertThat(Path.of("/proc", Long.toString(pid))).exists();
            assertThat(NodeProcess.findProcess(pid, configFile)).isEmpty();
        } finally {
            parent.destroyForcibly();
        }
    }
}
