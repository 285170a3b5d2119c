package io.relaymem.cluster;

import io.relaymem.cluster.support.Polling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The running JVM of one node, which need not be a child of this process. */
final class NodeProcess {
    private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(30);

    private final ProcessHandle handle;
    private final Path procDirectory;

    private NodeProcess(ProcessHandle handle) {
        this.handle = handle;
        this.procDirectory = Path.of("/proc", Long.toString(handle.pid()));
    }

    /**
     * Returns process {@code pid} if its command line names {@code configFile}. That excludes another program that has
     * reused the id, and a zombie, whose command line is empty.
     */
    static Optional<NodeProcess> findProcess(long pid, Path configFile) {
        return ProcessHandle.of(pid).map(NodeProcess::new).filter(process -> process.usesConfig(configFile));
    }

    boolean isPaused() {
        return isStopped(procDirectory);
    }

    /** Sends SIGSTOP and waits until every thread has left its system call, so that the files no longer change. */
    void pause() {
        sendSignal("STOP");
        Polling.waitUntil(
                "process " + handle.pid() + " to pause", SIGNAL_TIMEOUT, () -> hasExited() || areAllThreadsStopped());
    }

    void resume() {
        sendSignal("CONT");
    }

    /** Sends SIGTERM, which a paused process handles only after SIGCONT. */
    void terminate() {
        handle.destroy();
        if (isPaused()) {
            resume();
        }
    }

    void kill() {
        handle.destroyForcibly();
    }

    /** Returns whether the process has released its ports and files, which happens when its last thread exits. */
    boolean hasExited() {
        String status = readProcFile(procDirectory.resolve("status"));
        return !handle.isAlive() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    }

    void waitForExit() {
        Polling.waitUntil("process " + handle.pid() + " to exit", SIGNAL_TIMEOUT, this::hasExited);
    }

    private boolean usesConfig(Path configFile) {
        // ProcessHandle.Info truncates a command line at 4 KiB, which a class path can exceed.
        List<String> arguments =
                List.of(readProcFile(procDirectory.resolve("cmdline")).split("\0"));
        try {
            return arguments.size() > 2
                    && arguments.get(arguments.size() - 2).equals("--config")
                    && Files.isSameFile(Path.of(arguments.getLast()), configFile);
        } catch (IOException e) {
            return false;
        }
    }

    private boolean areAllThreadsStopped() {
        try (Stream<Path> threads = Files.list(procDirectory.resolve("task"))) {
            return threads.allMatch(NodeProcess::isStopped);
        } catch (IOException e) {
            return false;
        }
    }

    private void sendSignal(String signalName) {
        // The JDK sends only SIGTERM and SIGKILL. Every shell has a built-in kill, but /bin/kill is optional.
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", "kill -s " + signalName + " " + handle.pid());
        try {
            if (builder.start().waitFor() != 0 && !hasExited()) {
                throw new ClusterException("cannot send SIG" + signalName + " to process " + handle.pid());
            }
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("run sh", e);
        } catch (InterruptedException e) {
            throw ClusterException.fromInterrupt(e);
        }
    }

    private static boolean isStopped(Path taskDirectory) {
        return readProcFile(taskDirectory.resolve("status")).contains("State:\tT");
    }

    /** Returns an empty string once the process is gone. */
    private static String readProcFile(Path file) {
        try {
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        } catch (IOException e) {
            return "";
        }
    }
}
