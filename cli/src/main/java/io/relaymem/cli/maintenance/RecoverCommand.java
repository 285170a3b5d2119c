package io.relaymem.cli.maintenance;

import io.relaymem.admin.AdminClient;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.option.EndpointConverter;
import io.relaymem.cli.option.HttpEndpoint;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem recover}. */
@Command(
        name = "recover",
        description = "Replaces a dead machine, or restores a quorum after too many disks were lost.",
        subcommands = ReplaceNodeCommand.class)
public final class RecoverCommand {
    /** A node of a cluster on this machine. */
    @SuppressWarnings("NullAway.Init")
    static final class LocalNodeOptions {
        @Option(names = "--dir", paramLabel = "DIRECTORY", required = true, description = "A cluster on this machine.")
        Path directory;

        @Option(names = "--node", paramLabel = "ID", required = true, description = "The node's id, from 1.")
        int nodeId;
    }

    /** Either {@code --dir} with {@code --node}, or {@code --endpoint}. */
    static final class NodeOptions {
        @ArgGroup(exclusive = false)
        private @Nullable LocalNodeOptions localNode;

        @Option(
                names = "--endpoint",
                paramLabel = "HOST:PORT",
                converter = EndpointConverter.class,
                description = "The node's HTTP address.")
        private @Nullable HttpEndpoint endpoint;

        AdminClient openAdmin(CredentialOptions credentials) {
            return localNode != null
                    ? LocalCluster.open(localNode.directory, credentials.readOptions())
                            .getAdmin(localNode.nodeId)
                    : Objects.requireNonNull(endpoint).createAdmin(credentials);
        }
    }

    @Command(
            name = "declare-current",
            description = "Makes one node count in quorums with the data that it has. Can lose acknowledged writes.")
    void declareCurrent(
            @ArgGroup(multiplicity = "1") NodeOptions node,
            @Mixin CredentialOptions credentials,
            @Option(names = "--accept-data-loss", description = "Without it, the command only describes the risk.")
                    boolean acceptsDataLoss,
            @Mixin ReportOutput output) {
        AdminClient admin = node.openAdmin(credentials);
        NodeStatus status = admin.getStatus();
        if (status.isDiskCurrent() && !status.isQuarantined()) {
            // A restarted node without a quorum serves min_index recalls only after the declaration.
            if (acceptsDataLoss && status.findQuorumProblem().isPresent()) {
                admin.declareCurrent();
            }
            output.printReport(status.json(), "Node " + status.node() + " is already current.");
            return;
        }
        if (!acceptsDataLoss) {
            throw new ClusterException(
                    describeRisk(status) + " Nothing was changed; to proceed, add --accept-data-loss.");
        }
        output.printWarning(describeRisk(status));
        output.printReport(admin.declareCurrent().json(), "Node " + status.node() + " now counts as current.");
    }

    private static String describeRisk(NodeStatus status) {
        if (status.isQuarantined()) {
            return "node " + status.node()
                    + " is quarantined, because a majority had another state. If it is declared current, its state can reach clients and replace that of other nodes.";
        }
        String quorumState = status.findQuorumProblem()
                .map(problem -> "Start every other node that still has its disk first (" + problem + ").")
                .orElse("The node reports no quorum problem, so it should catch up without this command.");
        return ("node %d is %s and has applied index %d. If it is declared current, acknowledged writes that are missing from its disk"
                        + " may be lost on all nodes, forgotten memories may return, and their indexes may be reused. %s")
                .formatted(status.node(), status.getDiskStatus(), status.appliedIndex(), quorumState);
    }
}
