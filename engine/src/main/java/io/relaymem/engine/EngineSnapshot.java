package io.relaymem.engine;

import io.relaymem.engine.archive.StoredPart;
import io.relaymem.engine.snapshot.SnapshotStream;
import java.nio.ByteBuffer;
import java.util.List;

/** The state at one index, which a background thread reads while writes continue. It must be committed or aborted. */
public final class EngineSnapshot {
    private final SnapshotStream stream;
    private final List<SnapshotPart> parts;
    private StoredPart.Source partSource = StoredPart.Source.NONE;

    EngineSnapshot(SnapshotStream stream) {
        this.stream = stream;
        this.parts = stream.getPartIds().stream()
                .map(id -> new SnapshotPart(id, stream.isRetained(id)))
                .toList();
    }

    public long getIndex() {
        return stream.getIndex();
    }

    /** Returns all parts, in the order in which a restore needs them. */
    public List<SnapshotPart> getParts() {
        return parts;
    }

    /**
     * Fills {@code target} with the next bytes of the new parts, and returns their number. At the end of each new part
     * it returns -1 once.
     *
     * @throws IllegalStateException if the snapshot was aborted, or the engine was closed or began a restore
     */
    public int read(ByteBuffer target) {
        return stream.read(target);
    }

    /** Precedes {@link #commit} from cluster version 2 on, where the engine reads its fingerprints from the parts. */
    public void setPartSource(StoredPart.Source source) {
        partSource = source;
    }

    /**
     * Declares that all parts are durable and form the latest snapshot, so that the next one may retain them. The parts of the
     * previous snapshot must be readable until this returns.
     */
    public void commit() {
        stream.commit(partSource);
    }

    /** Abandons the snapshot, unless it is committed. */
    public void abort() {
        stream.abort();
    }
}
