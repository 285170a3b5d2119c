package io.relaymem.simulator.random;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.view.Phase;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.List;

/**
 * Random steps of the size that a scenario has: one operation among a random group of nodes while all others are frozen.
 * A few dozen steps build conflicting logs, competing leaders and partly replicated fences, which timed faults rarely do.
 */
final class CoarseSteps {
    private static final int MAX_HELD_GROUP_COUNT = 8;
    private static final List<Class<?>> HELD_TYPES = List.of(
            Message.Append.class,
            Message.Append.class,
            Message.AppendReply.class,
            Message.Copy.class,
            Message.Fetch.class,
            Message.FetchReply.class,
            Message.RoundRequest.class,
            Message.RoundReply.class,
            Message.ConfirmReply.class,
            Message.BarrierReply.class,
            Message.ChunkReply.class);

    private final Script script;
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final Schedule schedule;
    private final Workload workload;
    private final List<Interceptor> heldGroups = new ArrayList<>();
    private final int electionRate;

    CoarseSteps(Script script, Schedule schedule, Workload workload) {
        this.script = script;
        this.cluster = script.getCluster();
        this.random = cluster.getRandom();
        this.schedule = schedule;
        this.workload = workload;
        this.electionRate = random.drawChoice(80, 200, 350);
    }

    void runStep() {
        Layer layer = drawLayer();
        SimulatedNode leader = schedule.drawLeader(layer);
        Interceptor held = cluster.getNetwork()
                .interceptMessages(
                        random.drawEvent(300) ? MessageFilter.ofType(random.drawElement(HELD_TYPES)) : _ -> false);
        if (!heldGroups.isEmpty() && random.drawEvent(150)) {
            releaseHeldGroup();
        } else if (!leader.isLeader(layer) || random.drawEvent(electionRate)) {
            runElection(layer);
        } else {
            runRequests(random.drawEvent(850) ? leader : schedule.drawNode());
        }
        held.stopIntercepting();
        if (held.hasPackets() && heldGroups.size() < MAX_HELD_GROUP_COUNT) {
            heldGroups.add(held);
        }
    }

    /** Prefers the layer that can still change the history. */
    private Layer drawLayer() {
        SimulatedNode node = schedule.drawNode();
        Phase phase = node.isRunning() ? node.getView().phase() : Phase.SHADOW;
        int raftRate = switch (phase) {
            case LEGACY -> node.getState().getApplied().isRaftEnabled() ? 500 : 0;
            case SHADOW -> 500;
            case SEALING -> 800;
            case RAFT, FINALIZED -> 950;
        };
        return random.drawEvent(raftRate) ? Layer.RAFT : Layer.LEGACY;
    }

    private void runElection(Layer layer) {
        SimulatedNode candidate = schedule.drawNode();
        selectGroup(candidate, random.drawChoice(-1, 0, 0, 0, 1, 1, 2));
        boolean elected = script.tryElectLeader(candidate.getId(), layer, random.drawChoice(1, 3, 3));
        if (elected && random.drawEvent(700)) {
            workload.submitWrites(candidate);
            runGroup(candidate);
        }
    }

    private void runRequests(SimulatedNode node) {
        int[] group = selectGroup(node, random.drawChoice(-2, -1, -1, 0, 0, 0, 1, 1, 3));
        workload.submitWrites(node);
        workload.submitRecall(cluster.getNode(random.drawChoice(group)));
        if (random.nextBoolean()) {
            workload.submitMigrationCommand(node);
        }
        cluster.getNetwork().deliverLatePackets(random.drawChoice(0, 0, 3));
        runGroup(node);
    }

    private void releaseHeldGroup() {
        Interceptor held = heldGroups.remove(random.nextInt(heldGroups.size()));
        SimulatedNode receiver =
                cluster.getNode(random.drawElement(held.getPackets()).receiver());
        selectGroup(receiver, random.drawChoice(-1, 0, 1));
        held.releasePackets();
        runGroup(receiver);
    }

    private int[] selectGroup(SimulatedNode member, int sizeAboveMajority) {
        int[] group = schedule.drawGroup(member, cluster.getSettings().getMajority() + sizeAboveMajority);
        script.runOnly(group);
        return group;
    }

    /** Runs for a random time, but mostly stops as soon as {@code node} holds a new fence, before it spreads. */
    private void runGroup(SimulatedNode node) {
        ClusterSettings settings = cluster.getSettings();
        boolean stopsAtFence = !holdsFence(node) && random.drawEvent(700);
        long durationNanos = random.drawEvent(200)
                ? random.drawDuration(2 * settings.walLatencyNanos())
                : random.nextInt(1, 4) * settings.timeouts().heartbeatNanos();
        cluster.getEvents().runUntil(() -> stopsAtFence && holdsFence(node), durationNanos);
    }

    private static boolean holdsFence(SimulatedNode node) {
        return node.isRunning() && node.getState().getFence() != null;
    }
}
