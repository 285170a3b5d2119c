package io.relaymem.simulator.network;

import io.relaymem.consensus.message.Message;
import java.util.function.Predicate;

/** Selects packets, for example {@code MessageFilter.ofType(Message.Copy.class).from(1).to(2, 3)}. */
@FunctionalInterface
public interface MessageFilter {
    MessageFilter ALL = _ -> true;

    boolean matches(Packet packet);

    static MessageFilter ofType(Class<?> messageType) {
        return packet -> messageType.isInstance(packet.message());
    }

    static <M extends Message> MessageFilter ofType(Class<M> messageType, Predicate<M> condition) {
        return packet -> messageType.isInstance(packet.message()) && condition.test(messageType.cast(packet.message()));
    }

    default MessageFilter from(int... nodeIds) {
        int mask = NodeMasks.toMask(nodeIds);
        return packet -> NodeMasks.containsNode(mask, packet.sender()) && matches(packet);
    }

    default MessageFilter to(int... nodeIds) {
        int mask = NodeMasks.toMask(nodeIds);
        return packet -> NodeMasks.containsNode(mask, packet.receiver()) && matches(packet);
    }
}
