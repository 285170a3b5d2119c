package io.relaymem.bench;

import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.bench.relaymem.ClientProtocol;
import io.relaymem.bench.relaymem.ClusterTarget;
import io.relaymem.bench.relaymem.ExternalBuild;
import io.relaymem.bench.relaymem.FleetTarget;
import io.relaymem.bench.relaymem.RemoteTarget;
import io.relaymem.bench.spi.CpuAssignment;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.Workload;
import io.relaymem.client.core.Addresses;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.process.LaunchOptions;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code bench} command. */
@Command(name = "bench", description = "Measures throughput and latency under a workload, checking every answer.")
public final class BenchCommand implements Callable<Integer> {
    @Mixin
    private BenchOptions options = new BenchOptions();

    @Option(
            names = "--dir",
            paramLabel = "D",
            description =
                    "Use the running cluster or fleet in this directory; the workload's events apply to it. Default: a temporary cluster.")
    private @Nullable Path directory;

    @Option(
            names = "--address",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description =
                    "Use the cluster or fleet of the node with this RESP port, without performing the workload's events.")
    private @Nullable InetSocketAddress address;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "With --address, the zone of this machine. Default: none.")
    private @Nullable String zone;

    @Option(
            names = "--build",
            paramLabel = "D",
            description = "Run the nodes of the checkout or unpacked archive in this directory. Default: this build's.")
    private @Nullable Path buildDirectory;

    @Option(
            names = "--io-threads",
            paramLabel = "N",
            description = "Event loops of each node. Default: as for `cluster up`.")
    private @Nullable Integer ioThreadCount;

    @Option(names = "--protocol", paramLabel = "resp|http", description = "Client protocol. Default: resp.")
    private ClientProtocol protocol = ClientProtocol.RESP;

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Option(
            names = "--keep-data",
            description = "Leave the generated namespaces in a fleet, where deleting millions takes minutes.")
    private boolean keepData;

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() {
        CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
        boolean startsNodes = directory == null && address == null;
        if (!startsNodes && (buildDirectory != null || ioThreadCount != null)) {
            throw new ParameterException(
                    commandLine, "--build and --io-threads cannot be applied to a running cluster");
        }
        if (zone != null && address == null) {
            throw new ParameterException(commandLine, "--zone needs --address");
        }
        return options.run(this::startTarget, startsNodes, commandLine);
    }

    private Target startTarget(Workload workload, CpuAssignment cpus) {
        if (address == null && directory != null && LocalFleet.isFleetDirectory(directory)) {
            return attachFleet(directory);
        }
        if (address == null) {
            Path launcher = buildDirectory == null ? null : ExternalBuild.findLauncher(buildDirectory);
            return directory == null
                    ? ClusterTarget.startCluster(
                            workload, protocol, new LaunchOptions(launcher, cpus.nodes()), ioThreadCount)
                    : ClusterTarget.attachCluster(LocalCluster.open(directory, credentials.readOptions()), protocol);
        }
        if (directory != null
                || protocol == ClientProtocol.HTTP
                || (!workload.events().isEmpty() && !options.hasStartTime())) {
            throw new ParameterException(
                    Objects.requireNonNull(spec).commandLine(),
                    "--address cannot be combined with --dir or --protocol http, and needs --start-at for a workload that has events");
        }
        return new RemoteTarget(address, credentials.readCredentials(), zone);
    }

    private Target attachFleet(Path fleetDirectory) {
        CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
        if (protocol == ClientProtocol.HTTP) {
            throw new ParameterException(commandLine, "--protocol http cannot be used with a fleet");
        }
        return new FleetTarget(
                LocalFleet.open(fleetDirectory, credentials.readOptions()), keepData, commandLine.getErr()::println);
    }

    /** Parses {@code --address}. */
    static final class AddressConverter implements ITypeConverter<InetSocketAddress> {
        @Override
        public InetSocketAddress convert(String value) {
            return Addresses.parseAddress(value);
        }
    }
}
