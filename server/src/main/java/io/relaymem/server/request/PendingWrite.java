package io.relaymem.server.request;

import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteDecision;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.request.WriteSubmission;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A write on its way through the replica. */
final class PendingWrite extends PendingRequest implements WriteSubmission {
    /** The array header, padding and list element of a parsed tag, whose wire form can have 4 bytes. */
    private static final int TAG_OVERHEAD_BYTES = 28;

    final WriteRequest request;

    @Nullable
    WriteOutcome outcome;

    /** Set if an ordered write has an unknown outcome. */
    @Nullable
    WriteDecision decision;

    private final byte[] command;
    private final int commandChecksum;

    PendingWrite(RequestContext context, WriteRequest request, byte[] command) {
        super(context, 2 * Math.max(context.wireBytes(), command.length) + TAG_OVERHEAD_BYTES * countTags(request));
        this.request = request;
        this.command = command;
        this.commandChecksum = WriteSubmission.computeChecksum(command);
    }

    @Override
    public WriteRequest getRequest() {
        return request;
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
        return format.isForwardable();
    }

    @Override
    public void refuse(Refusal reason) {
        complete(new WriteOutcome.Refused(reason));
    }

    @Override
    public void onUnknownOutcome(Supplier<WriteDecision> tracker) {
        if (ordered) {
            decision = tracker.get();
        }
    }

    @Override
    public void complete(WriteOutcome result) {
        outcome = result;
        completions.add(this);
    }

    private static int countTags(WriteRequest request) {
        int tagCount = 0;
        for (Operation operation : request.operations()) {
            if (operation instanceof Operation.Remember remember) {
                tagCount += remember.tags().size();
            } else if (operation instanceof Operation.Update update && update.tags() != null) {
                tagCount += update.tags().size();
            }
        }
        return tagCount;
    }
}
