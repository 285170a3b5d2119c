package io.relaymem.engine.snapshot;

/** Produces the frames of one snapshot part, on the thread that writes the snapshot. */
interface PartEncoder {
    /** Adds a bounded number of frames, and returns whether more may follow. */
    boolean encodeNext(FrameQueue output);
}
