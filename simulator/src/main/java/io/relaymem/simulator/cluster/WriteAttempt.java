package io.relaymem.simulator.cluster;

import io.relaymem.api.WriteRequest;
import io.relaymem.consensus.Replica;
import io.relaymem.consensus.log.Checksums;
import io.relaymem.consensus.request.WriteDecision;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.engine.WriteCodec;
import io.relaymem.server.request.BarrierKeys;
import io.relaymem.simulator.model.Memory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One attempt of a write. Its command ends with the attempt's id, which {@link ObservedStateMachine} removes, so that
 * the history shows exactly which of several equal retries committed.
 */
public final class WriteAttempt extends Attempt<WriteOutcome> implements WriteSubmission {
    static final int TRAILER_BYTES = Integer.BYTES;

    private final WriteRequest request;
    private final boolean forwardable;
    private final byte[] command;
    private final int commandChecksum;
    private final List<AppliedEntry> committedEntries = new ArrayList<>(1);
    private Consumer<Supplier<WriteDecision>> unknownOutcomeListener = _ -> {};

    WriteAttempt(int id, SimulatedNode node, WriteRequest request, boolean forwardable) {
        super(id, node);
        this.request = request;
        this.forwardable = forwardable;
        byte[] encoded = WriteCodec.encode(request);
        this.command = new byte[encoded.length + TRAILER_BYTES];
        ByteBuffer.wrap(command).order(ByteOrder.LITTLE_ENDIAN).put(encoded).putInt(id);
        this.commandChecksum = Checksums.computeChecksum(command);
    }

    public WriteRequest getRequest() {
        return request;
    }

    /** Returns this attempt's entries in the history. A forwarded write can have several. */
    public List<AppliedEntry> getCommittedEntries() {
        return committedEntries;
    }

    public boolean isCommitted() {
        return !committedEntries.isEmpty();
    }

    /** Returns whether the client received the engine's result. */
    public boolean isAcknowledged() {
        return getOutcome() instanceof WriteOutcome.Applied;
    }

    @Override
    public long getNamespaceHash() {
        return BarrierKeys.computeNamespaceHash(request);
    }

    @Override
    public byte[] getCommand() {
        return command;
    }

    @Override
    public int getCommandChecksum() {
        return commandChecksum;
    }

    @Override
    public boolean isForwardable() {
        return forwardable;
    }

    public void setUnknownOutcomeListener(Consumer<Supplier<WriteDecision>> listener) {
        unknownOutcomeListener = listener;
    }

    @Override
    public void onUnknownOutcome(Supplier<WriteDecision> tracker) {
        unknownOutcomeListener.accept(tracker);
    }

    @Override
    public void complete(WriteOutcome outcome) {
        recordOutcome(outcome);
    }

    @Override
    String describeRequest() {
        return (forwardable ? "forwardable write " : "write ") + Memory.toText(request.requestId()) + " to "
                + Memory.toText(request.namespace());
    }

    @Override
    void passToReplica(Replica replica) {
        replica.submitWrite(this);
    }
}
