package io.relaymem.server.request;

import io.relaymem.api.WriteRequest;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteDecision;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.request.WriteSubmission;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A write on its way through the replica. */
final class PendingWrite extends PendingRequest implements WriteSubmission {
    final WriteRequest request;

    @Nullable
    WriteOutcome outcome;

    /** Set if an ordered write has an unknown outcome. */
    @Nullable
    WriteDecision decision;

    private final byte[] command;

    PendingWrite(RequestContext context, WriteRequest request, byte[] command) {
        super(context, request);
        this.request = request;
        this.command = command;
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
        session.scheduler.addCompletion(this);
    }
}
