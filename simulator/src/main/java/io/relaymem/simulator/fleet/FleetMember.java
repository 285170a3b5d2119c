package io.relaymem.simulator.fleet;

import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One cluster of a {@link SimulatedFleet}. */
public record FleetMember(String name, Script script, NodeMovers movers) {
    public SimulatedCluster getCluster() {
        return script.getCluster();
    }

    /** Returns a node whose view accepts writes, or any node if there is none. */
    public SimulatedNode drawLeader() {
        List<SimulatedNode> nodes = getCluster().getNodes();
        List<SimulatedNode> leaders = nodes.stream()
                .filter(node -> node.isRunning() && node.getView().acceptsWrites())
                .toList();
        return getCluster().getRandom().drawElement(leaders.isEmpty() ? nodes : leaders);
    }

    /** Sends an operator's command to the leader. The callback does not run if that process ends. */
    public void submitCommand(MoveCommand command, Consumer<@Nullable MoveStatus> callback) {
        movers.submitCommand(drawLeader(), command, callback);
    }

    /** Like {@link #submitCommand}, and stops at the answer. Returns null if the outcome is unknown. */
    public @Nullable MoveStatus commitCommand(MoveCommand command) {
        List<Optional<MoveStatus>> answers = new ArrayList<>();
        submitCommand(command, status -> answers.add(Optional.ofNullable(status)));
        script.runUntil(command + " is answered", () -> !answers.isEmpty());
        return answers.getFirst().orElse(null);
    }
}
