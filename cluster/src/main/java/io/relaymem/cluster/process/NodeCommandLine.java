package io.relaymem.cluster.process;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.config.LoopSizing;
import io.relaymem.server.NodeMain;
import io.relaymem.server.launch.CompilerOptions;
import io.relaymem.server.launch.NodeFootprint;
import io.relaymem.server.warmup.NodeWarmup;
import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the command that runs a node, by default with the JDK and the build of the current process. */
final class NodeCommandLine {
    private static final String JVM_OPTIONS_VARIABLE = "RELAYMEM_NODE_JVM_OPTIONS";
    private static final String CLASS_PATH_PREFIX_VARIABLE = "RELAYMEM_NODE_CLASS_PATH_PREFIX";

    /** Replaces itself with the JVM, in a session that the terminal's SIGINT and SIGHUP do not reach. */
    private static final List<String> OWN_SESSION_PREFIX = List.of("setsid");

    /**
     * For nodes that depend on the peer proxy in this process. Linux divides a saturated CPU equally among sessions, so
     * this process would otherwise get one node's share for the traffic of all nodes and clients.
     */
    private static final List<String> SHARED_SESSION_PREFIX = List.of("env", "--ignore-signal=INT");

    private NodeCommandLine() {}

    static ProcessBuilder buildProcess(ClusterOptions options, LaunchOptions launch, int nodeId, Path configFile) {
        List<String> command = new ArrayList<>(options.proxyPeers() ? SHARED_SESSION_PREFIX : OWN_SESSION_PREFIX);
        CpuSet cpus = launch.getCpus(nodeId);
        int coreCount =
                cpus.isEmpty() ? Runtime.getRuntime().availableProcessors() : options.nodeCount() * cpus.getCpuCount();
        List<String> overrides = listOverrides(options, launch, nodeId, coreCount);
        Path launcher = launch.launcher();
        if (launcher == null) {
            command.addAll(cpus.wrapCommand(buildJavaCommand(options, overrides, coreCount, configFile)));
            return new ProcessBuilder(command);
        }
        command.addAll(cpus.wrapCommand(List.of(launcher.toString(), "node", "--config", configFile.toString())));
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put(JVM_OPTIONS_VARIABLE, String.join(" ", overrides));
        return builder;
    }

    private static List<String> buildJavaCommand(
            ClusterOptions options, List<String> overrides, int coreCount, Path configFile) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(CompilerOptions.readDefaultJvmOptions());
        command.add("-Dlogback.configurationFile=io/relaymem/server/launch/node-logback.xml");
        command.addAll(CompilerOptions.listOverrides(options.nodeCount(), coreCount));
        String warmupMode = System.getProperty(NodeWarmup.MODE_PROPERTY);
        if (warmupMode != null) {
            command.add("-D" + NodeWarmup.MODE_PROPERTY + "=" + warmupMode);
        }
        String classPath = buildClassPath();
        // `relaymem class-archive` writes it. The JVM accepts it for any class path that starts with its jar.
        String classArchive = classPath.split(File.pathSeparator, 2)[0].replaceFirst("(\\.jar)?$", ".jsa");
        if (Files.isRegularFile(Path.of(classArchive))) {
            command.add("-XX:SharedArchiveFile=" + classArchive);
        }
        command.addAll(overrides);
        command.addAll(List.of("-cp", classPath, NodeMain.class.getName(), "--config", configFile.toString()));
        return command;
    }

    /** Returns the JVM options that follow those of node-jvm.options. */
    private static List<String> listOverrides(ClusterOptions options, LaunchOptions launch, int nodeId, int coreCount) {
        List<String> userOptions = new ArrayList<>(options.jvmOptions());
        splitValues(readVariable(JVM_OPTIONS_VARIABLE), "\\s+").forEach(userOptions::add);
        List<String> overrides = new ArrayList<>();
        overrides.add("-D" + LoopSizing.CPU_SHARE_PROPERTY + "=" + launch.computeCpuShare(options, nodeId));
        overrides.addAll(
                options.fleet() != null && options.countLocalNodes() > coreCount
                        ? NodeFootprint.listSharedCoreOptions(options.maxMemoryBytes())
                        : NodeFootprint.listHeapOptions(
                                launch.countLoops(options, nodeId),
                                NodeFootprint.readMemoryMib() / options.countLocalNodes(),
                                userOptions));
        overrides.addAll(userOptions);
        return overrides;
    }

    /** Entries become absolute, because a node runs in its own directory. */
    private static String buildClassPath() {
        return Stream.of(readVariable(CLASS_PATH_PREFIX_VARIABLE), findNodeClassPath())
                .flatMap(classPath -> splitValues(classPath, File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** The manifest of the server's jar lists the node's libraries. A test that runs from directories has no such list. */
    private static String findNodeClassPath() {
        Path location = Path.of(URI.create(NodeMain.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toString()));
        return Files.isRegularFile(location) ? location.toString() : System.getProperty("java.class.path");
    }

    private static String readVariable(String name) {
        return System.getenv().getOrDefault(name, "");
    }

    private static Stream<String> splitValues(String text, String separatorPattern) {
        return Arrays.stream(text.split(separatorPattern)).filter(value -> !value.isEmpty());
    }
}
