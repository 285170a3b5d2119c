package io.relaymem.cli.data;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Counts the memories of an export or import, limits their rate, and reports progress on standard error. */
@SuppressWarnings("NullAway.Init")
final class TransferProgress {
    private static final long NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);
    private static final long REPORT_INTERVAL_NANOS = NANOS_PER_SECOND;

    /** The delay that the transfer may make up for, so that a stall is not followed by a long burst. */
    private static final long MAX_BACKLOG_NANOS = NANOS_PER_SECOND / 5;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    private long intervalNanos;
    private long nextMemoryNanos = System.nanoTime();
    private long nextReportNanos;
    private long memoryCount;
    private String totalText = "";

    @Option(
            names = "--rate",
            paramLabel = "COUNT",
            description = "The maximum number of memories per second (default: no limit).")
    void setRate(int memoriesPerSecond) {
        if (memoriesPerSecond < 1) {
            throw new ParameterException(command.commandLine(), "--rate must be positive, got " + memoriesPerSecond);
        }
        intervalNanos = NANOS_PER_SECOND / memoriesPerSecond;
    }

    void setTotalCount(long totalCount) {
        totalText = " of " + totalCount;
    }

    /** Counts one memory, once the rate allows it. */
    void countMemory() {
        long nowNanos = System.nanoTime();
        nextMemoryNanos = Math.max(nextMemoryNanos, nowNanos - MAX_BACKLOG_NANOS) + intervalNanos;
        LockSupport.parkNanos(nextMemoryNanos - nowNanos);
        reportIfDue(command.name(), ++memoryCount);
    }

    /** Returns true once in each {@link #MAX_BACKLOG_NANOS} of a limited rate, so that writes do not collect into bursts. */
    boolean isFlushDue() {
        return intervalNanos > 0 && memoryCount % Math.max(1, MAX_BACKLOG_NANOS / intervalNanos) == 0;
    }

    void reportValidated(long validatedCount) {
        reportIfDue("validation", validatedCount);
    }

    private void reportIfDue(String stage, long count) {
        long nowNanos = System.nanoTime();
        if (count == 1) {
            nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
        } else if (nowNanos - nextReportNanos >= 0) {
            nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
            command.commandLine().getErr().println(stage + ": " + count + totalText + " memories");
        }
    }
}
