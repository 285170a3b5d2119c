package io.relaymem.engine.snapshot;

import io.relaymem.engine.archive.StoredPart;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Encodes the new parts of one snapshot as a background thread pulls them. The monitor keeps the writer thread from
 * releasing the captured state while a read is in progress.
 */
public final class SnapshotStream {
    enum Status {
        OPEN,
        COMMITTED,
        ABORTED
    }

    private final Manifest manifest;
    private final Deque<PartEncoder> encoders;
    private final FingerprintParts fingerprints;
    private final Runnable onFinish;
    private final FrameQueue frames = new FrameQueue();
    private boolean hasMoreFrames = true;
    private volatile Status status = Status.OPEN;

    SnapshotStream(Manifest manifest, List<PartEncoder> encoders, FingerprintParts fingerprints, Runnable onFinish) {
        this.fingerprints = fingerprints;
        this.onFinish = onFinish;
        this.manifest = manifest;
        this.encoders = new ArrayDeque<>(encoders);
    }

    public long getIndex() {
        return manifest.index();
    }

    public List<Long> getPartIds() {
        return manifest.getPartIds();
    }

    /** The summary has the lowest id of the new parts. */
    public boolean isRetained(long partId) {
        return partId < manifest.summaryPartId();
    }

    /** Fills {@code target} from the current new part, or returns -1 and advances to the next one. */
    public synchronized int read(ByteBuffer target) {
        if (status != Status.OPEN || encoders.isEmpty()) {
            throw new IllegalStateException(
                    "cannot read a snapshot that is " + status + " with " + encoders.size() + " unread parts");
        }
        int start = target.position();
        while (target.hasRemaining() && (hasMoreFrames || !frames.isEmpty())) {
            if (frames.isEmpty()) {
                hasMoreFrames = encoders.getFirst().encodeNext(frames);
            }
            frames.drainBytes(target);
        }
        if (target.position() > start || !target.hasRemaining()) {
            return target.position() - start;
        }
        encoders.removeFirst();
        hasMoreFrames = true;
        return -1;
    }

    public synchronized void commit(StoredPart.Source source) {
        if (!encoders.isEmpty()) {
            throw new IllegalStateException("cannot commit a snapshot with " + encoders.size() + " unread parts");
        }
        if (status == Status.OPEN) {
            fingerprints.installRuns(source);
        }
        finishWith(Status.COMMITTED);
    }

    public synchronized void abort() {
        finishWith(Status.ABORTED);
    }

    Status getStatus() {
        return status;
    }

    Manifest getManifest() {
        return manifest;
    }

    private void finishWith(Status finalStatus) {
        if (status == Status.OPEN) {
            status = finalStatus;
            onFinish.run();
        }
    }
}
