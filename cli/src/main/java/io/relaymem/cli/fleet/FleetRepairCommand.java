package io.relaymem.cli.fleet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.ClusterHealth;
import io.relaymem.cluster.fleet.HostsFile;
import io.relaymem.cluster.repair.FleetRepair;
import io.relaymem.cluster.repair.LocalMachines;
import io.relaymem.cluster.repair.Machines;
import io.relaymem.cluster.repair.RemoteMachines;
import io.relaymem.cluster.repair.RepairStep;
import io.relaymem.cluster.support.NodeShellCommand;
import io.relaymem.cluster.support.ParallelTasks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem fleet repair}. */
@Command(
        name = "repair",
        description = "Finds the clusters without a quorum, and takes each step that loses no data.",
        footer =
                "It prints the other steps, and fails unless all clusters then accept writes. It is safe to interrupt and repeat.",
        sortOptions = false)
final class FleetRepairCommand implements Runnable {
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(15);
    private static final int REMOTE_CONCURRENCY = 20;

    private record Plan(ClusterAdmin cluster, List<RepairStep> steps) {}

    @ArgGroup(multiplicity = "1")
    private FleetLocation location = new FleetLocation();

    @Option(names = "--dry-run", description = "Prints the steps, and changes nothing.")
    private boolean dryRun;

    @Option(
            names = "--spare-hosts",
            paramLabel = "FILE",
            description =
                    "For separate machines: hosts, one on each line, that replace the unreachable ones. A replaced machine can never rejoin.")
    private @Nullable Path spareHostsFile;

    @Option(
            names = "--command",
            paramLabel = "COMMAND",
            description =
                    "The shell command that installs the directory $RELAYMEM_FILES on the spare host $RELAYMEM_HOST, and starts its node.")
    private @Nullable String command;

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        Optional<LocalFleet> localFleet = location.findLocalFleet(credentials.readOptions());
        if (spareHostsFile == null ? command != null : localFleet.isPresent()) {
            throw new ClusterException(
                    "--command needs --spare-hosts, and both are only for a fleet on separate machines");
        }
        List<HostsFile.Host> spareHosts = spareHostsFile == null ? List.of() : HostsFile.readHosts(spareHostsFile);
        List<ClusterAdmin> clusters = location.listAdmins(credentials);
        output.printProgress("Checking " + clusters.size() + " clusters");
        List<ClusterHealth> healths = FleetRepair.querySettledHealth(clusters);
        Machines machines = localFleet
                .<Machines>map(LocalMachines::new)
                .orElseGet(() -> new RemoteMachines(
                        location.requireFile(),
                        healths,
                        spareHosts,
                        command == null ? null : new NodeShellCommand(command, COMMAND_TIMEOUT)));
        List<Plan> plans = new ArrayList<>();
        for (int index = 0; index < clusters.size(); index++) {
            ClusterAdmin cluster = clusters.get(index);
            List<RepairStep> steps = FleetRepair.planSteps(cluster, healths.get(index), machines);
            steps.forEach(step -> output.printProgress(cluster.getName() + ": " + step.description()));
            if (!steps.isEmpty()) {
                plans.add(new Plan(cluster, steps));
            }
        }
        output.printProgress("%d of %d clusters wait for an operator%s"
                .formatted(plans.size(), clusters.size(), dryRun ? "; dry run: nothing was changed" : ""));
        int concurrency = localFleet.isPresent() ? LocalFleet.computeStartConcurrency() : REMOTE_CONCURRENCY;
        output.printResults(
                "clusters", ParallelTasks.mapAll(plans, concurrency, this::runPlan), "no node accepts writes in ");
    }

    private ObjectNode runPlan(Plan plan) {
        String name = plan.cluster().getName();
        ObjectNode result = JsonNodeFactory.instance.objectNode().put("name", name);
        plan.steps().stream().map(RepairStep::description).forEach(result.putArray("steps")::add);
        if (!dryRun) {
            Optional<String> error = FleetRepair.takeSteps(
                    plan.cluster(), plan.steps(), line -> output.printProgress(name + ": " + line));
            output.printProgress(
                    name + error.map(text -> " still waits: " + text).orElse(" accepts writes"));
            error.ifPresent(text -> result.put("error", text));
        }
        return result;
    }
}
