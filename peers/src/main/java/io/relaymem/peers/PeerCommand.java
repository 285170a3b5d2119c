package io.relaymem.peers;

import io.relaymem.bench.BenchException;
import io.relaymem.bench.BenchOptions;
import io.relaymem.bench.spi.CpuAssignment;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.Workload;
import io.relaymem.bench.workload.Workloads;
import io.relaymem.cluster.FreePorts;
import io.relaymem.peers.cluster.Peer;
import io.relaymem.peers.cluster.PeerCluster;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one peer under the load generator, with the options of {@code relaymem bench}. */
@Command(mixinStandardHelpOptions = true, description = "Install this peer, start five nodes, and measure a workload.")
final class PeerCommand implements Callable<Integer> {
    private final Peer peer;

    @Mixin
    private BenchOptions options = new BenchOptions();

    @Option(
            names = "--id-only",
            description = "Replace recalls by tag and vector with recalls by id. Implied for a peer without search.")
    private boolean idOnly;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of 10 loopback ports. Default: free ones.")
    private @Nullable Integer basePort;

    @Spec
    private @Nullable CommandSpec spec;

    PeerCommand(Peer peer) {
        this.peer = peer;
    }

    @Override
    public Integer call() {
        CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
        boolean restricted = (idOnly || !peer.supportsSearch()) && restrictToIdRecalls(commandLine.getCommandSpec());
        String name = peer.getName() + (restricted ? " (id-only)" : "");
        commandLine.getErr().println(peer.getName() + " runs without: " + peer.describeMissingGuarantees());
        if (restricted) {
            commandLine.getErr().println("Id-only variant: all recalls are by id, and memories have no vectors");
        }
        return options.run((workload, cpus) -> startPeer(name, workload, cpus), /* startsNodes= */ true, commandLine);
    }

    private Target startPeer(String name, Workload workload, CpuAssignment cpus) {
        if (workload.ttlFraction() > 0 || (workload.searchWeight() > 0 && workload.taggedSearchFraction() > 0)) {
            throw new BenchException("ttl_fraction and tagged_search_fraction must be 0 for " + name);
        }
        if (workload.hybridSearchFraction() > 0) {
            throw new BenchException("hybrid_search_fraction must be 0 for " + name);
        }
        if (workload.tls() || workload.getZoneCount() > 0) {
            throw new BenchException("tls must be false and zone_round_trips_ms empty for " + name);
        }
        return PeerCluster.startCluster(
                peer, name, workload, cpus, Objects.requireNonNullElseGet(basePort, FreePorts::findBasePort));
    }

    /** Adds the {@code --set} values of the id-only variant. Returns false if the workload needs none. */
    private static boolean restrictToIdRecalls(CommandSpec command) {
        Map<String, String> overrides = command.findOption("--set").getValue();
        Workload workload =
                Workloads.loadWorkload(command.findOption("--workload").getValue(), overrides, null);
        double rankedWeight = workload.listWeight() + workload.searchWeight();
        if (rankedWeight == 0) {
            return false;
        }
        overrides.put("get_weight", Double.toString(workload.getWeight() + rankedWeight));
        overrides.putAll(Map.of("list_weight", "0", "search_weight", "0", "dimension", "0"));
        return true;
    }
}
