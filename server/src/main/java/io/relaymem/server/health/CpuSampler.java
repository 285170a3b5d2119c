package io.relaymem.server.health;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import io.relaymem.server.clock.MonotonicClock;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Measures {@link CpuSample}s on a thread that does nothing else. Its late wake-ups reveal a stopped or throttled process and
 * a descheduled virtual CPU. They miss other processes on the same CPU, because the kernel prefers a thread that mostly sleeps.
 */
final class CpuSampler {
    private static final long SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A shorter delay is an ordinary time slice of another thread. */
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private volatile @Nullable Path statisticsFile;
    private long pausedNanos;

    /** Makes the samples describe the calling thread. Without Linux's scheduler statistics, its waits count as 0. */
    void observeCurrentThread() {
        try {
            statisticsFile = Path.of("/proc/thread-self/schedstat").toRealPath();
        } catch (IOException unsupported) {
            statisticsFile = null;
        }
    }

    /** Sleeps for at least {@code durationNanos}, and measures the pauses meanwhile. */
    void sleepAndMeasure(long durationNanos) {
        long startNanos = MonotonicClock.getNanos();
        long collectionNanos = readCollectionNanos();
        long lateNanos = 0;
        for (long nowNanos = startNanos; nowNanos - startNanos < durationNanos; ) {
            long dueNanos = nowNanos + SLEEP_NANOS;
            LockSupport.parkNanos(SLEEP_NANOS);
            nowNanos = MonotonicClock.getNanos();
            lateNanos += nowNanos - dueNanos >= MIN_PAUSE_NANOS ? nowNanos - dueNanos : 0;
        }
        // Clients cause the collections, and would cause them on the next leader too.
        long collectedNanos = readCollectionNanos() - collectionNanos;
        pausedNanos += Math.max(0, lateNanos - collectedNanos);
    }

    CpuSample takeSample() {
        List<String> fields = readSchedulerStatistics();
        return new CpuSample(
                MonotonicClock.getNanos(),
                pausedNanos,
                system.getProcessCpuTime(),
                Long.parseLong(fields.get(1)),
                Long.parseLong(fields.get(2)));
    }

    private List<String> readSchedulerStatistics() {
        Path file = statisticsFile;
        try {
            if (file != null) {
                return Splitter.on(' ').trimResults().splitToList(Files.readString(file));
            }
        } catch (IOException threadEndedOrNoDescriptor) {
            // A difference to these zeros spans the thread's life, which affects one window.
        }
        return List.of("0", "0", "0");
    }

    private long readCollectionNanos() {
        return TimeUnit.MILLISECONDS.toNanos(collectors.stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum());
    }
}
