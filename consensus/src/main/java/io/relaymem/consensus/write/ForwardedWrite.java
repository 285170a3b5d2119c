package io.relaymem.consensus.write;

import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.consensus.state.ReplicaContext;

/** A write that a peer forwarded to this node. Its outcome goes back to that process. */
record ForwardedWrite(
        ReplicaContext context, int senderId, Message.Forward forward, long deadlineNanos, int commandChecksum)
        implements WriteSubmission {
    @Override
    public long getNamespaceHash() {
        return forward.namespaceHash();
    }

    @Override
    public byte[] getCommand() {
        return forward.command();
    }

    @Override
    public int getCommandChecksum() {
        return commandChecksum;
    }

    @Override
    public boolean isForwardable() {
        return false;
    }

    @Override
    public long getDeadlineNanos() {
        return deadlineNanos;
    }

    @Override
    public void complete(WriteOutcome outcome) {
        context.send(senderId, new Message.ForwardReply(forward.forwardId(), outcome));
    }
}
