package io.relaymem.engine.snapshot;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.MemoryBody;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryChange;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.WritePrefetch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Delays the frames of deltas by a few records, and prefetches for those together. A base builds each namespace while that is
 * cached, but a delta changes a few records of each, as writes do.
 */
final class PrefetchingMemoryLoader implements MemoryLoader {
    private record Frame(FrameType type, ByteBuffer payload) {}

    private final EngineState state;
    private final MemoryLoader loader;
    private final WritePrefetch prefetch = new WritePrefetch();
    private final List<Frame> frames = new ArrayList<>();
    private int partCount;
    private int recordCount;
    private byte[] namespaceName = {};

    /** The store of {@link #namespaceName}. It is null before the first namespace of a delta. */
    private @Nullable MemoryStore memories;

    /** See {@link SerialMemoryLoader#SerialMemoryLoader}. */
    PrefetchingMemoryLoader(EngineState state, IntPredicate isOwnPartition) {
        this.state = state;
        this.loader = new SerialMemoryLoader(state, isOwnPartition);
    }

    @Override
    public void loadFrame(FrameType type, ByteBuffer payload) {
        partCount += type == FrameType.MEMORIES ? 1 : 0;
        if (partCount <= 1 || (type != FrameType.NAMESPACE && type != FrameType.RECORD)) {
            releaseFrames();
            loader.loadFrame(type, payload);
            return;
        }
        frames.add(new Frame(type, payload.slice()));
        if (type == FrameType.NAMESPACE) {
            namespaceName = Buffers.readArray(payload, payload.remaining());
            memories = state.findStore(namespaceName);
            return;
        }
        UnsafeBuffer body = MemoryRecord.findImageBody(payload, state.getDimension());
        if (memories != null && body != null) {
            prefetch.addChange(
                    new MemoryChange(memories, namespaceName, MemoryBody.decodeId(body), body, MemoryRecord.NO_EXPIRY));
        }
        if (++recordCount == WritePrefetch.MAX_CHANGE_COUNT) {
            releaseFrames();
        }
    }

    @Override
    public void releaseFrames() {
        if (frames.isEmpty()) {
            return;
        }
        prefetch.runStages();
        for (Frame frame : frames) {
            loader.loadFrame(frame.type(), frame.payload());
        }
        frames.clear();
        recordCount = 0;
    }

    @Override
    public void finishLoading() {
        releaseFrames();
        loader.finishLoading();
    }
}
