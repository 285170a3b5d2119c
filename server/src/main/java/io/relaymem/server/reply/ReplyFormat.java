package io.relaymem.server.reply;

import io.relaymem.api.ErrorCode;
import io.relaymem.config.NodeAddress;
import io.relaymem.engine.MemoryView;
import io.relaymem.engine.RecallSink;

/** Encodes the reply to one request in its protocol. Implementations are immutable. */
public interface ReplyFormat {
    /** The delay that a retryable error recommends. */
    int RETRY_AFTER_MS = 50;

    /** Returns whether the request takes effect, and is answered, in the order of its connection. */
    boolean isOrdered();

    /** Returns whether a follower forwards a write to the leader, instead of redirecting the client. */
    boolean isForwardable();

    void encodeWriteResult(ReplyBuffer buffer, long epoch, long index, int count);

    void encodeRedirect(ReplyBuffer buffer, byte[] namespace, NodeAddress leader);

    void encodeError(ReplyBuffer buffer, ErrorCode code, String message);

    RecallEncoder createRecallEncoder(ReplyBuffer buffer, boolean withVector);

    /** Encodes a recall's result while the engine produces it. */
    interface RecallEncoder extends RecallSink {
        /** Returns a lower bound of the size of {@code memory}, or 0 if no reply in this format can be too large. */
        default int computeMinimumBytes(MemoryView memory) {
            return 0;
        }

        /** Called after the last memory. */
        void finishReply();
    }
}
