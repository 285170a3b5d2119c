package io.relaymem.cli;

import io.relaymem.cluster.NodeStatus;
import io.relaymem.cluster.security.CredentialOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem leader}. */
@Command(name = "leader", description = "Manages the node that accepts writes.")
final class LeaderCommand {
    @Command(
            name = "transfer",
            description =
                    "Moves the lease, or the Raft leadership after the handoff, to another node. No request fails.")
    void transferLeadership(
            @ArgGroup(multiplicity = "1") MigrateCommand.TargetOptions target,
            @Option(
                            names = "--to",
                            paramLabel = "ID",
                            description = "The next leader. Default: any caught-up follower.")
                    @Nullable
                    Integer targetId,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        NodeStatus status = target.openAnyNode(credentials).transferLeadership(targetId);
        output.printReport(status.json(), TextReports.formatView(status));
    }
}
