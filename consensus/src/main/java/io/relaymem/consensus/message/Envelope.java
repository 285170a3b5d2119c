package io.relaymem.consensus.message;

import io.relaymem.consensus.config.DiskGenerations;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.HistoryEnd;
import io.relaymem.consensus.numbering.HistoryOrigin;
import io.relaymem.consensus.view.NodeVersions;

/**
 * A message with the node id and the incarnation of the process that sent it, and what that process knew.
 *
 * @param erasedIndex the history index through which the sender's files hold no removed data; 0 from release 1da26b19
 * @param hints bits that affect only speed and diagnosis; 0 from release 1da26b19
 */
public record Envelope(
        int sender,
        long incarnation,
        Generations generations,
        DiskGenerations diskGenerations,
        HistoryOrigin origin,
        HistoryEnd historyEnd,
        Message message,
        NodeVersions versions,
        long erasedIndex,
        int hints) {
    /** The sender's host finds its CPU or its links slow. */
    public static final int IMPAIRED = 1;

    /** Nothing at the sender waits for a commit that no barrier reply tells it, so a leader may delay those of writes. */
    public static final int ACCEPTS_LATE_COMMITS = 2;

    /** The sender's process is about to stop for a full garbage collection, so its followers use their longest timeout. */
    public static final int PAUSING = 4;

    /** The sender loads a snapshot, or has recently stored a chunk of one. */
    public static final int DOWNLOADING = 16;

    /** A peer is {@link #DOWNLOADING}, and the sender reaches a current majority without any such node. */
    public static final int BYPASSES_DOWNLOADS = 32;

    public boolean hasHint(int hint) {
        return (hints & hint) != 0;
    }

    public Envelope withMessage(Message value) {
        return new Envelope(
                sender,
                incarnation,
                generations,
                diskGenerations,
                origin,
                historyEnd,
                value,
                versions,
                erasedIndex,
                hints);
    }
}
