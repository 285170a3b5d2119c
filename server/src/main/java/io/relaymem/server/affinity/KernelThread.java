package io.relaymem.server.affinity;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One thread of this process, as procfs shows it. A read throws {@link IOException} once the thread has ended. */
final class KernelThread {
    private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");

    /** The index of the field {@code processor} among those of the stat file that follow the thread's name. */
    private static final int PROCESSOR_FIELD_INDEX = 36;

    private static final Splitter FIELD_SPLITTER = Splitter.on(' ');

    /** The fractions of an interval in which a thread was runnable, and in which it waited for a CPU. */
    record Load(long intervalNanos, double demand, double waitFraction) {}

    private final int threadId;
    private BitSet cpus = new BitSet();
    private long sampleNanos = System.nanoTime();
    private long runNanos;
    private long waitNanos;

    KernelThread(int threadId) {
        this.threadId = threadId;
    }

    static Set<Integer> listThreadIds() throws IOException {
        try (Stream<Path> tasks = Files.list(TASK_DIRECTORY)) {
            return tasks.map(task -> Integer.valueOf(task.getFileName().toString()))
                    .collect(Collectors.toSet());
        }
    }

    String readName() throws IOException {
        return readFile("comm");
    }

    /** Returns the load since the previous call. */
    Load readLoad() throws IOException {
        List<String> fields = FIELD_SPLITTER.splitToList(readFile("schedstat"));
        long intervalNanos = System.nanoTime() - sampleNanos;
        long addedRunNanos = Long.parseLong(fields.get(0)) - runNanos;
        long addedWaitNanos = Long.parseLong(fields.get(1)) - waitNanos;
        sampleNanos += intervalNanos;
        runNanos += addedRunNanos;
        waitNanos += addedWaitNanos;
        return new Load(
                intervalNanos,
                (double) (addedRunNanos + addedWaitNanos) / intervalNanos,
                (double) addedWaitNanos / intervalNanos);
    }

    int readCurrentCpu() throws IOException {
        return readStatField(PROCESSOR_FIELD_INDEX);
    }

    void setCpus(BitSet newCpus) {
        if (!newCpus.equals(cpus)) {
            cpus = newCpus;
            SchedulerCalls.setCpus(threadId, newCpus);
        }
    }

    private int readStatField(int fieldIndex) throws IOException {
        String line = readFile("stat");
        return Integer.parseInt(FIELD_SPLITTER
                .splitToList(line.substring(line.lastIndexOf(')') + 2))
                .get(fieldIndex));
    }

    private String readFile(String name) throws IOException {
        return Files.readString(TASK_DIRECTORY.resolve(Integer.toString(threadId), name));
    }
}
