package io.relaymem.simulator.cluster;

import io.relaymem.engine.EngineRestore;
import io.relaymem.engine.format.Buffers;
import io.relaymem.storage.snapshot.SnapshotContent;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Loads a snapshot into a second engine as well. That writes no later snapshot, so it reads copies of the parts. */
final class MirroredRestore implements SnapshotContent.Restore {
    private final SnapshotContent.Restore primary;
    private final EngineRestore mirror;
    private final Map<Long, ByteArrayOutputStream> parts = new HashMap<>();
    private ByteArrayOutputStream currentPart = new ByteArrayOutputStream();

    MirroredRestore(SnapshotContent.Restore primary, EngineRestore mirror) {
        this.primary = primary;
        this.mirror = mirror;
    }

    @Override
    public void beginPart(long id) {
        currentPart = new ByteArrayOutputStream();
        parts.put(id, currentPart);
        primary.beginPart(id);
        mirror.beginPart(id);
    }

    @Override
    public void write(ByteBuffer source) {
        byte[] copy = Buffers.readArray(source.duplicate(), source.remaining());
        currentPart.writeBytes(copy);
        primary.write(source);
        mirror.write(ByteBuffer.wrap(copy));
    }

    @Override
    public void verifyState() {
        primary.verifyState();
        mirror.verifyState();
    }

    @Override
    public void setPartFiles(SnapshotContent.PartFiles files) {
        primary.setPartFiles(files);
        mirror.setPartSource(id -> {
            byte[] bytes = Objects.requireNonNull(parts.get(id)).toByteArray();
            return (target, offset) -> target.put(bytes, (int) offset, target.remaining());
        });
    }

    @Override
    public void finish() {
        primary.finish();
        mirror.finish();
    }

    @Override
    public void cancel() {
        primary.cancel();
        mirror.cancel();
    }
}
