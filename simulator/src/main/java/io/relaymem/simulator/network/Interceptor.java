package io.relaymem.simulator.network;

import java.util.ArrayList;
import java.util.List;

/** Takes the packets that match a filter out of the network as they arrive. Unless they are released, they are lost. */
public final class Interceptor {
    private final Network network;
    private final MessageFilter filter;
    private final List<Packet> packets = new ArrayList<>();

    Interceptor(Network network, MessageFilter filter) {
        this.network = network;
        this.filter = filter;
    }

    /** Returns the packets that are held, oldest first. */
    public List<Packet> getPackets() {
        return List.copyOf(packets);
    }

    public boolean hasPackets() {
        return !packets.isEmpty();
    }

    /** Lets later packets pass. The held ones stay held. */
    public void stopIntercepting() {
        network.removeInterceptor(this);
    }

    /** Stops intercepting and delivers the held packets in order, even over blocked links. */
    public void releasePackets() {
        stopIntercepting();
        packets.forEach(network::deliverPacket);
        packets.clear();
    }

    boolean interceptPacket(Packet packet) {
        return filter.matches(packet) && packets.add(packet);
    }
}
