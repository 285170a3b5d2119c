package io.relaymem.simulator.cluster;

import io.relaymem.engine.EngineRestore;
import io.relaymem.storage.snapshot.SnapshotContent;
import java.nio.ByteBuffer;

/** Loads a snapshot into a second engine as well. */
record MirroredRestore(SnapshotContent.Restore primary, EngineRestore mirror) implements SnapshotContent.Restore {
    @Override
    public void beginPart(long id) {
        primary.beginPart(id);
        mirror.beginPart(id);
    }

    @Override
    public void write(ByteBuffer source) {
        ByteBuffer copy = source.duplicate();
        primary.write(source);
        mirror.write(copy);
    }

    @Override
    public void verifyState() {
        primary.verifyState();
        mirror.verifyState();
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
