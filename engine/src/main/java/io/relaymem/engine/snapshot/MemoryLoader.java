package io.relaymem.engine.snapshot;

import java.nio.ByteBuffer;

/** Builds the memories of a state from the frames of a snapshot's base and deltas. */
interface MemoryLoader {
    /** Takes the next frame, whose payload is valid only during the call, and whose bytes until {@link #releaseFrames}. */
    void loadFrame(FrameType type, ByteBuffer payload);

    /** Returns once the loader no longer refers to the bytes of any frame. */
    default void releaseFrames() {}

    /** Returns once the state holds the effects of all frames. */
    void finishLoading();

    /** Returns once no other thread uses the frames or the state. */
    default void cancelLoading() {}
}
