package io.relaymem.simulator.trace;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.network.Packet;
import io.relaymem.storage.RecoveryDiagnosis;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** Prints one line for each message, fault, request, transition and change of a node's state. */
public final class TracePrinter implements ClusterObserver {
    private final EventQueue events;
    private final Consumer<String> output;
    private final Map<Integer, String> lastStateByNodeId = new HashMap<>();

    public TracePrinter(SimulatedCluster cluster, Consumer<String> output) {
        this.events = cluster.getEvents();
        this.output = output;
    }

    /** Returns a one-line summary of both layers of {@code node}. Positions read epoch.index. */
    public static String describeState(SimulatedNode node) {
        if (!node.isRunning()) {
            return "stopped";
        }
        ReplicaState state = node.getState();
        StringBuilder text = new StringBuilder().append(node.getView().phase());
        text.append(state.getHardState().sealed() ? " sealed" : "");
        text.append(node.getView().acceptsWrites() ? " acceptsWrites" : "");
        for (Layer layer : Layer.values()) {
            LayerState layerState = state.getLayer(layer);
            text.append(" | %s %s epoch=%d leader=%d log=(%s, %s] commit=%d applied=%d"
                    .formatted(
                            layer,
                            state.getHardState().getStatus(layer),
                            state.getEpoch(layer),
                            layerState.getLeaderId(),
                            layerState.getLog().getBase(),
                            layerState.getLog().getEnd(),
                            layerState.getCommitIndex(),
                            layerState.getAppliedIndex()));
        }
        return abbreviateRecords(state.getFence() == null ? text.toString() : text + " | " + state.getFence());
    }

    @Override
    public void onAction(int nodeId, String description) {
        printLine(nodeId, "action", description);
    }

    @Override
    public void onDelivered(Packet packet) {
        printLine(packet.receiver(), "message", "from " + packet.sender() + " " + packet.message());
    }

    @Override
    public void onStarted(SimulatedNode node, RecoveryDiagnosis diagnosis) {
        printLine(node.getId(), "action", "started " + diagnosis.detectedStatus() + ": " + diagnosis.detail());
    }

    @Override
    public void onPolled(SimulatedNode node) {
        String state = describeState(node);
        if (!state.equals(lastStateByNodeId.put(node.getId(), state))) {
            printLine(node.getId(), "state", state);
        }
    }

    @Override
    public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
        printLine(node.getId(), "event", event + " " + detail);
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        printLine(
                0,
                "commit",
                "index=" + entry.index() + " epoch=" + entry.epoch() + " " + entry.position() + " "
                        + (entry.write() == null ? entry.type() : entry.write()));
    }

    @Override
    public void onSubmitted(Attempt<?> attempt) {
        printLine(attempt.getNode().getId(), "request", attempt.toString());
    }

    @Override
    public void onAnswered(Attempt<?> attempt) {
        printLine(attempt.getNode().getId(), "answer", "attempt " + attempt.getId() + " " + attempt.getOutcome());
    }

    private static String abbreviateRecords(String text) {
        return text.replaceAll("Position\\[layer=(.)\\w+, epoch=(\\d+), index=(\\d+)]", "$1$2.$3")
                .replaceAll("EntryBatch\\[entryCount=(\\d+), [^]]*]]", "$1");
    }

    private void printLine(int nodeId, String kind, String text) {
        output.accept(String.format(
                Locale.ROOT,
                "%10.3f %-2s %-7s %s",
                (double) events.getNowNanos() / EventQueue.MILLISECOND,
                nodeId == 0 ? "" : "n" + nodeId,
                kind,
                abbreviateRecords(text)));
    }
}
