package io.relaymem.simulator.random;

import io.relaymem.consensus.log.Layer;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Chooses where and when random actions happen, and cancels the pending ones when a part of the run ends. */
final class Schedule {
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private int generation;
    private boolean prefersMembers;
    private boolean prefersIncludedVoters;

    Schedule(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getRandom();
    }

    void runLater(long delayNanos, Runnable action) {
        int scheduledGeneration = generation;
        cluster.getEvents().scheduleEvent(delayNanos, () -> {
            if (generation == scheduledGeneration) {
                action.run();
            }
        });
    }

    void runRepeatedly(long meanIntervalNanos, Runnable action) {
        runLater(random.drawDuration(meanIntervalNanos), () -> {
            action.run();
            runRepeatedly(meanIntervalNanos, action);
        });
    }

    /** Runs {@code action} after a time that can be far below or well above the election timeout. */
    void runAfterFaultDuration(Runnable action) {
        long electionNanos = cluster.getSettings().timeouts().electionNanos();
        runLater(random.drawDuration(electionNanos * random.drawChoice(1, 20, 100, 200, 400) / 100), action);
    }

    void cancelActions() {
        generation++;
    }

    /** Makes draws avoid the many machines that a changing membership leaves behind. */
    void preferMembers() {
        prefersMembers = true;
    }

    /** Makes groups often consist of the voters that an exclusion includes, or of the excluded ones and their partners. */
    void preferIncludedVoters() {
        prefersIncludedVoters = true;
    }

    SimulatedNode drawNode() {
        return random.drawElement(prefersMembers && random.drawEvent(800) ? cluster.getNodes() : cluster.getMachines());
    }

    /** Returns a node that considers itself the leader of {@code layer}, or any node if there is none. */
    SimulatedNode drawLeader(Layer layer) {
        return drawPreferredNode(node -> node.isLeader(layer));
    }

    /** Returns a node whose view accepts writes, or any node if there is none. */
    SimulatedNode drawWriteAuthority() {
        return drawPreferredNode(node -> node.isRunning() && node.getView().acceptsWrites());
    }

    /** Returns {@code size} distinct machine ids that include {@code member}. */
    int[] drawGroup(SimulatedNode member, int size) {
        List<Integer> excludedIds = cluster.getMembership().listExcluded();
        if (prefersIncludedVoters && !excludedIds.isEmpty() && random.drawEvent(600)) {
            Set<Integer> group = new LinkedHashSet<>(List.of(member.getId()));
            group.addAll(random.drawEvent(700) ? cluster.getMembership().listIncluded() : excludedIds);
            return completeGroup(group, size);
        }
        if (!prefersMembers) {
            return random.drawNodeIds(cluster.getMachines().size(), member.getId(), size);
        }
        return completeGroup(new LinkedHashSet<>(List.of(member.getId())), size);
    }

    private int[] completeGroup(Set<Integer> group, int size) {
        while (group.size() < Math.min(size, cluster.getNodes().size())) {
            group.add(drawNode().getId());
        }
        return group.stream().mapToInt(Integer::intValue).toArray();
    }

    private SimulatedNode drawPreferredNode(Predicate<SimulatedNode> isPreferred) {
        List<SimulatedNode> preferred =
                cluster.getMachines().stream().filter(isPreferred).toList();
        return preferred.isEmpty() ? drawNode() : random.drawElement(preferred);
    }
}
