package io.relaymem.bench.delay;

import io.relaymem.admin.ClusterException;
import io.relaymem.cluster.process.CpuSet;
import io.relaymem.cluster.support.Programs;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs a command and its children in a new network namespace, in which every IPv4 loopback packet is delayed as
 * {@code model} says. The namespace has no other network. See journal/network-delay.md.
 *
 * @param forwarderCpus CPUs that each run a busy-polling forwarder; if empty, there is one forwarder, which sleeps
 */
public record DelayedNetwork(NetworkModel model, CpuSet forwarderCpus) {
    private static final List<String> FORWARDER_JVM_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "-XX:+UseSerialGC",
            "-Xmx64m",
            "-XX:+PerfDisableSharedMem",
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0");

    public DelayedNetwork(Duration roundTrip) {
        this(NetworkModel.ofRoundTrip(roundTrip), CpuSet.UNRESTRICTED);
    }

    /** Returns a command that runs {@code command} in the network, with the same output and exit status. */
    public List<String> wrapCommand(List<String> command) {
        List<String> wrapped = new ArrayList<>(selectUnshareCommand());
        wrapped.addAll(
                buildJavaCommand(FORWARDER_JVM_OPTIONS, ForwarderMain.class, List.of(forwarderCpus.formatList())));
        wrapped.addAll(model.formatArguments());
        wrapped.addAll(command);
        return wrapped;
    }

    /**
     * Removes the delay from the connections to a range of ports, so that a path through a proxy on those ports is delayed
     * only once. It has no effect outside a delayed network.
     */
    public static void exemptPorts(int firstPort, int lastPort) {
        if (Files.exists(Path.of("/proc/sys/net/ipv4/conf", ForwarderMain.DEVICE_NAME))) {
            for (String selector : List.of("sport", "dport")) {
                ForwarderMain.runIpCommand(
                        "rule add priority 2 table local " + selector + " " + firstPort + "-" + lastPort);
            }
        }
    }

    /** Returns the command that runs {@code mainClass} with the class path and the JVM options of this process. */
    public static List<String> buildJavaCommand(Class<?> mainClass, List<String> arguments) {
        return buildJavaCommand(ManagementFactory.getRuntimeMXBean().getInputArguments(), mainClass, arguments);
    }

    private static List<String> buildJavaCommand(List<String> jvmOptions, Class<?> mainClass, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
        command.addAll(arguments);
        return command;
    }

    /** A user without CAP_SYS_ADMIN also needs a user namespace, in which files keep their owner. */
    public static List<String> selectUnshareCommand() {
        try {
            Programs.runProgram(List.of("unshare", "--net", "true"));
            return List.of("unshare", "--net");
        } catch (ClusterException _) {
            return List.of("unshare", "--net", "--map-current-user", "--keep-caps");
        }
    }

    /** Runs {@code command} on this process's standard streams, passes SIGTERM on, and returns its exit status. */
    static int runChildProcess(List<String> command) {
        try {
            Process child = new ProcessBuilder(command).inheritIO().start();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                child.destroy();
                child.onExit().join();
            }));
            return child.waitFor();
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("run " + command.getFirst(), e);
        } catch (InterruptedException e) {
            throw ClusterException.fromInterrupt(e);
        }
    }
}
