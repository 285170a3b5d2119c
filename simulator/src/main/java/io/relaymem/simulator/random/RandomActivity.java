package io.relaymem.simulator.random;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.view.Exclusion;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.script.LivenessCheck;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Random requests and faults on a scripted cluster. Create it before the first fault, which it must see to keep the bound. */
public final class RandomActivity {
    private final Script script;
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final Schedule schedule;
    private final Workload workload;
    private final DiskFaultBound diskFaultBound;
    private final Faults faults;
    private final TriggeredFaults triggeredFaults;
    private final CoarseSteps coarseSteps;
    private @Nullable DigestDifference digestDifference;
    private @Nullable HostFaults hostFaults;
    private @Nullable UpgradeFaults upgradeFaults;
    private @Nullable MembershipFaults membershipFaults;
    private @Nullable ExclusionFaults exclusionFaults;
    private @Nullable GrayFaults grayFaults;
    private Runnable lateRetries = () -> {};

    public RandomActivity(Script script) {
        this.script = script;
        this.cluster = script.getCluster();
        this.random = cluster.getRandom();
        this.schedule = new Schedule(cluster);
        this.workload = new Workload(cluster, schedule);
        this.diskFaultBound = new DiskFaultBound(cluster);
        this.faults = new Faults(cluster, schedule, diskFaultBound);
        this.triggeredFaults = new TriggeredFaults(cluster, schedule, faults);
        this.coarseSteps = new CoarseSteps(script, schedule, workload);
        cluster.addObserver(diskFaultBound);
        cluster.addObserver(faults);
        cluster.addObserver(triggeredFaults);
    }

    /** Adds the {@link MaintenanceFaults} to the faults that this run can draw. */
    public void enableMaintenanceFaults() {
        MaintenanceFaults maintenance = new MaintenanceFaults(cluster, diskFaultBound);
        faults.addMaintenanceFaults(maintenance);
        cluster.addObserver(maintenance);
    }

    /** Adds a {@link MassExpiry} client, which draws its requests from {@code requestRandom}, until the faults end. */
    void startMassExpiry(SeededRandom requestRandom) {
        schedule.runRepeatedly(
                cluster.getSettings().timeouts().electionNanos() / 4,
                new MassExpiry(cluster, schedule, requestRandom)::submitRequest);
    }

    /** Marks random nodes as busy or not, until the faults end. */
    void startBusyPhases() {
        schedule.runRepeatedly(cluster.getSettings().timeouts().heartbeatNanos(), () -> {
            boolean isBusy = random.nextBoolean();
            schedule.drawNode().callReplica(replica -> replica.setBusy(isBusy));
        });
    }

    /** Adds the {@link RequestIdFaults}, whose late retries follow the liveness check. */
    public void enableRequestIdFaults(long seed) {
        RequestIdFaults requestIdFaults = new RequestIdFaults(script, seed);
        workload.getRequests().setRequestIdMapper(requestIdFaults::drawRequestId);
        lateRetries = requestIdFaults::retryEarlierWrites;
    }

    void enableRefreshes() {
        workload.getRequests().enableRefreshes();
    }

    /** Adds the {@link UpgradeFaults} to the faults that this run can draw. The run then ends with a finalization. */
    void enableUpgradeFaults() {
        upgradeFaults = new UpgradeFaults(script);
        faults.addUpgradeFaults(upgradeFaults);
    }

    /** Replaces the migration commands by {@link MembershipFaults}, which keep at least {@code minVoterCount} voters. */
    void enableMembershipFaults(int minVoterCount) {
        membershipFaults = new MembershipFaults(script, schedule, faults, minVoterCount);
        cluster.addObserver(membershipFaults);
        workload.setOperator(membershipFaults::changeMembership);
        diskFaultBound.setMinVoterCount(minVoterCount);
        schedule.preferMembers();
    }

    /** Replaces the migration commands by {@link ExclusionFaults}. {@code rebootRate} is per 1,000 changes of the membership. */
    void enableExclusionFaults(int rebootRate) {
        exclusionFaults = new ExclusionFaults(script, schedule, faults, rebootRate);
        cluster.addObserver(exclusionFaults);
        workload.setOperator(exclusionFaults::proposeRandomExclusion);
        schedule.preferIncludedVoters();
    }

    /** Adds the {@link GrayFaults} to the faults that this run can draw, and to its liveness check. */
    void enableGrayFaults() {
        grayFaults = new GrayFaults(script, schedule, workload, diskFaultBound);
        faults.addGrayFaults(grayFaults);
        cluster.addObserver(grayFaults);
    }

    /** Adds the {@link HostFaults} to the faults that this run can draw. */
    public void enableHostFaults(long seed) {
        hostFaults = new HostFaults(cluster, new SeededRandom(~seed), schedule, diskFaultBound);
        faults.addHostFaults(hostFaults);
    }

    /** Runs an election or requests among a random group of nodes. It causes no crash and no disk fault. */
    public void runCoarseStep() {
        coarseSteps.runStep();
    }

    /** Runs {@code stepCount} coarse steps with crashes and disk faults between them. */
    public void runCoarseFaults(int stepCount) {
        int faultRate = random.drawChoice(0, 50, 150, 400);
        cluster.getNodes().forEach(faults::saveDiskImage);
        for (int step = 0; step < stepCount; step++) {
            if (random.drawEvent(faultRate)) {
                faults.injectStorageFault(coarseSteps.drawSenderOfHeldPacket());
                faults.saveDiskImage(schedule.drawNode());
            }
            runCoarseStep();
        }
    }

    /** Runs up to {@code episodeCount} {@link ExclusionEpisodes} in a cluster of five. */
    void runExclusionEpisodes(int episodeCount) {
        ExclusionEpisodes episodes = new ExclusionEpisodes(script, schedule, diskFaultBound);
        int remainingCount = episodeCount;
        while (remainingCount > 0 && episodes.runEpisode()) {
            remainingCount--;
        }
    }

    /** Runs all nodes for {@code durationNanos} under load, with faults at random times and at protocol steps. */
    public void runTimedFaults(long durationNanos) {
        startTimedFaults(durationNanos);
        script.runFor(durationNanos);
        triggeredFaults.setEnabled(false);
    }

    /** Ends what {@link #startTimedFaults} has scheduled. */
    void stopTimedFaults() {
        triggeredFaults.setEnabled(false);
        schedule.cancelActions();
    }

    void startTimedFaults(long durationNanos) {
        cluster.getNodes().forEach(faults::saveDiskImage);
        cluster.getNetwork().setFaults(RandomSettings.drawNetworkFaults(random));
        script.runAll().allowElections();
        triggeredFaults.setEnabled(true);
        schedule.runRepeatedly(durationNanos / random.drawChoice(5, 20, 50), () -> workload.submitWrites(drawTarget()));
        schedule.runRepeatedly(
                durationNanos / random.drawChoice(5, 30), () -> workload.submitRecall(schedule.drawNode()));
        schedule.runRepeatedly(
                durationNanos / random.drawChoice(3, 8, 20), () -> workload.submitOperatorCommand(schedule.drawNode()));
        schedule.runRepeatedly(durationNanos / random.drawChoice(2, 8, 25), () -> faults.injectFault(drawTarget()));
        schedule.runRepeatedly(durationNanos / 30, () -> cluster.getNetwork().deliverLatePackets(2));
        schedule.runRepeatedly(durationNanos / 6, () -> faults.saveDiskImage(schedule.drawNode()));
    }

    /**
     * Ends the faults and requires progress, in some runs first with a permanent fault in a minority.
     *
     * @return false if too few nodes qualify for a quorum, so that no progress was required
     */
    public boolean checkLiveness() {
        if (hostFaults != null) {
            hostFaults.mountVolumes();
        }
        if (upgradeFaults != null) {
            upgradeFaults.upgradeSeparatedNodes();
        }
        if (membershipFaults != null) {
            membershipFaults.stopDiskFaults();
        }
        if (exclusionFaults != null) {
            exclusionFaults.stopReboots();
        }
        if (grayFaults != null) {
            grayFaults.endFaults();
        }
        schedule.cancelActions();
        LivenessCheck check = new LivenessCheck(script).endFaults();
        if (!check.hasQualifiedQuorum(cluster.getNodes())) {
            script.runFor(5 * cluster.getSettings().timeouts().electionNanos());
            return false;
        }
        if (membershipFaults != null) {
            membershipFaults.waitUntilSettled();
        }
        if (exclusionFaults != null) {
            // A silence that has just ended can still cause an exclusion, which changes the minorities that may fail.
            check.requireProgress();
            exclusionFaults.waitUntilSettled();
            if (cluster.getNodes().size() == Exclusion.VOTER_COUNT && random.nextBoolean()) {
                exclusionFaults.requireRecovery(check);
                check.endFaults().requireProgress();
                return true;
            }
        }
        if (digestDifference != null) {
            digestDifference.resolveDifference(check);
        }
        List<SimulatedNode> healthyNodes = cluster.getNodes();
        if (random.nextBoolean()) {
            healthyNodes = impairMinority(check);
            check.requireProgress(healthyNodes);
        }
        if (random.drawEvent(300)) {
            check.requireCompleteMigration(healthyNodes);
        }
        check.endFaults().requireProgress();
        if (grayFaults != null) {
            grayFaults.requireProgress(check);
        }
        lateRetries.run();
        if (upgradeFaults != null) {
            upgradeFaults.requireFinalization();
        }
        return true;
    }

    /** Returns whether the script's own disk faults went beyond what the protocol tolerates. */
    public boolean isDiskFaultBoundExceeded() {
        return diskFaultBound.isExceeded();
    }

    void runDigestDifferencePrefix() {
        digestDifference = new DigestDifference(script, schedule);
        digestDifference.runPrefix();
    }

    void runRandomPrefix() {
        new Prefixes(script, schedule).runRandomPrefix();
    }

    /** Returns the remaining nodes, which still qualify for a quorum. */
    private List<SimulatedNode> impairMinority(LivenessCheck check) {
        List<SimulatedNode> remaining = new ArrayList<>(cluster.getNodes());
        SimulatedNode node = remaining.remove(random.nextInt(remaining.size()));
        while (check.hasQualifiedQuorum(remaining)) {
            faults.makeUnavailable(node);
            node = remaining.remove(random.nextInt(remaining.size()));
        }
        remaining.add(node);
        schedule.cancelActions();
        return remaining;
    }

    private SimulatedNode drawTarget() {
        return switch (random.nextInt(5)) {
            case 0, 1 -> schedule.drawWriteAuthority();
            case 2 -> schedule.drawLeader(Layer.RAFT);
            default -> schedule.drawNode();
        };
    }
}
