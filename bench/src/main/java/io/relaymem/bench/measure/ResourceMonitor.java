package io.relaymem.bench.measure;

import io.relaymem.bench.delay.PacketCounter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads the CPU time and resident memory of the target, the generator and the machine from /proc. Thread-safe. */
public final class ResourceMonitor {
    private static final double TICKS_PER_SECOND = 100;
    private static final long PAGE_BYTES = 4_096;

    // Columns of /proc/PID/stat, counted from the one after the command name.
    private static final int USER_TICKS_COLUMN = 11;
    private static final int SYSTEM_TICKS_COLUMN = 12;
    private static final int RESIDENT_PAGES_COLUMN = 21;

    // Numeric columns of the first line of /proc/stat.
    private static final int IDLE_COLUMN = 3;
    private static final int IO_WAIT_COLUMN = 4;
    private static final int STEAL_COLUMN = 7;

    /** The counters of one process. */
    private record ProcessUsage(double cpuSeconds, long residentBytes) {}

    private final Supplier<List<Long>> targetProcessIds;

    /** Keeps the last reading of a process that has ended, so that its CPU time still counts. */
    private final Map<Long, Double> cpuSecondsByProcess = new HashMap<>();

    public ResourceMonitor(Supplier<List<Long>> targetProcessIds) {
        this.targetProcessIds = targetProcessIds;
    }

    public synchronized ResourceUsage sampleUsage() {
        long residentBytes = 0;
        for (long processId : targetProcessIds.get()) {
            ProcessUsage usage = readProcessUsage(processId);
            cpuSecondsByProcess.merge(processId, usage.cpuSeconds(), Math::max);
            residentBytes += usage.residentBytes();
        }
        ProcessUsage generator = readProcessUsage(ProcessHandle.current().pid());
        double[] machine = readMachineSeconds();
        double machineSeconds = Arrays.stream(machine).sum();
        // The excluded beans time concurrent work, not pauses.
        List<GarbageCollectorMXBean> pauses = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(bean ->
                        !bean.getName().contains("Cycles") && !bean.getName().contains("Concurrent"))
                .toList();
        return new ResourceUsage(
                cpuSecondsByProcess.values().stream()
                        .mapToDouble(Double::doubleValue)
                        .sum(),
                generator.cpuSeconds(),
                machineSeconds,
                machineSeconds - machine[IDLE_COLUMN] - machine[IO_WAIT_COLUMN] - machine[STEAL_COLUMN],
                machine[STEAL_COLUMN],
                residentBytes,
                generator.residentBytes(),
                pauses.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                        .sum(),
                pauses.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum(),
                PacketCounter.readCounts());
    }

    /** Returns the CPU time of the target's running processes, without that of their JIT compiler threads. */
    public double readCpuSecondsWithoutCompilers() {
        return targetProcessIds.get().stream()
                .mapToDouble(processId -> readProcessUsage(processId).cpuSeconds() - readCompilerCpuSeconds(processId))
                .sum();
    }

    private static double readCompilerCpuSeconds(long processId) {
        try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(processId), "task"))) {
            return threads.filter(ResourceMonitor::isCompilerThread)
                    .mapToDouble(thread -> readUsage(thread).cpuSeconds())
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the threads of process " + processId, e);
        }
    }

    private static boolean isCompilerThread(Path threadDirectory) {
        try {
            // Linux truncates "C1 CompilerThread0" to 15 characters.
            return Files.readString(threadDirectory.resolve("comm")).contains("CompilerThre");
        } catch (IOException _) {
            return false;
        }
    }

    private static ProcessUsage readProcessUsage(long processId) {
        return readUsage(Path.of("/proc", Long.toString(processId)));
    }

    /** Returns zeros if the process or thread of {@code procDirectory} has ended. */
    private static ProcessUsage readUsage(Path procDirectory) {
        try {
            String stat = Files.readString(procDirectory.resolve("stat"));
            String[] columns = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            long ticks = Long.parseLong(columns[USER_TICKS_COLUMN]) + Long.parseLong(columns[SYSTEM_TICKS_COLUMN]);
            return new ProcessUsage(
                    ticks / TICKS_PER_SECOND, Long.parseLong(columns[RESIDENT_PAGES_COLUMN]) * PAGE_BYTES);
        } catch (IOException _) {
            return new ProcessUsage(0, 0);
        }
    }

    private static double[] readMachineSeconds() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
            return Stream.of(lines.findFirst().orElseThrow().split(" +"))
                    .skip(1)
                    .limit(STEAL_COLUMN + 1)
                    .mapToDouble(ticks -> Long.parseLong(ticks) / TICKS_PER_SECOND)
                    .toArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
