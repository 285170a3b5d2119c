package io.relaymem.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;

/** Builds the command that runs a node with the JDK and the class path of the current process. */
final class NodeCommandLine {
    private static final String JVM_OPTIONS_VARIABLE = "RELAYMEM_NODE_JVM_OPTIONS";
    private static final String CLASS_PATH_PREFIX_VARIABLE = "RELAYMEM_NODE_CLASS_PATH_PREFIX";
    private static final String MAIN_CLASS = "io.relaymem.server.NodeMain";

    private NodeCommandLine() {}

    static List<String> buildCommand(ClusterOptions options, Path configFile) {
        // setsid replaces itself with the JVM, in a session that the terminal's SIGINT and SIGHUP do not reach.
        List<String> command = new ArrayList<>(List.of(
                "setsid",
                Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(readDefaultJvmOptions());
        command.add("-Dlogback.configurationFile=io/relaymem/cluster/node-logback.xml");
        command.addAll(
                NodeFootprint.listJvmOptions(options, Runtime.getRuntime().availableProcessors()));
        command.addAll(options.jvmOptions());
        splitValues(readVariable(JVM_OPTIONS_VARIABLE), "\\s+").forEach(command::add);
        command.addAll(List.of("-cp", buildClassPath(options), MAIN_CLASS, "--config", configFile.toString()));
        return command;
    }

    private static List<String> readDefaultJvmOptions() {
        try {
            return IOUtils.resourceToString("/io/relaymem/cluster/node-jvm.options", StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("read node-jvm.options", e);
        }
    }

    /** Entries become absolute, because a node runs in its own directory. */
    private static String buildClassPath(ClusterOptions options) {
        return Stream.of(
                        readVariable(CLASS_PATH_PREFIX_VARIABLE),
                        options.classPathPrefix(),
                        System.getProperty("java.class.path"))
                .flatMap(classPath -> splitValues(classPath, File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }

    private static String readVariable(String name) {
        return System.getenv().getOrDefault(name, "");
    }

    private static Stream<String> splitValues(String text, String separatorPattern) {
        return Arrays.stream(text.split(separatorPattern)).filter(value -> !value.isEmpty());
    }
}
