package io.relaymem.simulator.random;

import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.network.Packet;
import java.util.Arrays;
import java.util.List;

/** Injects faults directly after the short steps of elections, the handoff, snapshots and compaction. */
final class TriggeredFaults implements ClusterObserver {
    /** Ends a cycle in which each fault causes the step that triggers the next. */
    private static final int MAX_FAULT_COUNT = 10;

    private static final List<Class<?>> MESSAGE_TYPES = List.of(
            Message.RoundRequest.class,
            Message.RoundReply.class,
            Message.ConfirmReply.class,
            Message.FetchReply.class,
            Message.FetchSnapshot.class,
            Message.Copy.class,
            Message.ChunkReply.class,
            Message.Forward.class,
            Message.Resignation.class);

    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final Schedule schedule;
    private final Faults faults;
    private final int[] ratesByEvent = new int[ReplicaListener.Event.values().length];
    private final Class<?> messageType;
    private final int messageRate;
    private int remainingCount;

    TriggeredFaults(SimulatedCluster cluster, Schedule schedule, Faults faults) {
        this.cluster = cluster;
        this.random = cluster.getRandom();
        this.schedule = schedule;
        this.faults = faults;
        this.messageType = random.drawElement(MESSAGE_TYPES);
        this.messageRate = random.drawChoice(0, 30, 200);
        Arrays.setAll(ratesByEvent, _ -> random.drawEvent(150) ? random.drawChoice(50, 200, 600) : 0);
        ratesByEvent[ReplicaListener.Event.FENCE_APPENDED.ordinal()] = random.drawChoice(0, 500, 900);
    }

    void setEnabled(boolean enabled) {
        remainingCount = enabled ? random.nextInt(MAX_FAULT_COUNT + 1) : 0;
    }

    @Override
    public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
        if (random.drawEvent(ratesByEvent[event.ordinal()])) {
            scheduleFault(node);
        }
    }

    @Override
    public void onDelivered(Packet packet) {
        if (messageType.isInstance(packet.message()) && random.drawEvent(messageRate)) {
            scheduleFault(cluster.getNode(random.nextBoolean() ? packet.sender() : packet.receiver()));
        }
    }

    private void scheduleFault(SimulatedNode node) {
        if (remainingCount == 0) {
            return;
        }
        remainingCount--;
        long delayNanos =
                random.nextInt(2) * random.drawDuration(cluster.getSettings().walLatencyNanos());
        schedule.runLater(delayNanos, () -> {
            if (random.drawEvent(350)) {
                faults.partitionNetwork(node);
            } else {
                faults.injectFault(node);
            }
        });
    }
}
