package io.relaymem.bench.run;

import io.relaymem.bench.BenchException;
import io.relaymem.bench.measure.ResourceMonitor;
import io.relaymem.bench.measure.ResourceUsage;
import io.relaymem.bench.measure.RoundTripMeter;
import io.relaymem.bench.measure.RoundTripSummary;
import io.relaymem.bench.measure.RunData.AppliedEvent;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.Workload.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Applies the events of one timed run and samples resource usage, beside the generator threads. */
final class RunSupervisor implements AutoCloseable {
    private final Target target;
    private final RunSettings settings;
    private final ResourceMonitor monitor;
    private final ScheduledExecutorService sampler = Executors.newScheduledThreadPool(2);
    private final ScheduledExecutorService eventExecutor = Executors.newSingleThreadScheduledExecutor();
    private final List<Future<ResourceUsage>> samples = new ArrayList<>();
    private final List<Future<AppliedEvent>> events = new ArrayList<>();
    private @Nullable Future<RoundTripSummary> roundTrip;

    RunSupervisor(Target target, RunSettings settings) {
        this.target = target;
        this.settings = settings;
        monitor = new ResourceMonitor(target::getProcessIds);
        samples.add(CompletableFuture.completedFuture(monitor.sampleUsage()));
    }

    void scheduleTasks(long startNanos) {
        if (settings.delayed()) {
            Duration duration = Duration.ofSeconds(settings.workload().durationSeconds());
            roundTrip = sampler.submit(() -> RoundTripMeter.measureLoopback(duration));
        }
        for (int second = 1; second <= settings.workload().durationSeconds(); second++) {
            samples.add(sampler.schedule(
                    monitor::sampleUsage, computeDelayNanos(startNanos, second), TimeUnit.NANOSECONDS));
        }
        for (Event event : settings.workload().events()) {
            events.add(eventExecutor.schedule(
                    () -> applyEvent(event, startNanos),
                    computeDelayNanos(startNanos, event.atSeconds()),
                    TimeUnit.NANOSECONDS));
        }
    }

    private static long computeDelayNanos(long startNanos, double seconds) {
        return startNanos + (long) (seconds * 1e9) - System.nanoTime();
    }

    private AppliedEvent applyEvent(Event event, long startNanos) {
        // The CPU time of a killed process cannot be read afterwards.
        monitor.sampleUsage();
        double startSeconds = (System.nanoTime() - startNanos) / 1e9;
        String description = target.applyAction(event.action());
        double endSeconds = (System.nanoTime() - startNanos) / 1e9;
        settings.progress().accept(String.format(Locale.ROOT, "  at %.1f s: %s", startSeconds, description));
        return new AppliedEvent(description, startSeconds, endSeconds);
    }

    List<ResourceUsage> waitForSamples() {
        return samples.stream().map(RunSupervisor::waitForResult).toList();
    }

    /** Returns null unless the network is delayed. */
    @Nullable
    RoundTripSummary waitForRoundTrip() {
        return roundTrip == null ? null : waitForResult(roundTrip);
    }

    List<AppliedEvent> waitForEvents() {
        return events.stream().map(RunSupervisor::waitForResult).toList();
    }

    private static <T> T waitForResult(Future<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw new BenchException("an event or resource sample failed: " + e.getCause(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new BenchException("the run was interrupted", e);
        }
    }

    @Override
    public void close() {
        sampler.shutdownNow();
        eventExecutor.shutdownNow();
    }
}
