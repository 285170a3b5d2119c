package io.relaymem.server.affinity;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Gives each busy event loop on this machine a CPU of its own, and keeps background threads on the other CPUs. Linux
 * moves a woken thread to the CPU of the sender, so the loops otherwise wait for each other while other CPUs are idle.
 * See journal/cpu-pinning.md.
 */
public final class ThreadPinner {
    private static final long BUSY_INTERVAL_NANOS = 100_000_000;
    private static final long IDLE_INTERVAL_NANOS = 2_000_000_000;
    private static final int MAX_RUNNABLE_PER_CPU = 3;
    private static final int MIN_CPU_COUNT = 4;
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private static volatile boolean starting;

    private final Map<Integer, ManagedThread> threadsById = new HashMap<>();
    private final CpuClaims claims;
    private final int machineCpuCount;
    private double runnableCount;
    private long sampleNanos = System.nanoTime() - IDLE_INTERVAL_NANOS;

    ThreadPinner(Path claimsFile) throws IOException {
        claims = new CpuClaims(claimsFile);
        machineCpuCount = (int) Files.readAllLines(Path.of("/proc/stat")).stream()
                .filter(line -> line.matches("cpu\\d.*"))
                .count();
    }

    /** Manages the threads of this process from now on, unless the property {@code relaymem.noCpuPinning} is true. */
    public static void start() {
        if (Boolean.getBoolean("relaymem.noCpuPinning")) {
            StartupAffinity.restoreCpusOfAllThreads();
        } else if (!STARTED.getAndSet(true)) {
            Thread.ofPlatform().name("affinity").daemon().start(ThreadPinner::runUpdates);
        }
    }

    /**
     * Keeps all threads on the unclaimed CPUs while {@code isStarting}. The loop of a node without clients is mostly idle,
     * so a claim would take a CPU from the threads that load and compile, and from other nodes' overflow threads.
     */
    public static void setStarting(boolean isStarting) {
        starting = isStarting;
    }

    private static void runUpdates() {
        try {

            StartupAffinity.restoreCpus(SchedulerCalls.FIRST_THREAD_ID);
            ThreadPinner pinner = new ThreadPinner(CpuClaims.DEFAULT_FILE);
            while (true) {
                LockSupport.parkNanos(pinner.updateAffinities() ? BUSY_INTERVAL_NANOS : IDLE_INTERVAL_NANOS);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(ThreadPinner.class).info("Threads are not pinned to CPUs: {}", e.toString());
            StartupAffinity.restoreCpusOfAllThreads();
        }
    }

    /** Returns whether any process has claimed a CPU, and this one is starting or has a busy thread. */
    boolean updateAffinities() throws IOException {
        listThreads();
        BitSet allowedCpus = SchedulerCalls.getCpus(SchedulerCalls.FIRST_THREAD_ID);
        var cpus = new ManagedThread.Cpus(
                allowedCpus,
                claims.findFreeCpus(allowedCpus, System.nanoTime()),
                new BitSet(),
                isOversubscribed(allowedCpus.cardinality()),
                threadsById.values().stream().anyMatch(ManagedThread::hasBacklog),
                starting);
        threadsById.values().forEach(thread -> thread.addClaimedCpu(cpus.own()));
        threadsById.values().removeIf(thread -> !tryUpdateAffinity(thread, cpus));
        return !cpus.free().equals(allowedCpus)
                && (cpus.starting() || threadsById.values().stream().anyMatch(ManagedThread::isBusy));
    }

    /** The count of runnable threads also covers the CPUs that this process may not use. */
    private boolean isOversubscribed(int allowedCpuCount) throws IOException {
        int otherCpuCount = machineCpuCount - allowedCpuCount;
        return allowedCpuCount < MIN_CPU_COUNT
                || sampleRunnableCount() - otherCpuCount > MAX_RUNNABLE_PER_CPU * (allowedCpuCount - 1);
    }

    /** Returns a moving average of the machine's runnable threads. */
    private double sampleRunnableCount() throws IOException {
        int count = Integer.parseInt(Splitter.on(CharMatcher.anyOf(" /"))
                .splitToList(Files.readString(Path.of("/proc/loadavg")))
                .get(3));
        long elapsedNanos = System.nanoTime() - sampleNanos;
        sampleNanos += elapsedNanos;
        runnableCount += Math.min(1, (double) elapsedNanos / IDLE_INTERVAL_NANOS) * (count - runnableCount);
        return runnableCount;
    }

    private void listThreads() throws IOException {
        Set<Integer> threadIds = KernelThread.listThreadIds();
        threadsById.keySet().retainAll(threadIds);
        threadIds.forEach(threadId -> threadsById.computeIfAbsent(threadId, _ -> new ManagedThread(threadId, claims)));
    }

    /** Returns false if the thread has ended. */
    private static boolean tryUpdateAffinity(ManagedThread thread, ManagedThread.Cpus cpus) {
        try {
            thread.updateAffinity(cpus);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
