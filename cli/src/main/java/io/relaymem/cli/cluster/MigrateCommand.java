package io.relaymem.cli.cluster;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.DigestReport;
import io.relaymem.admin.MigrationTarget;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cli.option.TargetOptions;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cli.output.TextReports;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code relaymem migrate}. Every step is idempotent. */
@Command(
        name = "migrate",
        description = "Moves write ownership from the legacy layer to Raft.",
        footer = "Order: start, check, handoff, finalize. Every step is safe to repeat.")
public final class MigrateCommand {

    @Command(name = "status", description = "Prints the phase, the owner, the epoch and the leader.")
    void printStatus(
            @ArgGroup(multiplicity = "1") TargetOptions target,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        NodeStatus status = target.openAnyNode(credentials).getStatus();
        output.printReport(status.json(), TextReports.formatView(status));
    }

    @Command(name = "start", description = "Starts Raft in shadow. The legacy layer keeps the writes.")
    void startShadow(
            @ArgGroup(multiplicity = "1") TargetOptions target,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        runStep(MigrationStep.START, target.openTarget(credentials), output);
    }

    @Command(name = "check", description = "Compares the nodes' state digests at one index. Fails if they differ.")
    void checkDigests(
            @ArgGroup(multiplicity = "1") TargetOptions target,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        DigestReport report = target.openTarget(credentials).checkDigests();
        output.printReport(report.json(), TextReports.formatDigests(report));
        if (report.hasDifference()) {
            throw new ClusterException("the state digests differ, which blocks the handoff ("
                    + report.formatUnresolvedNodes() + "); see docs/guides/recover.md");
        }
    }

    @Command(name = "abort", description = "Returns from shadow to legacy. Impossible once a handoff has begun.")
    void abortShadow(
            @ArgGroup(multiplicity = "1") TargetOptions target,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        runStep(MigrationStep.ABORT, target.openTarget(credentials), output);
    }

    @Command(name = "handoff", description = "Seals the legacy layer and gives the writes to Raft. Irreversible.")
    void runHandoff(
            @ArgGroup(multiplicity = "1") TargetOptions target,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        runStep(MigrationStep.HANDOFF, target.openTarget(credentials), output);
    }

    @Command(name = "finalize", description = "Stops the legacy layer and frees its log.")
    void finalizeMigration(
            @ArgGroup(multiplicity = "1") TargetOptions target,
            @Mixin CredentialOptions credentials,
            @Mixin ReportOutput output) {
        runStep(MigrationStep.FINALIZE, target.openTarget(credentials), output);
    }

    private static void runStep(MigrationStep step, MigrationTarget target, ReportOutput output) {
        NodeStatus status = target.migrate(step);
        output.printReport(status.json(), TextReports.formatView(status));
    }
}
