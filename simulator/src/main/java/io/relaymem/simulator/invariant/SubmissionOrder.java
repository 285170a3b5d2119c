package io.relaymem.simulator.invariant;

import io.relaymem.api.Operation;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.network.Packet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes that are not forwardable commit at most once, in the order of their submission to one node. Other namespaces may
 * overtake one that has had a large batch of updates, and a write whose node has asked for the time while it, or an earlier one of its namespace, was pending.
 */
final class SubmissionOrder extends Invariant {
    private static final int LARGE_UPDATE_COUNT = 100;

    /** The writes of one node to {@code namespace}, or to all namespaces that are not overtaken if that is null. */
    private record Sequence(SimulatedNode node, @Nullable String namespace) {}

    /** A forwarded write, which is no attempt of {@code receiver}, can wait for the time there until it is answered. */
    private record ForwardKey(SimulatedNode sender, SimulatedNode receiver, long forwardId) {}

    private final Map<ForwardKey, Long> namespaceHashesByUnansweredForward = new HashMap<>();
    private final Map<Sequence, Integer> lastCommittedIds = new HashMap<>();
    private final Set<String> overtakenNamespaces = new HashSet<>();
    private final Set<Integer> timeWaitingIds = new HashSet<>();
    private final SimulatedCluster cluster;

    SubmissionOrder(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void onDelivered(Packet packet) {
        SimulatedNode sender = cluster.getNode(packet.sender());
        SimulatedNode receiver = cluster.getNode(packet.receiver());
        if (packet.message() instanceof Message.TimeRequest) {
            sender.getPendingAttempts().forEach(attempt -> timeWaitingIds.add(attempt.getId()));
        } else if (packet.message() instanceof Message.Forward forward) {
            namespaceHashesByUnansweredForward.put(
                    new ForwardKey(sender, receiver, forward.forwardId()), forward.namespaceHash());
        } else if (packet.message() instanceof Message.ForwardReply reply) {
            namespaceHashesByUnansweredForward.remove(new ForwardKey(receiver, sender, reply.forwardId()));
        }
    }

    @Override
    public void onSubmitted(Attempt<?> attempt) {
        if (attempt instanceof WriteAttempt write && mayFollowWaitingWrite(write)) {
            timeWaitingIds.add(write.getId());
        }
    }

    /** A refused write may have waited for a time that its node never asked for, and the later ones of its namespace behind it. */
    @Override
    public void onAnswered(Attempt<?> attempt) {
        if (attempt instanceof WriteAttempt write && write.getOutcome() instanceof WriteOutcome.Refused) {
            listPendingWrites(write).forEach(later -> timeWaitingIds.add(later.getId()));
        }
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        if (entry.write() == null || entry.write().attempt().isForwardable() || cluster.isFromBackup(entry)) {
            return;
        }
        WriteAttempt attempt = entry.write().attempt();
        String namespace = Memory.toText(attempt.getRequest().namespace());
        long updateCount = attempt.getRequest().operations().stream()
                .filter(Operation.Update.class::isInstance)
                .count();
        if (updateCount >= LARGE_UPDATE_COUNT) {
            overtakenNamespaces.add(namespace);
        }
        checkOrder(new Sequence(attempt.getNode(), namespace), attempt, entry.index());
        if (!overtakenNamespaces.contains(namespace) && !timeWaitingIds.contains(attempt.getId())) {
            checkOrder(new Sequence(attempt.getNode(), null), attempt, entry.index());
        }
    }

    private void checkOrder(Sequence sequence, WriteAttempt attempt, long index) {
        Integer previousId = lastCommittedIds.put(sequence, attempt.getId());
        if (previousId != null && attempt.getId() <= previousId) {
            throw createViolation(attempt + " committed at index " + index + ", after attempt " + previousId);
        }
    }

    private boolean mayFollowWaitingWrite(WriteAttempt write) {
        long namespaceHash = write.getNamespaceHash();
        return listPendingWrites(write).stream().anyMatch(earlier -> timeWaitingIds.contains(earlier.getId()))
                || namespaceHashesByUnansweredForward.entrySet().stream()
                        .anyMatch(forward -> forward.getValue() == namespaceHash
                                && forward.getKey().receiver().equals(write.getNode()));
    }

    /** Returns the pending writes with the node and the namespace of {@code write}. */
    private static List<Attempt<?>> listPendingWrites(WriteAttempt write) {
        long namespaceHash = write.getNamespaceHash();
        return write.getNode().getPendingAttempts().stream()
                .filter(attempt -> attempt instanceof WriteAttempt other && other.getNamespaceHash() == namespaceHash)
                .toList();
    }
}
