package io.relaymem.engine;

import io.relaymem.engine.archive.StoredPart;
import io.relaymem.engine.snapshot.SnapshotLoader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Loads all parts of a snapshot, in order. The methods throw {@link IllegalArgumentException} if the parts are
 * malformed, and {@link IllegalStateException} once the engine is closed or has begun another restore.
 */
public final class EngineRestore {
    private final Runnable onFinish;
    private @Nullable SnapshotLoader loader;
    private StoredPart.Source partSource = StoredPart.Source.NONE;

    EngineRestore(SnapshotLoader loader, Runnable onFinish) {
        this.loader = loader;
        this.onFinish = onFinish;
    }

    public synchronized void beginPart(long id) {
        getLoader().beginPart(id);
    }

    /** Consumes all remaining bytes of {@code source}, which may end anywhere within the current part. */
    public synchronized void write(ByteBuffer source) {
        getLoader().write(source);
    }

    /** Verifies the state after the last part, without serving it. */
    public synchronized void verifyState() {
        getLoader().verifyState();
    }

    /** Like {@link EngineSnapshot#setPartSource}, before {@link #finish}. */
    public synchronized void setPartSource(StoredPart.Source source) {
        partSource = source;
    }

    /** Verifies the state and makes the engine serve it. */
    public synchronized void finish() {
        getLoader().finish(partSource);
        loader = null;
        onFinish.run();
    }

    /** Waits for a call in progress, frees the state unless it is served already, and makes later calls fail. */
    public synchronized void cancel() {
        if (loader != null) {
            loader.cancel();
        }
        loader = null;
    }

    private SnapshotLoader getLoader() {
        if (loader == null) {
            throw new IllegalStateException("the restore is finished or cancelled");
        }
        return loader;
    }
}
