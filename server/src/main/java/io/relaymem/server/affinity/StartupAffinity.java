package io.relaymem.server.affinity;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Starts a node's JVM on the CPUs that no event loop has claimed. Its own {@link ThreadPinner} runs only after two seconds,
 * in which its compilers would preempt the loops of the other nodes. See journal/cpu-pinning.md.
 *
 * @param commandPrefix the arguments before the Java executable
 * @param jvmOptions the options with which the node gets all CPUs back
 */
public record StartupAffinity(List<String> commandPrefix, List<String> jvmOptions) {
    private static final StartupAffinity UNRESTRICTED = new StartupAffinity(List.of(), List.of());
    private static final String ALLOWED_CPUS_PROPERTY = "relaymem.allowedCpus";

    /** Returns the affinity for a child of this process that starts now. */
    public static StartupAffinity create() {
        BitSet allowedCpus = SchedulerCalls.getCpus(SchedulerCalls.FIRST_THREAD_ID);
        try {
            return create(
                    allowedCpus, new CpuClaims(CpuClaims.DEFAULT_FILE).findFreeCpus(allowedCpus, System.nanoTime()));
        } catch (IOException e) {
            // No thread is pinned without the file, and each node logs why.
            return UNRESTRICTED;
        }
    }

    static StartupAffinity create(BitSet allowedCpus, BitSet freeCpus) {
        if (freeCpus.isEmpty() || freeCpus.equals(allowedCpus)) {
            return UNRESTRICTED;
        }
        return new StartupAffinity(
                List.of("taskset", "--cpu-list", formatCpus(freeCpus)),
                List.of(
                        "-XX:ActiveProcessorCount=" + Runtime.getRuntime().availableProcessors(),
                        "-D" + ALLOWED_CPUS_PROPERTY + "=" + formatCpus(allowedCpus)));
    }

    /** Gives a thread the CPUs of the parent process, if this process was started on fewer. */
    static void restoreCpus(int threadId) {
        String cpuList = System.getProperty(ALLOWED_CPUS_PROPERTY);
        if (cpuList != null) {
            BitSet cpus = new BitSet();
            Splitter.on(',').splitToStream(cpuList).map(Integer::valueOf).forEach(cpus::set);
            SchedulerCalls.setCpus(threadId, cpus);
        }
    }

    static void restoreCpusOfAllThreads() {
        try {
            KernelThread.listThreadIds().forEach(StartupAffinity::restoreCpus);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the threads of this process", e);
        }
    }

    private static String formatCpus(BitSet cpus) {
        return cpus.stream().mapToObj(Integer::toString).collect(Collectors.joining(","));
    }
}
