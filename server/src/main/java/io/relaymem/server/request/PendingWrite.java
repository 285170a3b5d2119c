package io.relaymem.server.request;

import io.relaymem.api.WriteRequest;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.engine.WriteCodec;
import io.relaymem.server.reply.ReplyFormat;
import org.jspecify.annotations.Nullable;

/** A write on its way through the replica. */
final class PendingWrite extends PendingRequest implements WriteSubmission {
    final WriteRequest request;

    @Nullable
    WriteOutcome outcome;

    private final byte[] command;

    PendingWrite(
            ClientConnection connection, RequestKind kind, WriteRequest request, ReplyFormat format, int wireBytes) {
        super(connection, kind, request, format, wireBytes);
        this.request = request;
        command = WriteCodec.encode(request);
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
    public void complete(WriteOutcome result) {
        outcome = result;
        connection.processor.addCompletion(this);
    }
}
