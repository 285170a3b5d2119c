package io.relaymem.simulator.script;

import io.relaymem.api.WriteRequest;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.time.ClusterClock;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.Membership;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.cluster.NodeClock;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.network.NetworkFaults;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Ends all faults and requires progress: recalls on every node without any new write, then writes through every node,
 * current statuses, expiry, the end of a begun handoff, and equal digests.
 */
public final class LivenessCheck {
    /** The time allowed for each requirement, in election timeouts, in addition to the lease and the unverified delay. */
    private static final int TIMEOUT_IN_ELECTIONS = 25;

    private static final Comparator<Membership> REVISION_ORDER = Comparator.comparingInt(Membership::revision)
            .thenComparingInt(membership -> membership.exclusion().revision());

    private final Script script;
    private final SimulatedCluster cluster;
    private final Timeouts timeouts;

    public LivenessCheck(Script script) {
        this.script = script;
        this.cluster = script.getCluster();
        this.timeouts = cluster.getSettings().timeouts();
    }

    /** Repairs the network, the disks and the clocks, starts and resumes all nodes, and allows elections. */
    public LivenessCheck endFaults() {
        cluster.reportAction("faults end");
        script.setStepListener(() -> {});
        script.getNetwork().removeInterceptors();
        script.getNetwork().setFaults(NetworkFaults.NONE);
        for (SimulatedNode node : cluster.getMachines()) {
            node.setDiskStalled(false);
            node.getDisk().cancelPendingFaults();
            node.getClock().setRatePercent(100);
            node.getClock().setWallClockOffsetMs(0);
            // A restart reveals latent damage and failed storage now, so that the statuses are final.
            if (node.getDisk().canFail()) {
                node.crashProcess(CrashKind.PROCESS);
            }
        }
        cluster.startNodes();
        script.requireStep(
                "all nodes have started",
                getRunningNodes().size() == cluster.getNodes().size());
        script.runAll();
        return this;
    }

    /**
     * Returns whether {@code nodes} include a quorum: a current majority, all voters with a majority plus one not stale, or the forms of an exclusion, also in each uncommitted membership. If a demotion
     * could change the result, the cluster first runs until any peer that knows of a higher disk generation has sent it.
     */
    public boolean hasQualifiedQuorum(List<SimulatedNode> nodes) {
        if (hasQuorum(nodes, SimulatedNode::getLowestStatus) && !hasQuorum(nodes, SimulatedNode::getEffectiveStatus)) {
            script.runFor(script.getNetwork().getDrainDelayNanos() + timeouts.getContactNanos());
        }
        return hasQuorum(nodes, SimulatedNode::getLowestStatus);
    }

    /** Throws {@link StepFailedException} unless the running nodes make every kind of progress. */
    public void requireProgress() {
        requireProgress(getRunningNodes());
    }

    /** Requires every kind of progress of {@code nodes}, whatever faults the other nodes have. */
    public void requireProgress(List<SimulatedNode> nodes) {
        for (SimulatedNode node : nodes) {
            retryUntil(node + " serves a recall", () -> script.submitRecall(node.getId()), RecallAttempt::isServed);
        }
        for (SimulatedNode node : nodes) {
            WriteRequest request = script.createWrite(Script.NAMESPACE);
            retryUntil(
                    node + " acknowledges a write",
                    () -> cluster.submitWrite(node.getId(), request, true),
                    WriteAttempt::isAcknowledged);
        }
        for (SimulatedNode node : nodes) {
            waitUntil(node + " is current", () -> node.getLowestStatus() == DiskStatus.CURRENT);
        }
        long nowMs = NodeClock.getTrueWallClockMs(cluster.getEvents());
        waitUntil(
                "the due memories have expired",
                () -> nodes.stream()
                        .allMatch(node -> node.getView().servesRecalls()
                                && node.getEngine().getNextExpiryMs()
                                        > nowMs - node.getEngine().getWallOffsetMs()));
        waitUntil(
                "all nodes have applied the history and agree on the phase and the leader", () -> haveConverged(nodes));
        requireEqualDigests(nodes);
        requireCorrectWriteTime(nodes.getFirst());
    }

    public void requireEqualDigests(List<SimulatedNode> nodes) {
        retryUntil(
                "a digest check finds " + nodes.size() + " equal digests",
                () -> cluster.submitMigration(nodes.getFirst().getId(), null),
                check -> countEqualDigests(check) >= nodes.size());
    }

    /** Requires that the operator can complete the migration from the present phase, through any of {@code nodes}. */
    public void requireCompleteMigration(List<SimulatedNode> nodes) {
        SeededRandom random = cluster.getRandom();
        retryUntil(
                "the handoff is done",
                () -> submitNextHandoffStep(random.drawElement(nodes)),
                command -> command.getStep() == MigrationStep.HANDOFF && command.isDone());
        retryUntil(
                "the migration is finalized",
                () -> cluster.submitMigration(random.drawElement(nodes).getId(), MigrationStep.FINALIZE),
                MigrationAttempt::isDone);
    }

    private boolean hasQuorum(List<SimulatedNode> nodes, Function<SimulatedNode, DiskStatus> statusReader) {
        return Stream.concat(
                        Stream.of(cluster.getMembership()),
                        nodes.stream().map(node -> node.getState().getMembership()))
                .filter(membership -> REVISION_ORDER.compare(membership, cluster.getMembership()) >= 0)
                .allMatch(membership -> hasQuorum(
                        membership, nodes.stream().collect(Collectors.toMap(SimulatedNode::getId, statusReader))));
    }

    /** Repeats the rules of the production code on purpose, so that a change of those cannot excuse an outage. */
    public static boolean hasQuorum(Membership membership, Map<Integer, DiskStatus> statusByNodeId) {
        List<DiskStatus> statuses = selectStatuses(membership.listVoters(), statusByNodeId);
        List<DiskStatus> included = selectStatuses(membership.listIncluded(), statusByNodeId);
        int majority = membership.countVoters() / 2 + 1;
        int includedCount = membership.listIncluded().size();
        int includedCurrentCount = Collections.frequency(included, DiskStatus.CURRENT);
        return (Collections.frequency(statuses, DiskStatus.CURRENT) >= majority
                        && (membership.listExcluded().isEmpty() || includedCurrentCount >= includedCount - 1))
                || (statuses.size() == membership.countVoters()
                        && statuses.size() - Collections.frequency(statuses, DiskStatus.STALE) > majority)
                || (membership.exclusion().allowsRecovery()
                        && included.size() == includedCount
                        && !included.contains(DiskStatus.STALE)
                        && includedCurrentCount >= 2);
    }

    private static List<DiskStatus> selectStatuses(List<Integer> nodeIds, Map<Integer, DiskStatus> statusByNodeId) {
        return nodeIds.stream()
                .filter(statusByNodeId::containsKey)
                .map(statusByNodeId::get)
                .toList();
    }

    private void requireCorrectWriteTime(SimulatedNode node) {
        if (!hasCurrentTime(node)) {
            retryUntil(
                    "a write gets the true time",
                    () -> cluster.submitWrite(node.getId(), script.createWrite(Script.NAMESPACE), true),
                    write -> write.isAcknowledged() && hasCurrentTime(node));
        }
    }

    /** Returns whether clients would see the true time for the last entry that {@code node} has applied. */
    private boolean hasCurrentTime(SimulatedNode node) {
        long shownMs =
                node.getState().getApplied().getTimestampMs() + node.getEngine().getWallOffsetMs();
        return Math.abs(shownMs - NodeClock.getTrueWallClockMs(cluster.getEvents())) <= ClusterClock.STEP_THRESHOLD_MS;
    }

    private MigrationAttempt submitNextHandoffStep(SimulatedNode node) {
        return cluster.submitMigration(
                node.getId(), node.getView().phase() == Phase.LEGACY ? MigrationStep.START : MigrationStep.HANDOFF);
    }

    private List<SimulatedNode> getRunningNodes() {
        return cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
    }

    private boolean haveConverged(List<SimulatedNode> nodes) {
        ClusterView expected = nodes.getFirst().getView();
        for (SimulatedNode node : nodes) {
            ClusterView view = node.getView();
            if (view.leader() == ClusterView.NO_NODE
                    || view.leader() != expected.leader()
                    || view.phase() != expected.phase()
                    || !view.servesRecalls()
                    || view.quorumProblem() != null
                    || node.getEngine().getAppliedIndex()
                            != cluster.getClientIndex(cluster.getHistory().size())) {
                return false;
            }
        }
        return true;
    }

    private static long countEqualDigests(MigrationAttempt check) {
        return check.getOutcome() instanceof MigrationOutcome.Checked result
                ? result.nodes().stream()
                        .filter(node -> node.comparison() == MigrationOutcome.Comparison.EQUAL)
                        .count()
                : 0;
    }

    private <A extends Attempt<?>> void retryUntil(String description, Supplier<A> submission, Predicate<A> isSuccess) {
        EventQueue events = cluster.getEvents();
        long endNanos = events.getNowNanos() + getTimeoutNanos();
        while (true) {
            A attempt = submission.get();
            waitUntil(description, attempt::isFinished);
            if (isSuccess.test(attempt)) {
                return;
            }
            script.requireStep(
                    description + "; the last outcome is " + attempt.getOutcome(), events.getNowNanos() < endNanos);
            events.runFor(timeouts.heartbeatNanos());
        }
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        script.requireStep(description, cluster.getEvents().runUntil(condition, getTimeoutNanos()));
    }

    private long getTimeoutNanos() {
        return TIMEOUT_IN_ELECTIONS * timeouts.electionNanos()
                + timeouts.leaseNanos()
                + timeouts.unverifiedDelayNanos();
    }
}
