package io.relaymem.server.affinity;

import com.google.common.io.Files;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * Lowers the CPU share of a node while it starts beside busy nodes. Linux divides a CPU among sessions before threads,
 * and an unprivileged process can restore its session's nice value, but not a thread's. See journal/overflow-thread.md.
 */
public final class SessionPriority {
    private static final Path AUTOGROUP_FILE = Path.of("/proc/self/autogroup");

    /** About a fifth of another session's share. */
    private static final String STARTING_NICE_VALUE = "7";

    private static final String DEFAULT_NICE_VALUE = "0";

    /** The kernel accepts one change on the whole machine in this time. */
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private static final int MAX_ATTEMPT_COUNT = 600;

    private final boolean lowered;

    private SessionPriority(boolean lowered) {
        this.lowered = lowered;
    }

    /** Has an effect only if this process leads its session, and {@link StartupAffinity} found claimed CPUs. */
    public static SessionPriority lowerForStart() {
        return new SessionPriority(StartupAffinity.isRestricted() && trySetNiceValue(STARTING_NICE_VALUE));
    }

    public void restorePriority() {
        for (int attempt = 1; lowered && !trySetNiceValue(DEFAULT_NICE_VALUE); attempt++) {
            if (attempt == MAX_ATTEMPT_COUNT) {
                LoggerFactory.getLogger(SessionPriority.class)
                        .warn(
                                "Cannot write {}, so this node keeps the nice value {}",
                                AUTOGROUP_FILE,
                                STARTING_NICE_VALUE);
                return;
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
        }
    }

    private static boolean trySetNiceValue(String niceValue) {
        int processId = (int) ProcessHandle.current().pid();
        try {
            if (new KernelThread(processId).readSessionId() != processId) {
                return false;
            }
            // A channel would report the kernel's EAGAIN as an unchecked exception.
            Files.asCharSink(AUTOGROUP_FILE.toFile(), StandardCharsets.US_ASCII).write(niceValue);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
