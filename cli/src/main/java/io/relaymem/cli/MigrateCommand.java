package io.relaymem.cli;

import io.relaymem.cluster.AdminClient;
import io.relaymem.cluster.ClusterException;
import io.relaymem.cluster.DigestReport;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.MigrationTarget;
import io.relaymem.cluster.NodeStatus;
import io.relaymem.cluster.security.CredentialOptions;
import io.relaymem.consensus.request.MigrationStep;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem migrate}. Every step is idempotent. */
@Command(
        name = "migrate",
        description = "Moves write ownership from the legacy layer to Raft.",
        footer = "Order: start, check, handoff, finalize. Every step is safe to repeat.")
final class MigrateCommand {
    /** Exactly one of {@code --dir} and {@code --endpoint}. */
    static final class TargetOptions {
        @Option(names = "--dir", paramLabel = "DIRECTORY", description = "A cluster on this machine.")
        private @Nullable Path directory;

        @Option(
                names = "--endpoint",
                paramLabel = "HOST:PORT",
                converter = EndpointConverter.class,
                description = "The HTTP address of any node.")
        private @Nullable HttpEndpoint endpoint;

        AdminClient openAnyNode(CredentialOptions credentials) {
            return endpoint != null
                    ? endpoint.createAdmin(credentials)
                    : LocalCluster.open(Objects.requireNonNull(directory), credentials.readOptions())
                            .selectAdmin();
        }

        MigrationTarget openTarget(CredentialOptions credentials) {
            return endpoint != null
                    ? endpoint.createAdmin(credentials)
                    : LocalCluster.open(Objects.requireNonNull(directory), credentials.readOptions());
        }
    }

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
            throw new ClusterException(
                    "the state digests differ, which blocks the handoff; see docs/migration-runbook.md");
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
