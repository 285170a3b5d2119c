package io.relaymem.engine.snapshot;

import io.relaymem.engine.format.Buffers;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Finds the namespaces in the parts of a snapshot, without building its state. */
public final class NamespaceFrames {
    private final FrameQueue frames = new FrameQueue();
    private final Consumer<byte[]> nameConsumer;

    public NamespaceFrames(Consumer<byte[]> nameConsumer) {
        this.nameConsumer = nameConsumer;
    }

    /** Consumes the next bytes of the parts. Throws {@link IllegalArgumentException} if they are malformed. */
    public void parseBytes(ByteBuffer source) {
        frames.addBytes(source, source.remaining());
        frames.drainFrames((type, payload) -> {
            if (type == FrameType.NAMESPACE) {
                nameConsumer.accept(Buffers.readArray(payload, payload.remaining()));
            }
        });
    }
}
