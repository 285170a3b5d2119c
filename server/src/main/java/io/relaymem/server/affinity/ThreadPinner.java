package io.relaymem.server.affinity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each busy event loop on a CPU of its own. Linux moves a woken thread to the CPU of the sender, so the loops of
 * one machine otherwise wait for each other while other CPUs are idle. Processes need no coordination: a thread is
 * pinned where it already runs, and released when it is idle or has to share that CPU. See journal/cpu-pinning.md.
 */
public final class ThreadPinner implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPinner.class);
    private static final long BUSY_INTERVAL_MS = 50;
    private static final long IDLE_INTERVAL_MS = 1_000;

    /** A released thread is sampled often for this many intervals, so that it is soon pinned again. */
    private static final int BUSY_INTERVAL_COUNT = 100;

    private final Map<Integer, MonitoredThread> threadsById = new ConcurrentHashMap<>();
    private final Thread monitor = Thread.ofPlatform().name("affinity").daemon().unstarted(this::runMonitor);
    private Set<Integer> knownThreadIds = Set.of();

    public void start() {
        monitor.start();
    }

    /** Adds the calling thread, which must run until {@link #close}. */
    public void addCurrentThread() {
        try {
            threadsById.computeIfAbsent(
                    parseThreadId(Path.of("/proc/thread-self").toRealPath()), MonitoredThread::new);
        } catch (IOException e) {
            reportUnavailable(e);
        }
    }

    @Override
    public void close() {
        monitor.interrupt();
    }

    private void runMonitor() {
        try {
            for (int busyCount = 0;
                    ;
                    busyCount = updateAffinities() ? BUSY_INTERVAL_COUNT : Math.max(0, busyCount - 1)) {
                Thread.sleep(busyCount > 0 ? BUSY_INTERVAL_MS : IDLE_INTERVAL_MS);
            }
        } catch (IOException e) {
            threadsById.keySet().forEach(threadId -> CpuAffinity.setCpus(threadId, getAllowedCpus()));
            reportUnavailable(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether any thread is pinned. */
    private boolean updateAffinities() throws IOException {
        BitSet allowedCpus = getAllowedCpus();
        boolean anyPinned = false;
        for (MonitoredThread thread : threadsById.values()) {
            anyPinned |= thread.updateAffinity(allowedCpus);
        }
        releaseNewThreads(allowedCpus);
        return anyPinned;
    }

    /** A thread inherits the affinity of the one that starts it. */
    private void releaseNewThreads(BitSet allowedCpus) throws IOException {
        try (Stream<Path> tasks = Files.list(MonitoredThread.TASK_DIRECTORY)) {
            Set<Integer> threadIds = tasks.map(ThreadPinner::parseThreadId).collect(Collectors.toSet());
            for (int threadId : threadIds) {
                if (!knownThreadIds.contains(threadId) && !threadsById.containsKey(threadId)) {
                    CpuAffinity.setCpus(threadId, allowedCpus);
                }
            }
            knownThreadIds = threadIds;
        }
    }

    /** The first thread is never pinned, so it keeps the CPUs that the operator gave the process. */
    private static BitSet getAllowedCpus() {
        return CpuAffinity.getCpus((int) ProcessHandle.current().pid());
    }

    private static int parseThreadId(Path taskDirectory) {
        return Integer.parseInt(taskDirectory.getFileName().toString());
    }

    private static void reportUnavailable(IOException cause) {
        LOGGER.debug("Threads are not pinned, because their scheduler statistics cannot be read", cause);
    }
}
