package io.relaymem.bench.delay;

import io.relaymem.cluster.process.CpuSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The option {@code --round-trip-ms}, with which a command runs itself again in a {@link DelayedNetwork}. */
public final class RoundTripOption {
    private static final String RELAUNCHED_VARIABLE = "RELAYMEM_IN_DELAYED_NETWORK";
    public static final int MAX_ROUND_TRIP_MS = 100;

    @Option(
            names = "--round-trip-ms",
            paramLabel = "MS",
            description = "Add this round trip between nodes, and between clients and nodes. Default: none.")
    private double roundTripMs;

    public double getRoundTripMs() {
        return roundTripMs;
    }

    public boolean isEnabled() {
        return roundTripMs != 0;
    }

    /** Returns whether the caller must call {@link #relaunchCommand} instead of doing its work. */
    public boolean needsRelaunch() {
        return isEnabled() && !isRelaunched();
    }

    public static boolean isRelaunched() {
        return System.getenv(RELAUNCHED_VARIABLE) != null;
    }

    /** Runs the main class of {@code commandLine} with the same arguments and the delay, and returns its exit status. */
    public int relaunchCommand(CommandLine commandLine, CpuSet forwarderCpus) {
        if (!(roundTripMs > 0 && roundTripMs <= MAX_ROUND_TRIP_MS)) {
            throw new ParameterException(
                    commandLine, "--round-trip-ms must be from 0 to " + MAX_ROUND_TRIP_MS + ", got " + roundTripMs);
        }
        NetworkModel model = NetworkModel.ofRoundTrip(Duration.ofNanos(Math.round(roundTripMs * 1e6)));
        return relaunchCommand(commandLine, new DelayedNetwork(model, forwarderCpus));
    }

    /** Like {@link #relaunchCommand(CommandLine, CpuSet)}, in a network that the option does not describe. */
    public static int relaunchCommand(CommandLine commandLine, DelayedNetwork network) {
        return relaunchCommand(commandLine, network::wrapCommand);
    }

    /** Like {@link #relaunchCommand(CommandLine, CpuSet)}, through the command that {@code wrapper} makes of the given one. */
    public static int relaunchCommand(CommandLine commandLine, UnaryOperator<List<String>> wrapper) {
        CommandSpec root = commandLine.getCommandSpec().root();
        List<String> command = new ArrayList<>(List.of("env", RELAUNCHED_VARIABLE + "=1"));
        command.addAll(DelayedNetwork.buildJavaCommand(
                root.userObject().getClass(),
                root.commandLine().getParseResult().originalArgs()));

        return DelayedNetwork.runChildProcess(wrapper.apply(command));
    }
}
