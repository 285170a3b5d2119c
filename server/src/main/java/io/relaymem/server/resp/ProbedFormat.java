package io.relaymem.server.resp;

import io.relaymem.api.ErrorCode;
import io.relaymem.config.NodeAddress;
import io.relaymem.server.probe.ProbedRecall;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyFormat;

/** Encodes each answer to {@code MEM.PROBED} as {@code [report, result]}. */
record ProbedFormat(RespFormat format, ProbedRecall recall) implements ReplyFormat {
    @Override
    public boolean isOrdered() {
        return format.isOrdered();
    }

    @Override
    public boolean isForwardable() {
        return format.isForwardable();
    }

    @Override
    public void encodeWriteResult(ReplyBuffer buffer, long epoch, long index, int count) {
        format.encodeWriteResult(buffer, epoch, index, count);
    }

    @Override
    public void encodeRedirect(ReplyBuffer buffer, byte[] namespace, NodeAddress leader) {
        format.encodeRedirect(buffer, namespace, leader);
    }

    @Override
    public void encodeError(ReplyBuffer buffer, ErrorCode code, String message) {
        format.encodeError(buffer, code, message);
    }

    @Override
    public RecallEncoder createRecallEncoder(ReplyBuffer buffer, boolean withVector) {
        RespWriter writer = format.beginReply(buffer);
        writer.writeArrayHeader(2);
        ProbeCommands.beginReport(writer, recall.getHeader(), 1);
        ProbeCommands.writeIndex(buffer, recall.getReportedIndex());
        buffer.writeLineEnd();
        return new RespRecallEncoder(writer, withVector);
    }
}
