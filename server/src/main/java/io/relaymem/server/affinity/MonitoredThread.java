package io.relaymem.server.affinity;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/** Reads one thread's scheduler statistics from procfs, and applies its {@link PinningPolicy}. */
final class MonitoredThread {
    static final Path TASK_DIRECTORY = Path.of("/proc/self/task");

    /** The index of the field {@code processor} among those of the stat file that follow the thread's name. */
    private static final int PROCESSOR_FIELD_INDEX = 36;

    private static final Splitter FIELD_SPLITTER = Splitter.on(' ');

    private final int threadId;
    private final PinningPolicy policy;
    private long sampleNanos;
    private long runNanos;
    private long waitNanos;

    MonitoredThread(int threadId) {
        this.threadId = threadId;
        policy = new PinningPolicy(new SplittableRandom(threadId));
        sampleNanos = System.nanoTime();
    }

    /** Pins the thread, or releases it to {@code allowedCpus}. Returns whether it is pinned. */
    boolean updateAffinity(BitSet allowedCpus) throws IOException {
        boolean wasPinned = policy.isPinned();
        recordInterval();
        if (policy.isPinned() != wasPinned) {
            CpuAffinity.setCpus(threadId, wasPinned ? allowedCpus : readCurrentCpu());
        }
        return policy.isPinned();
    }

    private void recordInterval() throws IOException {
        List<String> fields = FIELD_SPLITTER.splitToList(readFile("schedstat"));
        long elapsedNanos = System.nanoTime() - sampleNanos;
        long addedRunNanos = Long.parseLong(fields.get(0)) - runNanos;
        long addedWaitNanos = Long.parseLong(fields.get(1)) - waitNanos;
        sampleNanos += elapsedNanos;
        runNanos += addedRunNanos;
        waitNanos += addedWaitNanos;
        policy.recordInterval((double) addedRunNanos / elapsedNanos, (double) addedWaitNanos / elapsedNanos);
    }

    private BitSet readCurrentCpu() throws IOException {
        String line = readFile("stat");
        List<String> fields = FIELD_SPLITTER.splitToList(line.substring(line.lastIndexOf(')') + 2));
        BitSet cpus = new BitSet();
        cpus.set(Integer.parseInt(fields.get(PROCESSOR_FIELD_INDEX)));
        return cpus;
    }

    private String readFile(String name) throws IOException {
        return Files.readString(TASK_DIRECTORY.resolve(Integer.toString(threadId), name));
    }
}
