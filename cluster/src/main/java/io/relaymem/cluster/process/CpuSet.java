package io.relaymem.cluster.process;

import com.fasterxml.jackson.annotation.JsonValue;
import io.relaymem.admin.ClusterException;
import io.relaymem.cluster.support.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/** The CPUs on which a process may run. An empty set leaves its affinity unchanged. */
public record CpuSet(List<Integer> cpuIds) {
    public static final CpuSet UNRESTRICTED = new CpuSet(List.of());

    private static final String STATUS_FIELD = "Cpus_allowed_list:";
    private static final int MAX_TASKSET_ATTEMPTS = 5;

    /** Returns the affinity of this process. */
    public static CpuSet readCurrentAffinity() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
            String line = lines.filter(text -> text.startsWith(STATUS_FIELD))
                    .findFirst()
                    .orElseThrow();
            return parseList(line.substring(STATUS_FIELD.length()).strip());
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("read /proc/self/status", e);
        }
    }

    /** Parses the kernel's list format, such as {@code 0-3,8}. */
    public static CpuSet parseList(String cpuList) {
        return new CpuSet(Stream.of(cpuList.split(",", -1))
                .filter(range -> !range.isEmpty())
                .map(range -> range.split("-", 2))
                .flatMapToInt(bounds ->
                        IntStream.rangeClosed(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1])))
                .boxed()
                .toList());
    }

    @JsonValue
    public String formatList() {
        return cpuIds.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    public int getCpuCount() {
        return cpuIds.size();
    }

    public boolean isEmpty() {
        return cpuIds.isEmpty();
    }

    /** Returns the CPUs from {@code fromIndex} to {@code toIndex}, exclusive. */
    public CpuSet selectRange(int fromIndex, int toIndex) {
        return new CpuSet(cpuIds.subList(fromIndex, toIndex));
    }

    /** Returns a command that replaces itself with {@code command}, on these CPUs. */
    public List<String> wrapCommand(List<String> command) {
        return isEmpty()
                ? command
                : Stream.concat(Stream.of("taskset", "--cpu-list", formatList()), command.stream())
                        .toList();
    }

    /** Moves the calling thread to these CPUs. */
    public void applyToCurrentThread() {
        if (!isEmpty()) {
            Path task = Uncheck.get(() -> Files.readSymbolicLink(Path.of("/proc/thread-self")));
            Programs.runProgram(List.of(
                    "taskset",
                    "--cpu-list",
                    "--pid",
                    formatList(),
                    task.getFileName().toString()));
        }
    }

    /** Moves every thread of this process to these CPUs. */
    public void applyToCurrentProcess() {
        if (isEmpty()) {
            return;
        }
        String processId = Long.toString(ProcessHandle.current().pid());
        for (int attempt = 1; ; attempt++) {
            try {
                Programs.runProgram(List.of("taskset", "--all-tasks", "--cpu-list", "--pid", formatList(), processId));
                return;
            } catch (ClusterException e) {
                // taskset fails if a thread exits after it has been listed.
                if (attempt == MAX_TASKSET_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }
}
