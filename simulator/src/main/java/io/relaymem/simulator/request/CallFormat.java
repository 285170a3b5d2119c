package io.relaymem.simulator.request;

import com.google.common.primitives.Ints;
import io.relaymem.api.ErrorCode;
import io.relaymem.config.NodeAddress;
import io.relaymem.engine.MemoryView;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyFormat;
import io.relaymem.simulator.model.Memory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a reply as the number under which its connection keeps it, so that it passes through the real reply queue. */
record CallFormat(SimulatedConnection connection, Call call) implements ReplyFormat {
    @Override
    public boolean isOrdered() {
        return connection.protocol != Protocol.RESP_UNORDERED;
    }

    @Override
    public boolean isForwardable() {
        return connection.protocol == Protocol.HTTP;
    }

    @Override
    public void encodeWriteResult(ReplyBuffer buffer, long epoch, long index, int count) {
        encodeReply(buffer, new Call.Served(index, List.of()));
    }

    @Override
    public void encodeRedirect(ReplyBuffer buffer, byte[] namespace, NodeAddress leader) {
        encodeReply(buffer, new Call.Redirected(leader.id()));
    }

    @Override
    public void encodeError(ReplyBuffer buffer, ErrorCode code, String message) {
        encodeReply(buffer, new Call.Failed(code));
    }

    @Override
    public RecallEncoder createRecallEncoder(ReplyBuffer buffer, boolean withVector) {
        connection.loop.spendTime(call.executionNanos);
        buffer.write(new byte[call.paddingBytes]);
        return new RecallEncoder() {
            private final List<Memory> memories = new ArrayList<>();
            private long stateIndex;

            @Override
            public void onHeader(long index, byte @Nullable [] cursor, int memoryCount) {
                stateIndex = index;
            }

            @Override
            public void onMemory(MemoryView memory) {
                memories.add(Memory.copyOf(memory));
            }

            @Override
            public void onNamespaces(long index, byte @Nullable [] cursor, List<byte[]> names) {
                stateIndex = index;
            }

            @Override
            public void finishReply() {
                encodeReply(buffer, new Call.Served(stateIndex, memories));
            }
        };
    }

    private void encodeReply(ReplyBuffer buffer, Call.Reply reply) {
        buffer.write(Ints.toByteArray(connection.registerReply(call, reply)));
    }
}
