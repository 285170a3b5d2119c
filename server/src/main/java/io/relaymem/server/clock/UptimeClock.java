package io.relaymem.server.clock;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * The time since the machine started. {@link System#nanoTime} alone is not comparable between processes and stops while the
 * machine is suspended, so it only interpolates between reads of {@code /proc/uptime}. Any thread may read it.
 */
final class UptimeClock {
    private static final long NANOS_PER_MS = 1_000_000;
    private static final long CALIBRATION_INTERVAL_MS = 200;
    private static final long FILE_RESOLUTION_MS = 10;

    private final Path uptimeFile;
    private final LongSupplier monotonicNanos;
    private volatile long calibrationMs;
    private volatile long correctionMs;

    UptimeClock(Path uptimeFile, LongSupplier monotonicNanos) {
        this.uptimeFile = uptimeFile;
        this.monotonicNanos = monotonicNanos;
        calibrateClock();
    }

    long getUptimeMs() {
        long monotonicMs = readMonotonicMs();
        if (monotonicMs < calibrationMs || monotonicMs - calibrationMs >= CALIBRATION_INTERVAL_MS) {
            calibrateClock();
            monotonicMs = readMonotonicMs();
        }
        return monotonicMs + correctionMs;
    }

    /** Changes the correction by the least amount that makes it agree with the file. */
    private void calibrateClock() {
        long startMs = readMonotonicMs();
        try {
            String content = Files.readString(uptimeFile);
            long uptimeMs = Math.round(1000 * Double.parseDouble(content.split(" ", 2)[0]));
            long endMs = Math.max(startMs, readMonotonicMs());
            correctionMs = Math.clamp(correctionMs, uptimeMs - endMs, uptimeMs + FILE_RESOLUTION_MS - startMs);
            calibrationMs = endMs;
        } catch (IOException | NumberFormatException unreadable) {
            // For example, no file descriptor is free. The monotonic clock continues with the last correction.
            calibrationMs = startMs;
        }
    }

    private long readMonotonicMs() {
        return Math.floorDiv(monotonicNanos.getAsLong(), NANOS_PER_MS);
    }
}
