package io.relaymem.cli.maintenance;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.option.EndpointConverter;
import io.relaymem.cli.option.HttpEndpoint;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.MachineReplacement;
import io.relaymem.config.NodeAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem recover replace-node}. */
@Command(
        name = "replace-node",
        description = "Gives a dead node's id to a new machine. The old machine can never rejoin afterwards.")
@SuppressWarnings("NullAway.Init")
final class ReplaceNodeCommand implements Runnable {
    /** A node of a cluster on separate machines. */
    static final class RemoteNodeOptions {
        @Option(
                names = "--endpoint",
                paramLabel = "HOST:PORT",
                required = true,
                converter = EndpointConverter.class,
                description = "The HTTP address of any running node.")
        private HttpEndpoint endpoint;

        @Option(
                names = "--config",
                paramLabel = "FILE",
                required = true,
                description = "A copy of the dead node's configuration, which is rewritten for the new machine.")
        private Path configFile;
    }

    /** Either {@code --dir} with {@code --node}, or {@code --endpoint} with {@code --config}. */
    static final class NodeOptions {
        @ArgGroup(exclusive = false)
        private RecoverCommand.@Nullable LocalNodeOptions local;

        @ArgGroup(exclusive = false)
        private RemoteNodeOptions remote;
    }

    @ArgGroup(multiplicity = "1")
    private NodeOptions node;

    @Option(names = "--host", paramLabel = "HOST", required = true, description = "The new machine's name or address.")
    private String host;

    @Option(names = "--accept-data-loss", description = "Proceeds although the other nodes form no quorum.")
    private boolean acceptsDataLoss;

    @Mixin
    private CredentialOptions credentials;

    @Mixin
    private ReportOutput output;

    @Override
    public void run() {
        MachineReplacement replacement = new MachineReplacement(host, acceptsDataLoss);
        NodeAddress address = node.local == null
                ? replacement.replaceMachine(node.remote.endpoint.createAdmin(credentials), node.remote.configFile)
                : replacement.replaceLocalNode(
                        LocalCluster.open(node.local.directory, credentials.readOptions()), node.local.nodeId);
        output.printReport(
                JsonNodeFactory.instance
                        .objectNode()
                        .put("id", address.id())
                        .put("host", address.host())
                        .put("generation", address.generation()),
                "Node %d is now generation %d at %s. Start it; it catches up from its peers."
                        .formatted(address.id(), address.generation(), address.host()));
    }
}
