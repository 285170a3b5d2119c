package io.relaymem.consensus.write;

import io.relaymem.consensus.log.Checksums;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.state.ReplicaContext;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Forwards writes to the leader and tracks them until their outcome is known. */
final class WriteForwarder {
    /** Half of a peer connection's queue, which drops what it cannot hold, so that the outcome would stay unknown. */
    private static final long MAX_PENDING_BYTES = 8 << 20;

    private static final class Forwarded {
        final RoutedWrite write;
        final long epoch;
        final long leaderIncarnation;
        boolean refusedUnappended;

        Forwarded(RoutedWrite write, long epoch, long leaderIncarnation) {
            this.write = write;
            this.epoch = epoch;
            this.leaderIncarnation = leaderIncarnation;
        }
    }

    private final ReplicaContext context;
    private final Map<Long, Forwarded> forwardedById = new LinkedHashMap<>();
    private final AbandonedWrites<Long> abandoned;
    private long lastForwardId;
    private long pendingBytes;

    WriteForwarder(ReplicaContext context) {
        this.context = context;
        this.abandoned = new AbandonedWrites<>(context.ports().stateMachine());
        // A random start keeps a reply to an earlier process of this node from matching a new forward.
        this.lastForwardId = context.ports().random().nextLong();
    }

    int getPendingCount() {
        return forwardedById.size();
    }

    void forward(RoutedWrite write, int leaderId, long historyEpoch, long leaderIncarnation) {
        // An abandoned forward without a result may have been lost, so its retry is forwarded.
        if (abandoned.findOutcome(write.submission.getCommand()) instanceof WriteOutcome.Applied firstResult) {
            write.answer(firstResult);
            return;
        }
        if (pendingBytes >= MAX_PENDING_BYTES) {
            write.refuse(Refusal.OVERLOADED);
            return;
        }
        Checksums.requireIntact(write.submission.getCommand(), write.submission.getCommandChecksum());
        pendingBytes += write.submission.getCommand().length;
        forwardedById.put(++lastForwardId, new Forwarded(write, historyEpoch, leaderIncarnation));
        context.send(
                leaderId,
                new Message.Forward(
                        lastForwardId,
                        historyEpoch,
                        write.submission.getNamespaceHash(),
                        write.submission.getCommand()));
    }

    void onReply(long incarnation, Message.ForwardReply reply) {
        Forwarded forwarded = forwardedById.get(reply.forwardId());
        if (forwarded == null && reply.outcome() instanceof WriteOutcome.Applied lateResult) {
            abandoned.recordResult(reply.forwardId(), lateResult);
        }
        // A restarted leader cannot know whether its earlier process appended the write.
        if (forwarded == null || forwarded.leaderIncarnation != incarnation) {
            return;
        }
        switch (reply.outcome()) {
            case WriteOutcome.Applied outcome -> {
                forwardedById.remove(reply.forwardId());
                releaseBytes(forwarded);
                forwarded.write.answer(outcome);
            }
            case WriteOutcome.Refused(Refusal refusal)
            when refusal != Refusal.NO_LEADER -> {
                forwardedById.remove(reply.forwardId());
                releaseBytes(forwarded);
                forwarded.write.refuse(refusal);
            }
            default -> forwarded.refusedUnappended = true;
        }
    }

    /**
     * Returns the writes forwarded to an epoch below {@code appliedEpoch}. They can no longer commit there; if one
     * already has, its request id makes the next leader return the first result.
     */
    List<RoutedWrite> removeSuperseded(long appliedEpoch) {
        abandoned.clear();
        List<RoutedWrite> superseded = new ArrayList<>();
        for (Iterator<Forwarded> iterator = forwardedById.values().iterator(); iterator.hasNext(); ) {
            Forwarded forwarded = iterator.next();
            if (forwarded.epoch < appliedEpoch) {
                iterator.remove();
                releaseBytes(forwarded);
                forwarded.write.possiblyCommitted |= !forwarded.refusedUnappended;
                superseded.add(forwarded.write);
            }
        }
        return superseded;
    }

    void expireWrites(long nowNanos) {
        forwardedById.entrySet().removeIf(entry -> expireIfDue(entry.getKey(), entry.getValue(), nowNanos));
    }

    private boolean expireIfDue(long forwardId, Forwarded forwarded, long nowNanos) {
        boolean expired = forwarded.refusedUnappended
                ? forwarded.write.refuseIfHeldTooLong(nowNanos, Refusal.NO_LEADER)
                : forwarded.write.abandonIfPastDeadline(nowNanos);
        if (expired) {
            releaseBytes(forwarded);
            byte[] command = forwarded.write.submission.getCommand();
            if (!forwarded.refusedUnappended
                    && command.length > context.getLimits().batchBytes()) {
                abandoned.addWrite(forwardId, command);
            }
        }
        return expired;
    }

    private void releaseBytes(Forwarded forwarded) {
        pendingBytes -= forwarded.write.submission.getCommand().length;
    }
}
