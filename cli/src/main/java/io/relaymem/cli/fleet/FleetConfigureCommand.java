package io.relaymem.cli.fleet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cli.option.DataOptions;
import io.relaymem.cli.option.ZonesOption;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.backup.FleetBackup;
import io.relaymem.cluster.fleet.FleetConfigurator;
import io.relaymem.cluster.fleet.HostsFile;
import io.relaymem.config.FleetMap;
import io.relaymem.config.NodeSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem fleet configure}. */
@Command(
        name = "configure",
        description = "Writes the configuration, secrets, certificates and systemd unit of each host of a new fleet.",
        sortOptions = false)
@SuppressWarnings("NullAway.Init")
final class FleetConfigureCommand implements Runnable {
    private static final ClusterOptions DEFAULTS = ClusterOptions.builder().build();

    @Option(
            names = "--hosts",
            paramLabel = "FILE",
            required = true,
            description =
                    "One host on each line, optionally followed by its zone. Without zones, consecutive hosts form a cluster.")
    private Path hostsFile;

    @Option(names = "--output", paramLabel = "DIRECTORY", required = true, description = "A new or empty directory.")
    private Path outputDirectory;

    @Option(
            names = "--nodes",
            paramLabel = "COUNT",
            description = "The hosts of each cluster: 3, 5 or 7 (default: ${DEFAULT-VALUE}).")
    private int nodeCount = DEFAULTS.nodeCount();

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "RESP uses this port + 1, HTTP + 11, and peers + 21 (default: ${DEFAULT-VALUE}).")
    private int basePort = DEFAULTS.basePort();

    @Option(
            names = "--data-dir",
            paramLabel = "DIRECTORY",
            description = "The data directory on each host (default: ${DEFAULT-VALUE}).")
    private Path dataDirectory = Path.of("/var/lib/relaymem/data");

    @Mixin
    private DataOptions data = new DataOptions();

    @Option(
            names = "--io-threads",
            paramLabel = "COUNT",
            description = "Event loops of each node (default: by its CPUs).")
    private @Nullable Integer ioThreadCount;

    @Option(
            names = "--no-tls",
            description = "Sends tokens and memories unencrypted, for a network that encrypts by itself.")
    private boolean withoutTls;

    @Option(
            names = "--restore",
            paramLabel = "DIRECTORY",
            description =
                    "Gives the clusters the names and slots of this fleet backup, for `fleet init-node --restore`.")
    private @Nullable Path backupDirectory;

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        NodeSettings settings = NodeSettings.createWithDefaults(
                data.getDimension(),
                data.getMaxMemoryBytes(),
                /* leaseMs= */ null,
                ioThreadCount,
                /* snapshotMinBytes= */ null,
                /* snapshotIntervalMs= */ null,
                /* compactionIntervalMs= */ null,
                /* maxConnections= */ null,
                data.getVectorType());
        List<HostsFile.Host> hosts = HostsFile.readHosts(hostsFile);
        FleetMap map = new FleetConfigurator(nodeCount, basePort, dataDirectory, settings, !withoutTls)
                .writeFiles(
                        hosts,
                        backupDirectory == null ? null : new FleetBackup(backupDirectory),
                        outputDirectory.toAbsolutePath());
        ZonesOption.warnAboutFewZones(
                hosts.stream()
                        .map(HostsFile.Host::zone)
                        .filter(Objects::nonNull)
                        .toList(),
                output);
        output.printReport(
                JsonNodeFactory.instance
                        .objectNode()
                        .put("cluster_count", map.clusters().size())
                        .put("host_count", hosts.size()),
                """
                Wrote the files of %d hosts in %d clusters. Next (see docs/guides/deploy.md):
                  1. Copy %s to /etc/relaymem on each HOST.
                  2. On all hosts: relaymem fleet init-node --config /etc/relaymem/node.json
                  3. Then, on all hosts: systemctl enable --now /etc/relaymem/relaymem.service
                Keep %s private: it has the operator token and the certificate authority's key.""".formatted(
                                hosts.size(),
                                map.clusters().size(),
                                outputDirectory.resolve("hosts", "HOST"),
                                outputDirectory.resolve("security")));
    }
}
