package io.relaymem.bench.load;

import io.relaymem.api.ErrorCode;
import io.relaymem.bench.measure.ClusterMeasurements;
import io.relaymem.bench.measure.Measurements;
import java.util.concurrent.TimeUnit;

/** Sends the workload's mix of requests for a fixed time and records their outcomes. */
abstract class TimedStage extends Stage {
    final long startNanos;
    final long durationNanos;
    final Measurements measurements;

    TimedStage(GeneratorThread thread, Measurements measurements, long startNanos) {
        super(thread, thread.driver());
        this.startNanos = startNanos;
        this.measurements = measurements;
        durationNanos = TimeUnit.SECONDS.toNanos(measurements.getDurationSeconds());
    }

    @Override
    final void onSuccess(Submission submission, long nowNanos) {
        measurements.recordSuccess(
                submission.request.kind().isWrite(), submission.scheduledNanos - startNanos, nowNanos - startNanos);
        measurements.recordPath(submission.path, submission.inClientZone);
        ClusterMeasurements clusters = measurements.getClusters();
        if (clusters != null) {
            clusters.recordSuccess(
                    submission.request.request().namespace(),
                    submission.request.kind().isWrite(),
                    submission.scheduledNanos - startNanos,
                    nowNanos - startNanos);
        }
        scheduleIssue(0);
    }

    @Override
    final void onFailure(Submission submission, ErrorCode code, String message) {
        boolean write = submission.request.kind().isWrite();
        if (write && code == ErrorCode.OUTCOME_UNKNOWN) {
            thread.unresolvedWrites().addLast(submission.request);
        } else if (write) {
            thread.dataset().states().abortWrite(submission.request.getKey());
        }
        measurements.recordFailure(write, submission.scheduledNanos - startNanos, code.name());
        ClusterMeasurements clusters = measurements.getClusters();
        if (clusters != null) {
            clusters.recordFailure(submission.request.request().namespace(), write);
        }
        scheduleIssue(0);
    }
}
