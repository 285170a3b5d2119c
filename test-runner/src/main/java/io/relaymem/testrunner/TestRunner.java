package io.relaymem.testrunner;

import io.relaymem.cluster.process.CpuSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.commons.io.FileUtils;

/** Runs the linters and the tests of all modules in parallel, from the project's root. */
public final class TestRunner {
    /** The tag of tests that have no time bound and use every CPU. They run before the others, without a fork's limit. */
    private static final String ALL_CPUS_TAG = "all-cpus";

    private static final Path PROJECT_DIRECTORY = Path.of("").toAbsolutePath();
    private static final Path OUTPUT_DIRECTORY = PROJECT_DIRECTORY.resolve("target/tests");

    private final ResultDirectory results = new ResultDirectory(OUTPUT_DIRECTORY.resolve("results"));
    private final Set<String> fullyClaimedModules = ConcurrentHashMap.newKeySet();
    private final List<String> modules;

    private TestRunner(List<String> modules) {
        this.modules = modules;
    }

    /**
     * The arguments are the modules, in the order in which their tests start. The system property {@code test.jar.MODULE} names
     * a jar that replaces the production classes of that module and of those that it depends on.
     */
    public static void main(String[] modules) throws IOException, InterruptedException, ExecutionException {
        TestReport report = new TestRunner(List.of(modules)).runAllUnits();
        Files.writeString(OUTPUT_DIRECTORY.resolve("class-seconds.txt"), report.formatClassTimes());
        System.out.println("The tests' output and each class's time are in " + OUTPUT_DIRECTORY);
        System.out.println(report.formatSummary());
        System.exit(report.hasPassed() ? 0 : 1);
    }

    private TestReport runAllUnits() throws IOException, InterruptedException, ExecutionException {
        FileUtils.deleteDirectory(OUTPUT_DIRECTORY.toFile());
        Files.createDirectories(results.directory());
        CpuSet cpus = CpuSet.readCurrentAffinity();
        List<Fork> forks = Fork.divideCpus(cpus, Runtime.getRuntime().availableProcessors());
        System.out.printf("Running the linters and the tests in %d forks%n", forks.size());
        // Each fork searches other modules for the tag, because a JVM's start takes longer than the search.
        runInParallel(forks, fork -> () -> {
            for (int index = fork.number() - 1; index < modules.size(); index += forks.size()) {
                runWorker(new Fork(fork.number(), cpus), modules.get(index), ALL_CPUS_TAG);
            }
            return null;
        });
        runInParallel(forks, fork -> () -> {
            runLinters(fork);
            for (String module : modules) {
                if (!fullyClaimedModules.contains(module) && runWorker(fork, module, "!" + ALL_CPUS_TAG)) {
                    fullyClaimedModules.add(module);
                }
            }
            return null;
        });
        return new TestReport(results.readResults());
    }

    private void runLinters(Fork fork) throws IOException, InterruptedException {
        String name = "./relaymem lint";
        if (results.tryClaimUnit(name)) {
            long startNanos = System.nanoTime();
            int exitStatus = fork.runCommand(PROJECT_DIRECTORY, List.of(name.split(" ")));
            results.recordResult(
                    UnitResult.fromExitStatus(name, (System.nanoTime() - startNanos) / 1_000_000, exitStatus));
        }
    }

    /** Returns whether the worker reached the end of the module's tests. If not, it records a failure. */
    private boolean runWorker(Fork fork, String module, String tagExpression) throws IOException, InterruptedException {
        String name = "%s%s-%d"
                .formatted(module, tagExpression.equals(ALL_CPUS_TAG) ? "-" + ALL_CPUS_TAG : "", fork.number());
        int exitStatus = fork.runWorker(
                PROJECT_DIRECTORY.resolve(module),
                List.of(
                        results.directory().toString(),
                        OUTPUT_DIRECTORY.resolve(name + ".log").toString(),
                        tagExpression));
        if (exitStatus != 0) {
            results.recordResult(UnitResult.fromExitStatus("JVM " + name, 0, exitStatus));
        }
        return exitStatus == 0;
    }

    private static void runInParallel(List<Fork> forks, Function<Fork, Callable<?>> createTask)
            throws InterruptedException, ExecutionException {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<?> task :
                    forks.stream().map(createTask).map(threads::submit).toList()) {
                task.get();
            }
        }
    }
}
