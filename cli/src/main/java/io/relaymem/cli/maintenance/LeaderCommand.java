package io.relaymem.cli.maintenance;

import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.option.TargetOptions;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cli.output.TextReports;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem leader}. */
@Command(name = "leader", description = "Manages the node that accepts writes.")
public final class LeaderCommand {
    @Command(
            name = "transfer",
            description =
                    "Moves the lease, or the Raft leadership after the handoff, to another node. No request fails.")
    void transferLeadership(
            @ArgGroup(multiplicity = "1") TargetOptions target,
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
