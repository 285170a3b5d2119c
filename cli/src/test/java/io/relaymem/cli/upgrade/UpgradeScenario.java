package io.relaymem.cli.upgrade;

import static io.relaymem.cli.support.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.admin.NodeStatus;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cli.support.JavaClientLoad;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.upgrade.RestartOptions;
import io.relaymem.cluster.upgrade.RollingRestart;
import io.relaymem.cluster.upgrade.UpgradeFinalization;
import io.relaymem.server.status.BuildInfo;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.FaultInjector;
import io.relaymem.verification.check.CheckReport;
import io.relaymem.verification.check.HistoryChecker;
import io.relaymem.verification.check.Promise;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.workload.WorkloadOptions;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A cluster that the previous release has created, under a recorded load and the load of three clients: that release's Java and
 * Python clients, and this build's Java client. Every step ends with further writes of all, and fails if any client got an error.
 */
final class UpgradeScenario implements AutoCloseable {
    private static final Pattern PROGRESS_LINE = Pattern.compile("(Restarting n|N)ode (\\d+)");

    private final PreviousRelease release = PreviousRelease.buildRelease();
    private final Deque<Runnable> closeActions = new ArrayDeque<>();
    private final List<Runnable> clientChecks = new ArrayList<>();
    private final Path directory;
    private LocalCluster cluster;
    private CheckedRun run;

    UpgradeScenario(Path directory) {
        this.directory = directory;
    }

    void startCluster(String phase, int nodeCount) {
        release.runCommand(
                        "cluster",
                        "up",
                        "--dir=" + directory,
                        "--phase=" + phase,
                        "--nodes=" + nodeCount,
                        "--snapshot-trigger=256k",
                        "--base-port=" + FreePorts.findBasePort())
                .requireOutput();
        cluster = LocalCluster.open(directory);
        String address = cluster.getNode(1).formatRespAddress();
        for (ClientProcess client : List.of(
                ClientProcess.startJavaClient(release, address, directory),
                ClientProcess.startPythonClient(release, address, directory))) {
            closeActions.push(client::close);
            clientChecks.add(client::waitForWrites);
        }
        JavaClientLoad currentClient = new JavaClientLoad(cluster);
        closeActions.push(currentClient::close);
        clientChecks.add(currentClient::waitForWrites);
        run = CheckedRun.start(cluster, WorkloadOptions.atRate(400), getHistoryFile());
        closeActions.push(run::close);
        waitForWrites();
        assertThat(listUpgradedNodes()).isEmpty();
    }

    int findLeader() {
        return cluster.waitForLeader(TIMEOUT);
    }

    /** Returns the node that follows the leader by {@code distance} ids. */
    int findFollower(int distance) {
        return (findLeader() - 1 + distance) % cluster.getNodeIds().size() + 1;
    }

    void upgradeNode(int nodeId) {
        new FaultInjector(cluster, run).stopNode(nodeId).run();
        waitForWrites();
        assertThat(listUpgradedNodes()).contains(nodeId);
    }

    void downgradeNode(int nodeId) {
        var _ = new FaultInjector(cluster, run).stopNode(nodeId);
        release.runCommand("cluster", "start-node", "--dir", directory, "--node", nodeId)
                .requireOutput();
        run.recordEvent(EventKind.START, nodeId);
        waitForWrites();
        assertThat(listUpgradedNodes()).doesNotContain(nodeId);
        assertDiskWasIntact(nodeId);
    }

    /** Runs {@code cluster restart --only-outdated}. */
    void upgradeRemainingNodes() {
        List<Integer> expectedIds = new ArrayList<>(cluster.getNodeIds());
        expectedIds.removeAll(listUpgradedNodes());
        List<Integer> restartedIds = new ArrayList<>();
        RollingRestart.ofLocalCluster(cluster, new RestartOptions(true, TIMEOUT))
                .restartNodes(line -> {
                    Matcher matcher = PROGRESS_LINE.matcher(line);
                    assertThat(matcher.lookingAt()).as(line).isTrue();
                    int nodeId = Integer.parseInt(matcher.group(2));
                    if (line.startsWith("Restarting")) {
                        run.recordEvent(EventKind.STOP, nodeId);
                    } else {
                        run.recordEvent(EventKind.START, nodeId);
                        restartedIds.add(nodeId);
                        waitForWrites();
                    }
                });
        assertThat(restartedIds).containsExactlyInAnyOrderElementsOf(expectedIds);
        assertThat(listUpgradedNodes()).isEqualTo(cluster.getNodeIds());
    }

    void transferLeadership(int nodeId) {
        CheckedRun.repeatUntilSuccess(TIMEOUT, () -> cluster.getAdmin(nodeId).transferLeadership(nodeId));
        waitForWrites();
    }

    void runMigrationStep(MigrationStep step) {
        run.runMigrationStep(step, TIMEOUT);
        waitForWrites();
    }

    /** Upgrades the remaining nodes, takes the leader back and forward again, finalizes, and checks the history. */
    void completeUpgrade(Promise... unexercised) {
        upgradeRemainingNodes();
        int nodeId = findLeader();
        downgradeNode(nodeId);
        transferLeadership(nodeId);
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("[" + nodeId + "] run an earlier release");
        upgradeRemainingNodes();
        assertThat(cluster.getStatuses())
                .extracting(NodeStatus::getClusterVersion)
                .containsOnly(1);
        finalizeUpgrade();
        assertThat(cluster.getStatuses())
                .extracting(NodeStatus::getClusterVersion)
                .containsOnly(2);
        assertReleaseRefusesDisk(nodeId);
        run.completeHistory();
        clientChecks.forEach(Runnable::run);
        run.close();
        CheckReport report = HistoryChecker.checkFile(getHistoryFile());
        assertThat(report.hasPassed(Set.of(unexercised)))
                .withFailMessage(report::formatText)
                .isTrue();
    }

    @Override
    public void close() {
        if (!closeActions.isEmpty()) {
            try {
                closeActions.pop().run();
            } finally {
                close();
            }
        }
    }

    private void finalizeUpgrade() {
        UpgradeFinalization.finalizeCluster(cluster.createClusterAdmin(), _ -> {});
        waitForWrites();
    }

    private void assertReleaseRefusesDisk(int nodeId) {
        Runnable restart = new FaultInjector(cluster, run).stopNode(nodeId);

        ProgramResult result = release.runCommand("cluster", "start-node", "--dir", directory, "--node", nodeId);

        assertThat(result.errorOutput()).contains("node " + nodeId + " exited", "version");
        restart.run();
        waitForWrites();
        assertDiskWasIntact(nodeId);
    }

    private void assertDiskWasIntact(int nodeId) {
        assertThat(cluster.getAdmin(nodeId)
                        .getStatus()
                        .json()
                        .at("/recovery/diagnosis")
                        .asText())
                .isEqualTo("the WAL contains the batch that the witness names");
    }

    /** Also records a comparison of all nodes' digests. */
    private void waitForWrites() {
        cluster.waitUntilServing(TIMEOUT);
        clientChecks.forEach(Runnable::run);
        run.waitForAcknowledgedWrites(50, TIMEOUT);
        run.compareDigests();
    }

    private List<Integer> listUpgradedNodes() {
        return cluster.getNodeIds().stream()
                .map(nodeId -> cluster.getAdmin(nodeId).getStatus())
                .filter(status -> status.getBuild().equals(BuildInfo.getBuild()))
                .map(NodeStatus::node)
                .toList();
    }

    private Path getHistoryFile() {
        return directory.resolve("history.jsonl");
    }
}
