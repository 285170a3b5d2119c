package io.relaymem.simulator.cluster;

import io.relaymem.storage.snapshot.SnapshotContent;
import java.nio.ByteBuffer;

/** Fails like the restore of a snapshot whose source had a damaged running digest. */
record MismatchedRestore(SnapshotContent.Restore restore) implements SnapshotContent.Restore {
    @Override
    public void beginPart(long id) {
        restore.beginPart(id);
    }

    @Override
    public void write(ByteBuffer source) {
        restore.write(source);
    }

    @Override
    public void verifyState() {
        throw new IllegalArgumentException("the restored state does not match its digest");
    }

    @Override
    public void finish() {
        verifyState();
    }

    @Override
    public void cancel() {
        restore.cancel();
    }
}
