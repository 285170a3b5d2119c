package io.relaymem.peers.driver;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import io.relaymem.bench.spi.Completion;
import java.nio.ByteBuffer;

/** A request that a peer has not answered yet. It is retried until {@code deadlineNanos}. */
public record Call(Request request, Completion completion, long deadlineNanos) {
    /** Returns the key of the memory that a write or a recall by id addresses. */
    public byte[] createKey() {
        byte[] id = request instanceof RecallRequest.Get get
                ? get.id()
                : switch (getOperation()) {
                    case Operation.Remember remember -> remember.id();
                    case Operation.Forget forget -> forget.id();
                    default -> throw new IllegalArgumentException("unsupported operation " + getOperation());
                };
        return createKey(':', id);
    }

    /** Returns the namespace, followed by {@code separator} and {@code suffix}. */
    public byte[] createKey(char separator, byte[] suffix) {
        byte[] key = new byte[request.namespace().length + 1 + suffix.length];
        ByteBuffer.wrap(key).put(request.namespace()).put((byte) separator).put(suffix);
        return key;
    }

    /** Returns the only operation of a write. */
    public Operation getOperation() {
        return ((WriteRequest) request).operations().getFirst();
    }

    /** Returns the value that a write stores, including its vector. It is empty for a deletion. */
    public byte[] createValue() {
        return getOperation() instanceof Operation.Remember remember
                ? MemoryCodec.encodeMemory(remember, true)
                : new byte[0];
    }
}
