package io.relaymem.admin.local;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.support.Polling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The running JVM of one node, which need not be a child of this process. */
public final class NodeProcess {
    private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(30);
    private static final Set<String> NODE_ENTRY_POINTS = Set.of("io.relaymem.server.NodeMain", "node");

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
    public static Optional<NodeProcess> findProcess(long pid, Path configFile) {
        return ProcessHandle.of(pid).map(NodeProcess::new).filter(process -> process.usesConfig(configFile));
    }

    /** Searches all processes for a node's JVM that uses {@code configFile}. */
    public static Optional<NodeProcess> findUnrecordedProcess(Path configFile) {
        return ProcessHandle.allProcesses()
                .map(NodeProcess::new)
                .filter(process -> process.isNodeWithConfig(configFile))
                .findFirst();
    }

    public boolean isPaused() {
        return isStopped(procDirectory);
    }

    /** Sends SIGSTOP and waits until every thread has left its system call, so that the files no longer change. */
    public void pause() {
        sendSignal("STOP");
        Polling.waitUntil(
                "process " + handle.pid() + " to pause", SIGNAL_TIMEOUT, () -> hasExited() || areAllThreadsStopped());
    }

    public void resume() {
        sendSignal("CONT");
    }

    /** Sends SIGTERM, which a paused process handles only after SIGCONT. */
    public void terminate() {
        handle.destroy();
        if (isPaused()) {
            resume();
        }
    }

    public void kill() {
        handle.destroyForcibly();
    }

    /** Returns whether the process has released its ports and files, which happens when its last thread exits. */
    public boolean hasExited() {
        String status = readProcFile(procDirectory.resolve("status"));
        return !handle.isAlive() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    }

    public void waitForExit() {
        Polling.waitUntil("process " + handle.pid() + " to exit", SIGNAL_TIMEOUT, this::hasExited);
    }

    /** The working directory identifies a node whose start path no longer exists, as after the removal of a link. */
    private boolean usesConfig(Path configFile) {
        List<String> arguments = readLastArguments();
        return !arguments.isEmpty()
                && (isSameFile(Path.of(arguments.getLast()), configFile)
                        || (NODE_ENTRY_POINTS.contains(arguments.getFirst())
                                && isSameFile(
                                        procDirectory.resolve("cwd").resolve(configFile.getFileName()), configFile)));
    }

    /** Resolves the argument as the process does, because a process in another container may use an equal path. */
    private boolean isNodeWithConfig(Path configFile) {
        if (!readProcFile(procDirectory.resolve("comm")).equals("java\n")) {
            return false;
        }
        List<String> arguments = readLastArguments();
        if (arguments.isEmpty() || !NODE_ENTRY_POINTS.contains(arguments.getFirst())) {
            return false;
        }
        String path = arguments.getLast();
        try {
            return isSameFile(procDirectory.resolve((path.startsWith("/") ? "root" : "cwd/") + path), configFile);
        } catch (InvalidPathException _) {
            return false;
        }
    }

    /** Returns the last three arguments if the second of them is {@code --config}, and otherwise none. {@code --config=FILE} counts as two. */
    private List<String> readLastArguments() {
        // ProcessHandle.Info truncates a command line at 4 KiB, which a class path can exceed.
        List<String> arguments = List.of(readProcFile(procDirectory.resolve("cmdline"))
                .replace("\0--config=", "\0--config\0")
                .split("\0"));
        int count = arguments.size();
        return count > 2 && arguments.get(count - 2).equals("--config")
                ? arguments.subList(count - 3, count)
                : List.of();
    }

    private static boolean isSameFile(Path first, Path second) {
        try {
            return Files.isSameFile(first, second);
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
