package io.relaymem.server.status;

import java.time.Instant;
import java.util.Objects;

/** Identifies the running program. */
public final class BuildInfo {
    private static final long START_TIME_MS = ProcessHandle.current()
            .info()
            .startInstant()
            .orElseGet(Instant::now)
            .toEpochMilli();

    private BuildInfo() {}

    /** Returns the version and the commit from the jar's manifest, such as {@code 0.1.0+1da26b19}. */
    public static String getBuild() {
        return Objects.requireNonNullElse(BuildInfo.class.getPackage().getImplementationVersion(), "unpackaged");
    }

    /** Returns when this process started, by which an operator's command tells it from the node's former one. */
    public static long getStartTimeMs() {
        return START_TIME_MS;
    }
}
