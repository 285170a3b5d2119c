package io.relaymem.verification.chaos;

import com.google.common.base.Stopwatch;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.support.Polling;
import io.relaymem.bench.delay.DelayedNetwork;
import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.HistoryClock;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/** Runs an operator's commands as processes, kills each shortly after every new kind of line that it prints, and repeats it. */
record KilledCommands(Class<?> mainClass, RandomGenerator random, Consumer<String> progress) {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final int MAX_KILL_DELAY_MS = 400;

    /** {@code isDone} gets each exit status. A command that is killed just before its exit may have done its work. */
    ActionResult runUntilDone(List<String> arguments, IntPredicate isDone) {
        String name = String.join(
                " ",
                arguments.stream().filter(word -> !word.startsWith("--dir")).toList());
        long start = HistoryClock.getMicros();
        Stopwatch stopwatch = Stopwatch.createStarted();
        Set<String> seenSteps = new HashSet<>();
        int killCount = 0;
        progress.accept(name);
        while (true) {
            Outcome outcome = runProcess(arguments, seenSteps);
            killCount += outcome.isKilled ? 1 : 0;
            if (outcome.exitStatus != 0) {
                progress.accept("%s %s after: %s"
                        .formatted(name, outcome.isKilled ? "was killed" : "failed", outcome.lastLine));
            }
            if (isDone.test(outcome.exitStatus)) {
                progress.accept(name + " is done");
                return new ActionResult.FleetChange(start, HistoryClock.getMicros(), name, killCount);
            }
            if (stopwatch.elapsed().compareTo(TIMEOUT) > 0) {
                throw new ClusterException(
                        "`%s` is not done after %d s: %s".formatted(name, TIMEOUT.toSeconds(), outcome.lastLine));
            }
        }
    }

    private record Outcome(int exitStatus, boolean isKilled, String lastLine) {}

    private Outcome runProcess(List<String> arguments, Set<String> seenSteps) {
        try {
            Process process = new ProcessBuilder(DelayedNetwork.buildJavaCommand(mainClass, arguments))
                    .redirectErrorStream(true)
                    .start();
            AtomicReference<String> lastLine = new AtomicReference<>("");
            CompletableFuture<Boolean> hasNewStep = CompletableFuture.supplyAsync(
                    () -> process.inputReader().lines().anyMatch(line -> {
                        lastLine.set(line);
                        return !line.startsWith("WARNING") && seenSteps.add(line.replaceAll("[\\d., -]+", ""));
                    }),
                    task -> Thread.ofPlatform().daemon().start(task));
            try {
                boolean isDue = Polling.pollUntil(TIMEOUT, hasNewStep::isDone) && hasNewStep.join();
                boolean isKilled =
                        !process.waitFor(isDue ? random.nextInt(MAX_KILL_DELAY_MS) : 1_000, TimeUnit.MILLISECONDS);
                return new Outcome(
                        process.destroyForcibly().waitFor(), isKilled, Objects.requireNonNull(lastLine.get()));
            } finally {
                process.destroyForcibly().onExit().join();
            }
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("run " + arguments, e);
        } catch (InterruptedException e) {
            throw ClusterException.fromInterrupt(e);
        }
    }
}
