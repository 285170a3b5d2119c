package io.relaymem.server.clock;

import io.relaymem.consensus.port.Clock;
import io.relaymem.storage.ClockAnchorFile;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.file.Disk;
import io.relaymem.storage.file.LocalDisk;
import java.nio.file.Path;

/** The clocks of a real machine. */
public final class SystemClock implements Clock {
    private final UptimeClock uptime = new UptimeClock(Path.of("/proc/uptime"), System::nanoTime);
    private final ClockAnchorFile anchorStore;

    /** Must precede the opening of the node's storage, as {@link ClockAnchorFile#open} requires. */
    public SystemClock(StorageConfig config) {
        this(new LocalDisk(), config);
    }

    public SystemClock(Disk disk, StorageConfig config) {
        anchorStore = ClockAnchorFile.open(disk, config, uptime.getUptimeMs());
    }

    @Override
    public long getMonotonicNanos() {
        return MonotonicClock.getNanos();
    }

    @Override
    public long getUptimeMs() {
        return uptime.getUptimeMs();
    }

    @Override
    public long getWallClockMs() {
        return System.currentTimeMillis();
    }

    @Override
    public ClockAnchorFile getAnchorStore() {
        return anchorStore;
    }
}
