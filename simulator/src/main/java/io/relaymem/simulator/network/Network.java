package io.relaymem.simulator.network;

import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.message.MessageCodec;
import io.relaymem.server.peer.PeerListener;
import io.relaymem.server.peer.TrafficClass;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Carries messages between the nodes through the production codec. Links are checked when a packet arrives. */
public final class Network {
    private static final int MAX_LATE_PACKET_COUNT = 100;

    private record Link(int senderId, int receiverId) {}

    private record Connection(int senderId, int receiverId, TrafficClass trafficClass) {}

    private final EventQueue events;
    private final SeededRandom random;
    private final Consumer<Packet> receiver;
    private final Consumer<Packet> partialReceiver;
    private final Map<Link, Long> bytesPerSecondByLink = new HashMap<>();
    private final Map<Connection, Long> lastArrivalNanosByConnection = new HashMap<>();
    private final List<Interceptor> interceptors = new ArrayList<>();
    private final List<Packet> latePackets = new ArrayList<>();

    /** For each sender, the mask of the nodes that it cannot reach. */
    private final int[] blockedReceivers;

    private final long[][] lastArrivalNanos;

    /** By machine, the rate at which packets from and to it are lost, per 1,000. */
    private final int[] lossRates;

    /** By receiver, the bytes per second of each bulk connection, or 0 without a limit. */
    private final long[] bulkRates;

    private NetworkFaults faults = NetworkFaults.NONE;
    private long drainedNanos;

    /** {@code partialReceiver} is called periodically for a packet that is crossing a link with a limited rate. */
    public Network(
            int machineCount,
            EventQueue events,
            SeededRandom random,
            Consumer<Packet> receiver,
            Consumer<Packet> partialReceiver) {
        this.events = events;
        this.random = random;
        this.receiver = receiver;
        this.partialReceiver = partialReceiver;
        this.blockedReceivers = new int[machineCount + 1];
        this.lossRates = new int[machineCount + 1];
        this.bulkRates = new long[machineCount + 1];
        this.lastArrivalNanos = new long[machineCount + 1][machineCount + 1];
    }

    public void setFaults(NetworkFaults newFaults) {
        faults = newFaults;
    }

    /** Holds the packets that match {@code filter}, also those on a blocked link. */
    public Interceptor interceptMessages(MessageFilter filter) {
        interceptors.add(new Interceptor(this, filter));
        return interceptors.getLast();
    }

    public void removeInterceptors() {
        interceptors.clear();
    }

    /** Limits each connection in one direction of one link, which then has no random faults. */
    public void limitLinkRate(int senderId, int receiverId, long bytesPerSecond) {
        bytesPerSecondByLink.put(new Link(senderId, receiverId), bytesPerSecond);
    }

    /** Limits the snapshot chunks and fetched entries to {@code receiverId}; 0 ends the limit. */
    public void limitBulkRate(int receiverId, long bytesPerSecond) {
        bulkRates[receiverId] = bytesPerSecond;
    }

    /** Loses {@code lossRate} of 1,000 packets from and to {@code machineId}. As in TCP, each is sent again after 10 or 200 ms, and later ones wait for it. */
    public void setLossRate(int machineId, int lossRate) {
        lossRates[machineId] = lossRate;
    }

    /** Blocks one direction of one link. */
    public void blockLink(int senderId, int receiverId) {
        blockedReceivers[senderId] |= 1 << receiverId;
    }

    /** Also blocks all links between {@code nodeIds} and the other nodes. */
    public void isolateNodes(int... nodeIds) {
        int mask = NodeMasks.toMask(nodeIds);
        for (int senderId = 1; senderId < blockedReceivers.length; senderId++) {
            blockedReceivers[senderId] |= NodeMasks.containsNode(mask, senderId) ? ~mask : mask;
        }
    }

    public void unblockLinks() {
        Arrays.fill(blockedReceivers, 0);
    }

    public boolean isBlocked(int senderId, int receiverId) {
        return NodeMasks.containsNode(blockedReceivers[senderId], receiverId);
    }

    /** Returns the time after which all packets that are now in transit have arrived. */
    public long getDrainDelayNanos() {
        return Math.max(0, drainedNanos - events.getNowNanos());
    }

    public void sendMessage(int senderId, int receiverId, Envelope envelope) {
        ByteBuffer bytes =
                ByteBuffer.allocate(MessageCodec.getMaxEncodedSize(envelope)).order(ByteOrder.LITTLE_ENDIAN);
        MessageCodec.encode(envelope, bytes);
        Packet packet =
                new Packet(senderId, receiverId, MessageCodec.decode(bytes.flip()), Arrays.hashCode(bytes.array()));

        boolean isBulk = TrafficClass.classifyMessage(packet.message()) == TrafficClass.BULK;
        long bytesPerSecond =
                bytesPerSecondByLink.getOrDefault(new Link(senderId, receiverId), isBulk ? bulkRates[receiverId] : 0);
        if (bytesPerSecond > 0) {
            scheduleSlowArrival(packet, bytes.limit() * EventQueue.SECOND / bytesPerSecond);
            return;
        }
        if (random.drawEvent(faults.lateRates().getOrDefault(packet.message().getClass(), 0))) {
            keepLatePacket(packet);
        } else if (!random.drawEvent(faults.lossRate())) {
            scheduleArrival(packet);
        }
        if (random.drawEvent(faults.duplicateRate())) {
            if (random.nextBoolean()) {
                keepLatePacket(packet);
            } else {
                scheduleArrival(packet);
            }
        }
    }

    /** Delivers up to {@code maxCount} random late packets, which can be many epochs and restarts old. */
    public void deliverLatePackets(int maxCount) {
        for (int count = Math.min(maxCount, latePackets.size()); count > 0; count--) {
            deliverPacket(latePackets.remove(random.nextInt(latePackets.size())));
        }
    }

    /** Delivers {@code packet} as the next event, regardless of links and interceptors. */
    public void deliverPacket(Packet packet) {
        events.scheduleEvent(0, () -> receiver.accept(packet));
    }

    void removeInterceptor(Interceptor interceptor) {
        interceptors.remove(interceptor);
    }

    private void scheduleArrival(Packet packet) {
        long delayNanos;
        if (random.drawEvent(faults.reorderRate())) {
            delayNanos = random.drawDuration(faults.reorderNanos());
        } else {
            long[] arrivals = lastArrivalNanos[packet.sender()];
            delayNanos = Math.max(
                    faults.latencyNanos() / 2 + random.drawDuration(faults.latencyNanos() / 2),
                    arrivals[packet.receiver()] - events.getNowNanos());
            int lossRate = Math.max(lossRates[packet.sender()], lossRates[packet.receiver()]);
            if (lossRate > 0 && random.drawEvent(lossRate)) {
                delayNanos = Math.max(delayNanos, random.drawChoice(10, 10, 200) * EventQueue.MILLISECOND);
            }
            arrivals[packet.receiver()] = events.getNowNanos() + delayNanos;
        }
        drainedNanos = Math.max(drainedNanos, events.getNowNanos() + delayNanos);
        events.scheduleEvent(delayNanos, () -> onArrival(packet));
    }

    private void scheduleSlowArrival(Packet packet, long durationNanos) {
        Connection connection =
                new Connection(packet.sender(), packet.receiver(), TrafficClass.classifyMessage(packet.message()));
        long queuedNanos =
                Math.max(0, lastArrivalNanosByConnection.getOrDefault(connection, 0L) - events.getNowNanos());
        long intervalNanos = PeerListener.PARTIAL_MESSAGE_INTERVAL_NANOS;
        for (long nanos = intervalNanos; nanos < durationNanos; nanos += intervalNanos) {
            events.scheduleEvent(queuedNanos + nanos, () -> {
                if (!isBlocked(packet.sender(), packet.receiver())) {
                    partialReceiver.accept(packet);
                }
            });
        }
        long arrivalNanos = events.getNowNanos() + queuedNanos + durationNanos;
        lastArrivalNanosByConnection.put(connection, arrivalNanos);
        drainedNanos = Math.max(drainedNanos, arrivalNanos);
        events.scheduleEvent(queuedNanos + durationNanos, () -> onArrival(packet));
    }

    private void onArrival(Packet packet) {
        for (Interceptor interceptor : interceptors) {
            if (interceptor.interceptPacket(packet)) {
                return;
            }
        }
        if (!isBlocked(packet.sender(), packet.receiver())) {
            receiver.accept(packet);
        } else if (random.drawEvent(isPeriodic(packet) ? faults.blockedLateRate() / 20 : faults.blockedLateRate())) {
            keepLatePacket(packet);
        }
    }

    /** Periodic messages would displace all others from the late packets. */
    private static boolean isPeriodic(Packet packet) {
        return switch (packet.message()) {
            case Message.Append append -> append.entries().entryCount() == 0;
            case Message.PeerReport _, Message.PreVote _, Message.Barrier _ -> true;
            default -> false;
        };
    }

    private void keepLatePacket(Packet packet) {
        if (latePackets.size() < MAX_LATE_PACKET_COUNT) {
            latePackets.add(packet);
        } else {
            latePackets.set(random.nextInt(MAX_LATE_PACKET_COUNT), packet);
        }
    }
}
