package io.relaymem.simulator.random;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.view.Exclusion;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.network.NodeMasks;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Short schedules that begin with a healthy cluster and an exclusion. In each step, a group that is almost a quorum tries to elect
 * its shortest log and to commit, and then some of its nodes lose those promises. {@link CoarseSteps} seldom align all of that.
 */
final class ExclusionEpisodes {
    private static final int HOST_COUNT = 3;

    private record Copy(DiskImage image, int hostId) {}

    private final Script script;
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final Timeouts timeouts;
    private final Schedule schedule;
    private final DiskFaultBound bound;
    private final List<Interceptor> heldGroups = new ArrayList<>();

    /** By node id, the copies from before each step of this episode. */
    private final Map<Integer, List<Copy>> copiesByNodeId = new HashMap<>();

    /** By node id, the copy that matches the witness of the host that the node has last left. */
    private final Map<Integer, Copy> abandonedByNodeId = new HashMap<>();

    private int[] excludedIds = {};
    private int[] includedIds = {};

    ExclusionEpisodes(Script script, Schedule schedule, DiskFaultBound bound) {
        this.script = script;
        this.cluster = script.getCluster();
        this.random = cluster.getRandom();
        this.timeouts = cluster.getSettings().timeouts();
        this.schedule = schedule;
        this.bound = bound;
    }

    /** Returns false if the cluster did not become healthy, so that no episode ran. */
    boolean runEpisode() {
        if (!restoreHealth()) {
            return false;
        }
        copiesByNodeId.clear();
        saveCopies();
        int[] group = excludeNodes();
        for (int count = random.nextInt(2, 6); count > 0; count--) {
            if (random.drawEvent(750)) {
                injectFaults(group);
            }
            saveCopies();
            group = drawGroup();
            runGroup(group);
        }
        return true;
    }

    private boolean restoreHealth() {
        heldGroups.forEach(Interceptor::releasePackets);
        heldGroups.clear();
        int[] allIds =
                cluster.getNodes().stream().mapToInt(SimulatedNode::getId).toArray();
        cluster.startNodes();
        for (int attempt = 0; attempt < 4 && !isHealthy(); attempt++) {
            script.runAll().runFor(timeouts.unverifiedDelayNanos());
            electLeader(allIds);
            cluster.getEvents().runUntil(this::isHealthy, 3 * timeouts.getContactNanos());
        }
        return isHealthy();
    }

    private boolean isHealthy() {
        return cluster.getMembership().listExcluded().isEmpty()
                && cluster.getNodes().stream()
                        .anyMatch(node -> node.isRunning() && node.getView().acceptsWrites())
                && cluster.getNodes().stream()
                        .allMatch(node -> !node.isPaused() && bound.getWorstStatus(node) == DiskStatus.CURRENT);
    }

    /** Runs a random part of the exclusion's steps, which the excluded nodes may receive, and returns the nodes that ran. */
    private int[] excludeNodes() {
        SimulatedNode leader = schedule.drawWriteAuthority();
        int[] shuffledIds = random.drawNodeIds(Exclusion.VOTER_COUNT, leader.getId(), Exclusion.VOTER_COUNT);
        excludedIds = Arrays.stream(shuffledIds)
                .filter(id -> id != leader.getId())
                .limit(random.nextInt(1, 3))
                .toArray();
        int excludedMask = NodeMasks.toMask(excludedIds);
        includedIds = Arrays.stream(shuffledIds)
                .filter(id -> !NodeMasks.containsNode(excludedMask, id))
                .toArray();
        Interceptor replies = script.getNetwork()
                .interceptMessages(
                        MessageFilter.ofType(Message.AppendReply.class).from(excludedIds));
        script.runOnly(random.nextBoolean() ? includedIds : shuffledIds)
                .runFor(timeouts.electionNanos() + timeouts.heartbeatNanos());
        if (random.drawEvent(200)) {
            script.runOnly(schedule.drawGroup(leader, random.nextInt(1, 4)));
        }
        for (int step = 0; step < 2; step++) {
            leader.callReplica(replica -> replica.proposeExclusion(excludedMask));
            script.runFor(timeouts.heartbeatNanos());
        }
        replies.stopIntercepting();
        return includedIds;
    }

    private int[] drawGroup() {
        return switch (random.nextInt(8)) {
            case 0, 1, 2 -> includedIds;
            case 3 -> drawSubset(includedIds, 3);
            case 4, 5 ->
                IntStream.concat(
                                Arrays.stream(excludedIds),
                                Arrays.stream(drawSubset(includedIds, 3 - excludedIds.length)))
                        .toArray();
            case 6 -> random.drawNodeIds(Exclusion.VOTER_COUNT, random.drawChoice(includedIds), 3);
            default -> random.drawNodeIds(Exclusion.VOTER_COUNT, random.drawChoice(includedIds), random.nextInt(2, 6));
        };
    }

    private int[] drawSubset(int[] nodeIds, int size) {
        return Arrays.stream(random.drawNodeIds(
                        nodeIds.length, random.nextInt(nodeIds.length) + 1, Math.min(size, nodeIds.length)))
                .map(rank -> nodeIds[rank - 1])
                .toArray();
    }

    private void runGroup(int[] group) {
        script.runOnly(group);
        if (random.drawEvent(800) && Arrays.stream(group).anyMatch(this::actsAsStale)) {
            script.runFor(Math.max(timeouts.unverifiedDelayNanos(), timeouts.getContactNanos()));
        }
        if (!heldGroups.isEmpty() && random.nextBoolean()) {
            heldGroups.remove(random.nextInt(heldGroups.size())).releasePackets();
        }
        Class<?> heldType = random.drawElement(List.of(
                Message.AppendReply.class,
                Message.AppendReply.class,
                Message.Append.class,
                Message.RoundReply.class,
                Message.ConfirmReply.class,
                Message.BarrierReply.class));
        Interceptor held = script.getNetwork()
                .interceptMessages(
                        MessageFilter.ofType(heldType).from(random.drawEvent(250) ? drawSubset(group, 2) : new int[0]));
        script.submitRecall(random.drawChoice(group));
        SimulatedNode leader = electLeader(group);
        script.runFor(random.drawChoice(0, 1, 3, 3) * timeouts.heartbeatNanos());
        script.submitWrite(leader.getId());
        script.runFor(random.drawChoice(1, 1, 3) * timeouts.heartbeatNanos());
        held.stopIntercepting();
        if (held.hasPackets()) {
            heldGroups.add(held);
        }
    }

    private boolean actsAsStale(int nodeId) {
        SimulatedNode node = cluster.getNode(nodeId);
        return node.isRunning()
                && node.getState().getStatus(Layer.RAFT)
                        != node.getState().getHardState().raftStatus();
    }

    /** Usually keeps a leader of the group, deposed or not. Otherwise the shortest log campaigns first. */
    private SimulatedNode electLeader(int[] group) {
        List<SimulatedNode> nodes = Arrays.stream(group)
                .mapToObj(cluster::getNode)
                .filter(SimulatedNode::isRunning)
                .sorted(Comparator.comparing(
                        node -> node.getState().getLog(Layer.RAFT).getEnd()))
                .toList();
        boolean keepsLeader = random.drawEvent(800);
        return nodes.stream()
                .filter(node -> keepsLeader && node.isLeader(Layer.RAFT))
                .findFirst()
                .or(() -> nodes.stream()
                        .filter(node -> script.tryElectLeader(node.getId(), Layer.RAFT, 2))
                        .findFirst())
                .orElse(cluster.getNode(group[0]));
    }

    private void saveCopies() {
        for (SimulatedNode node : cluster.getNodes()) {
            copiesByNodeId.computeIfAbsent(node.getId(), _ -> new ArrayList<>()).add(copyDisk(node));
        }
    }

    private static Copy copyDisk(SimulatedNode node) {
        return new Copy(node.getDisk().copyImage(), node.getDisk().getHostId());
    }

    private void injectFaults(int[] lastGroup) {
        for (int nodeId : drawSubset(random.drawEvent(800) ? lastGroup : includedIds, random.drawChoice(1, 2, 2, 3))) {
            SimulatedNode node = cluster.getNode(nodeId);
            Copy abandoned = abandonedByNodeId.get(nodeId);
            int kind = random.nextInt(10);
            if (abandoned != null && random.nextBoolean() && bound.permitsAlteration(node)) {
                abandonedByNodeId.remove(nodeId);
                node.getDisk().moveToHost(abandoned.hostId());
                node.getDisk().restoreImage(abandoned.image());
            } else if (kind < 5 && bound.permitsAlteration(node)) {
                List<Copy> copies = copiesByNodeId.getOrDefault(nodeId, List.of());
                node.getDisk()
                        .restoreImage((random.nextBoolean() ? copies.getLast() : random.drawElement(copies)).image());
                node.crashProcess(CrashKind.REBOOT);
            } else if (kind == 5 && bound.permitsWipe(node) && bound.keepsQuorum(node, DiskStatus.STALE)) {
                node.getDisk().wipeData();
            } else if (kind > 6 && bound.permitsWipe(node)) {
                node.crashProcess(CrashKind.PROCESS);
                abandonedByNodeId.put(nodeId, copyDisk(node));
                node.getDisk().moveToHost((node.getDisk().getHostId() + random.nextInt(1, HOST_COUNT)) % HOST_COUNT);
            } else {
                node.crashProcess(CrashKind.REBOOT);
            }
            node.startProcess();
        }
    }
}
