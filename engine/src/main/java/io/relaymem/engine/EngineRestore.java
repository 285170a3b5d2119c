package io.relaymem.engine;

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

    /** Verifies the state and makes the engine serve it. */
    public synchronized void finish() {
        getLoader().finish();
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
