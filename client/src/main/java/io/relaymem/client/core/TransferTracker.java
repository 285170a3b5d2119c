package io.relaymem.client.core;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Tells a connection that is moving a large request or reply over a slow link from one whose node is silent. */
final class TransferTracker {
    static final int MIN_UPLOAD_BYTES = 64 << 10;

    /** The node answers smaller commands at short intervals while the rest of their upload arrives. */
    static final int MIN_LARGE_COMMAND_BYTES = 8 << 10;

    /** After each progress, a transfer counts as active for the time that its size takes at 4 Mbit/s, up to a limit. */
    private static final long NANOS_PER_BYTE = 2_000;

    /** The socket's buffer hides the progress of an upload for this long. */
    private static final long MAX_UPLOAD_GAP_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long MAX_DOWNLOAD_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The commands before {@code endSequence}, which may take {@code gapNanos} after each progress. */
    private record Upload(long endSequence, long gapNanos, boolean hasLargeCommand) {}

    /** The unanswered uploads. Only the oldest counts, because the socket of a paused node accepts many later ones. */
    private final ArrayDeque<Upload> uploads = new ArrayDeque<>();

    private long uploadDeadlineNanos;
    private long downloadDeadlineNanos;

    TransferTracker(long nowNanos) {
        downloadDeadlineNanos = nowNanos;
    }

    /** The socket has accepted a part of {@code totalBytes}, which hold the commands before {@code endSequence}. */
    void recordUpload(long endSequence, long totalBytes, boolean hasLargeCommand, long nowNanos) {
        if (uploads.isEmpty() || uploads.getLast().endSequence() != endSequence) {
            uploads.addLast(new Upload(
                    endSequence, Math.min(totalBytes * NANOS_PER_BYTE, MAX_UPLOAD_GAP_NANOS), hasLargeCommand));
        }
        if (uploads.size() == 1) {
            uploadDeadlineNanos = nowNanos + uploads.getFirst().gapNanos();
        }
    }

    void recordDownload(int partialBytes, long nowNanos) {
        downloadDeadlineNanos = nowNanos + Math.min(partialBytes * NANOS_PER_BYTE, MAX_DOWNLOAD_GAP_NANOS);
    }

    /** Returns whether an active transfer explains that no reply arrives. */
    boolean isDelayingReplies(long oldestSequence, long nowNanos) {
        return isActive(oldestSequence, nowNanos)
                && (nowNanos - downloadDeadlineNanos < 0 || uploads.getFirst().hasLargeCommand());
    }

    boolean isActive(long oldestSequence, long nowNanos) {
        while (!uploads.isEmpty() && uploads.getFirst().endSequence() <= oldestSequence) {
            uploads.removeFirst();
            if (!uploads.isEmpty()) {
                uploadDeadlineNanos = nowNanos + uploads.getFirst().gapNanos();
            }
        }
        return nowNanos - downloadDeadlineNanos < 0 || (!uploads.isEmpty() && nowNanos - uploadDeadlineNanos < 0);
    }
}
