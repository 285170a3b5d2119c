package io.relaymem.consensus.state;

import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.config.ReplicaConfig;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.ReplicaPorts;
import io.relaymem.consensus.view.Membership;
import java.util.function.Function;
import java.util.function.Supplier;

/** The identity of this process and its access to the outside, shared by all parts of a replica. */
public record ReplicaContext(
        ReplicaConfig config,
        long incarnation,
        Function<Message, Envelope> envelopeFactory,
        Supplier<Membership> membershipSource,
        ReplicaPorts ports) {
    public int getNodeId() {
        return config.nodeId();
    }

    /** Returns the latest membership in the log, committed or not. */
    public Membership getMembership() {
        return membershipSource.get();
    }

    public Timeouts getTimeouts() {
        return config.timeouts();
    }

    public LogLimits getLimits() {
        return config.limits();
    }

    public long getNowNanos() {
        return ports.clock().getMonotonicNanos();
    }

    public void send(int nodeId, Message message) {
        ports.transport().send(nodeId, envelopeFactory.apply(message));
    }

    /** Sends {@code message} to every other member. */
    public void broadcast(Message message) {
        for (int nodeId : getMembership().listMembers()) {
            if (nodeId != getNodeId()) {
                send(nodeId, message);
            }
        }
    }

    public void reportEvent(ReplicaListener.Event event, String detail) {
        ports.listener().onEvent(event, detail);
    }
}
