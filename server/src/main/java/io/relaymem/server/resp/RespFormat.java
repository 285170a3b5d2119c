package io.relaymem.server.resp;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.HashSlots;
import io.relaymem.config.NodeAddress;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyFormat;

/**
 * The RESP encoding of one command's reply.
 *
 * @param sequenceNumber the command's number after {@code CLIENT UNORDERED ON}, or {@link #ORDERED}
 * @param isForwardable whether {@code CLIENT FORWARD ON} was in force
 */
record RespFormat(boolean resp3, long sequenceNumber, boolean isForwardable) implements ReplyFormat {
    static final long ORDERED = -1;

    RespFormat(boolean resp3, long sequenceNumber) {
        this(resp3, sequenceNumber, /* isForwardable= */ false);
    }

    /** Writes what precedes the reply's value, and returns the writer for that value. */
    RespWriter beginReply(ReplyBuffer buffer) {
        RespWriter writer = new RespWriter(buffer, resp3);
        if (!isOrdered()) {
            writer.writeArrayHeader(2);
            writer.writeInteger(sequenceNumber);
        }
        return writer;
    }

    @Override
    public boolean isOrdered() {
        return sequenceNumber == ORDERED;
    }

    @Override
    public void encodeWriteResult(ReplyBuffer buffer, long epoch, long index, int count) {
        RespWriter writer = beginReply(buffer);
        writer.writeArrayHeader(3);
        writer.writeInteger(epoch);
        writer.writeInteger(index);
        writer.writeInteger(count);
    }

    @Override
    public void encodeRedirect(ReplyBuffer buffer, byte[] namespace, NodeAddress leader) {
        beginReply(buffer)
                .writeError(
                        "MOVED " + HashSlots.computeSlot(namespace) + " " + leader.host() + ":" + leader.respPort());
    }

    @Override
    public void encodeError(ReplyBuffer buffer, ErrorCode code, String message) {
        String hint = code == ErrorCode.OVERLOADED ? "; retry_after_ms=" + RETRY_AFTER_MS : "";
        beginReply(buffer).writeError((code.isRetryable() ? "CLUSTERDOWN " : "ERR ") + code + " " + message + hint);
    }

    @Override
    public RecallEncoder createRecallEncoder(ReplyBuffer buffer, boolean withVector) {
        return new RespRecallEncoder(beginReply(buffer), withVector);
    }
}
