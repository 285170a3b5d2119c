package io.relaymem.simulator.random;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Random steps of the size that a scenario has: one operation among a random group of nodes while all others are frozen.
 * A few dozen steps build conflicting logs, competing leaders and partly replicated fences, which timed faults rarely do.
 */
final class CoarseSteps {
    private static final int MAX_HELD_GROUP_COUNT = 4;
    private static final List<Class<?>> ELECTION_TYPES = List.of(
            Message.RoundRequest.class,
            Message.RoundReply.class,
            Message.RoundReply.class,
            Message.ConfirmReply.class,
            Message.Fetch.class,
            Message.FetchReply.class,
            Message.Append.class,
            Message.Copy.class);
    private static final List<Class<?>> REPLICATION_TYPES = List.of(
            Message.Append.class,
            Message.AppendReply.class,
            Message.AppendReply.class,
            Message.Copy.class,
            Message.RoundReply.class,
            Message.BarrierReply.class,
            Message.ChunkReply.class);

    private final Script script;
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final Schedule schedule;
    private final Workload workload;
    private final List<Interceptor> heldGroups = new ArrayList<>();
    private final int electionRate;
    private final int holdRate;

    /** The rate at which a step avoids committing a fence, so that another leader can append a second one. */
    private final int fenceDelayRate;

    CoarseSteps(Script script, Schedule schedule, Workload workload) {
        this.script = script;
        this.cluster = script.getCluster();
        this.random = cluster.getRandom();
        this.schedule = schedule;
        this.workload = workload;
        this.electionRate = random.drawChoice(80, 200, 400);
        this.holdRate = random.drawChoice(100, 300, 600);
        this.fenceDelayRate = random.drawChoice(0, 600, 900, 900);
    }

    void runStep() {
        Layer layer = drawLayer();
        SimulatedNode leader = schedule.drawLeader(layer);
        boolean delaysFence = holdsUncommittedFence(leader) && random.drawEvent(fenceDelayRate);
        if (!heldGroups.isEmpty() && random.drawEvent(200)) {
            releaseHeldGroup();
        } else if (!leader.isLeader(layer) || random.drawEvent(delaysFence ? 500 : electionRate)) {
            runWithHeldMessages(ELECTION_TYPES, () -> runElection(layer));
        } else {
            SimulatedNode node = random.drawEvent(850) ? leader : schedule.drawNode();
            int sizeAboveMajority = delaysFence ? -1 : random.drawChoice(-2, -1, -1, 0, 0, 0, 1, 1, 3);
            runWithHeldMessages(REPLICATION_TYPES, () -> runRequests(node, sizeAboveMajority));
        }
    }

    /** Prefers a node whose message is still held: a promise that outlives its sender's disk is the dangerous case. */
    SimulatedNode drawSenderOfHeldPacket() {
        return heldGroups.isEmpty() || random.drawEvent(400)
                ? schedule.drawNode()
                : cluster.getNode(
                        random.drawElement(heldGroups.getLast().getPackets()).sender());
    }

    private void runWithHeldMessages(List<Class<?>> messageTypes, Runnable step) {
        if (!random.drawEvent(holdRate)) {
            step.run();
            return;
        }
        Interceptor held =
                cluster.getNetwork().interceptMessages(MessageFilter.ofType(random.drawElement(messageTypes)));
        step.run();
        held.stopIntercepting();
        if (held.hasPackets()) {
            heldGroups.add(held);
        }
        if (heldGroups.size() > MAX_HELD_GROUP_COUNT) {
            heldGroups.removeFirst();
        }
    }

    /** Prefers the layer that can still change the history. */
    private Layer drawLayer() {
        SimulatedNode node = schedule.drawNode();
        Phase phase = node.isRunning() ? node.getState().getRecordedPhase() : Phase.SHADOW;
        int raftRate = switch (phase) {
            case UNKNOWN, LEGACY -> node.getState().getApplied().isRaftEnabled() ? 500 : 0;
            case SHADOW -> 500;
            case SEALING -> 850;
            case RAFT, FINALIZED -> 950;
        };
        return random.drawEvent(raftRate) ? Layer.RAFT : Layer.LEGACY;
    }

    private void runElection(Layer layer) {
        int[] group = drawVoters();
        script.runOnly(group);
        SimulatedNode candidate =
                layer == Layer.RAFT && random.drawEvent(850) ? findBestRaftCandidate(group) : cluster.getNode(group[0]);
        boolean elected = script.tryElectLeader(candidate.getId(), layer, random.drawChoice(1, 2, 3));
        if (elected
                && random.drawEvent(700)
                && !(holdsUncommittedFence(candidate) && random.drawEvent(fenceDelayRate))) {
            workload.submitWrites(candidate);
            runGroup(candidate);
        }
    }

    private int[] drawVoters() {
        int size = cluster.getMembership().getMajority() + random.drawChoice(0, 0, 0, 1, 1, 2);
        if (cluster.getNodes().stream().noneMatch(this::holdsUncommittedFence) || !random.drawEvent(fenceDelayRate)) {
            return schedule.drawGroup(schedule.drawNode(), size);
        }
        return Arrays.stream(schedule.drawGroup(
                        schedule.drawNode(), cluster.getNodes().size()))
                .mapToObj(cluster::getNode)
                .sorted(Comparator.comparing(this::holdsUncommittedFence))
                .limit(cluster.getMembership().getMajority())
                .mapToInt(SimulatedNode::getId)
                .toArray();
    }

    private SimulatedNode findBestRaftCandidate(int[] group) {
        return Arrays.stream(group)
                .mapToObj(cluster::getNode)
                .filter(node -> node.isRunning() && node.getState().getStatus(Layer.RAFT) != DiskStatus.STALE)
                .max(Comparator.comparing(
                        node -> node.getState().getLog(Layer.RAFT).getEnd()))
                .orElse(cluster.getNode(group[0]));
    }

    private void runRequests(SimulatedNode node, int sizeAboveMajority) {
        int[] group = schedule.drawGroup(node, cluster.getMembership().getMajority() + sizeAboveMajority);
        script.runOnly(group);
        workload.submitWrites(node);
        workload.submitRecall(cluster.getNode(random.drawChoice(group)));
        if (random.nextBoolean()) {
            workload.submitOperatorCommand(node);
        }
        cluster.getNetwork().deliverLatePackets(random.drawChoice(0, 0, 3));
        runGroup(node);
    }

    private void releaseHeldGroup() {
        Interceptor held = heldGroups.remove(random.nextInt(heldGroups.size()));
        SimulatedNode receiver =
                cluster.getNode(random.drawElement(held.getPackets()).receiver());
        held.releasePackets();
        runRequests(receiver, random.drawChoice(-1, 0, 0, 1));
    }

    /** Runs for a random time, but often stops as soon as {@code node} holds a new fence, before it spreads. */
    private void runGroup(SimulatedNode node) {
        ClusterSettings settings = cluster.getSettings();
        boolean stopsAtFence = !holdsUncommittedFence(node) && random.drawEvent(fenceDelayRate);
        long durationNanos = random.drawEvent(200)
                ? random.drawDuration(2 * settings.walLatencyNanos())
                : random.nextInt(1, 4) * settings.timeouts().heartbeatNanos();
        cluster.getEvents().runUntil(() -> stopsAtFence && holdsUncommittedFence(node), durationNanos);
    }

    private boolean holdsUncommittedFence(SimulatedNode node) {
        return cluster.getFenceEntry() == null
                && node.isRunning()
                && node.getState().getFence() != null;
    }
}
