package io.relaymem.testrunner;

import io.relaymem.cluster.process.CpuSet;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * CPUs that run one test at a time, with all the processes that it starts. No other test uses them, so a test's time bounds
 * do not depend on what runs beside it.
 *
 * @param number from 1; tests derive their ports and directories from it
 */
record Fork(int number, CpuSet cpus) {
    private static final int MIN_CPU_COUNT = 3;

    /** Each fork reserves up to four of the 63 port ranges of {@code FreePorts}. */
    private static final int MAX_FORK_COUNT = 12;

    /** Divides {@code cpus} evenly among as many forks as {@code usableCpuCount} allows. */
    static List<Fork> divideCpus(CpuSet cpus, int usableCpuCount) {
        int forkCount = Math.clamp(usableCpuCount / MIN_CPU_COUNT, 1, MAX_FORK_COUNT);
        int cpuCount = cpus.getCpuCount();
        return IntStream.range(0, forkCount)
                .mapToObj(index -> new Fork(
                        index + 1, cpus.selectRange(index * cpuCount / forkCount, (index + 1) * cpuCount / forkCount)))
                .toList();
    }

    /** Runs {@code command} on this fork's CPUs, and returns its exit status. */
    int runCommand(Path directory, List<String> command) throws IOException, InterruptedException {
        return new ProcessBuilder(cpus.wrapCommand(command))
                .directory(directory.toFile())
                .inheritIO()
                .start()
                .waitFor();
    }

    /** Runs a {@link TestWorker} in the directory {@code module}, with the settings that Maven gives its tests. */
    int runWorker(Path module, List<String> workerArguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@../test-runner/jvm.options");
        command.add("-enableassertions");
        command.add("-Dtest.forkNumber=" + number);
        readSystemProperties(module)
                .forEach((name, value) -> command.add(
                        ("-D" + name + "=" + value).replace("${surefire.forkNumber}", Integer.toString(number))));
        command.add("-cp");
        command.add(buildClassPath(module) + ":" + module.resolveSibling("test-runner/target/classes"));
        command.add(TestWorker.class.getName());
        command.addAll(workerArguments);
        return runCommand(module, command);
    }

    /** With the jar, nodes start as they do from the launcher: with the server's class path and its class archive. */
    private static String buildClassPath(Path module) throws IOException {
        String testClasses = module.resolve("target/test-classes").toString();
        String dependencies = Files.readString(module.resolve("target/test-classpath"));
        String jarFile = System.getProperty("test.jar." + module.getFileName());
        if (jarFile == null) {
            return String.join(
                    ":", testClasses, module.resolve("target/classes").toString(), dependencies);
        }
        return Stream.concat(
                        Stream.of(jarFile, testClasses),
                        Stream.of(dependencies.split(":")).filter(entry -> !entry.endsWith("/target/classes")))
                .collect(Collectors.joining(":"));
    }

    private static Properties readSystemProperties(Path module) throws IOException {
        Properties properties = new Properties();
        Path file = module.resolve("src/test/system.properties");
        if (Files.exists(file)) {
            try (Reader reader = Files.newBufferedReader(file)) {
                properties.load(reader);
            }
        }
        return properties;
    }
}
