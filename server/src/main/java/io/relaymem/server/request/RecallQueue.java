package io.relaymem.server.request;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The recalls that one loop may execute. They leave in arrival order, which has the lowest tail latency and needs no
 * reordering of replies, unless a connection or a namespace exceeds its share of a round: one pass over the entries that
 * were queued when the round began. Its further recalls then form a backlog, which occupies one entry of each later round.
 */
final class RecallQueue {
    /** A share is this time plus a quarter of the round so far, which the busiest of many users stays below. */
    private static final long NAMESPACE_BASE_NANOS = 250_000;

    /** Larger, so that a busy namespace is postponed before the other users of its connection are. */
    static final long CONNECTION_BASE_NANOS = 2 * NAMESPACE_BASE_NANOS;

    private static final int NAMESPACE_BUCKET_COUNT = 1_024;

    /** A recall, or the backlog of a share. */
    sealed interface Entry permits PendingRecall, Share {}

    /** The time that a connection, or the namespaces of one hash bucket, used in the current round. */
    static final class Share implements Entry {
        private final long baseNanos;
        private long round;
        private long usedNanos;

        /** Not empty while the share is an entry of the queue, and otherwise null. */
        private @Nullable ArrayDeque<PendingRecall> backlog;

        Share(long baseNanos) {
            this.baseNanos = baseNanos;
        }
    }

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private final Share[] namespaceShares = new Share[NAMESPACE_BUCKET_COUNT];
    private long round;
    private long roundNanos;
    private int roundEntryCount;
    private int backlogCount;

    /** False after a recall from a namespace's backlog, which must not starve the other users of its connection. */
    private boolean chargesConnection;

    /** When the recall that last entered or left the front of a backlog was queued. */
    private long backlogQueuedNanos;

    RecallQueue() {
        Arrays.setAll(namespaceShares, _ -> new Share(NAMESPACE_BASE_NANOS));
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    void addLast(PendingRecall recall) {
        entries.addLast(recall);
    }

    void addFirst(PendingRecall recall) {
        entries.addFirst(recall);
        roundEntryCount++;
    }

    boolean arrivedBeforeFirst(PendingRecall recall) {
        return entries.peek() instanceof PendingRecall first && recall.receivedNanos - first.receivedNanos < 0;
    }

    /** Returns the next recall. The queue must not be empty. */
    PendingRecall removeNext() {
        while (true) {
            if (roundEntryCount == 0) {
                round++;
                roundNanos = 0;
                roundEntryCount = entries.size();
            }
            PendingRecall recall = entries.element() instanceof Share share ? pollBacklog(share) : pollRecall();
            if (recall != null) {
                return recall;
            }
        }
    }

    /** Records the time spent on the last result of {@link #removeNext}. */
    void chargeTime(PendingRecall recall, long elapsedNanos) {
        roundNanos += elapsedNanos;
        chargeShare(getNamespaceShare(recall), elapsedNanos);
        if (chargesConnection) {
            chargeShare(recall.session.share, elapsedNanos);
        }
    }

    /** Returns the delay of a backlog, which the recalls that overtake it do not show, or 0. */
    long getBacklogDelayNanos(long nowNanos) {
        return backlogCount == 0 ? 0 : nowNanos - backlogQueuedNanos;
    }

    /** Calls {@code filter} once for each recall. It must not change the queue. */
    void removeIf(Predicate<PendingRecall> filter) {
        entries.removeIf(entry -> switch (entry) {
            case PendingRecall recall -> filter.test(recall);
            case Share share -> getBacklog(share).removeIf(filter) && tryEndBacklog(share);
        });
        roundEntryCount = Math.min(roundEntryCount, entries.size());
    }

    private @Nullable PendingRecall pollRecall() {
        PendingRecall recall = (PendingRecall) removeEntry();
        chargesConnection = true;
        return tryPostpone(recall, getNamespaceShare(recall)) || tryPostpone(recall, recall.session.share)
                ? null
                : recall;
    }

    private @Nullable PendingRecall pollBacklog(Share share) {
        if (isExhausted(share)) {
            entries.addLast(removeEntry());
            return null;
        }
        PendingRecall recall = getBacklog(share).remove();
        backlogQueuedNanos = recall.queuedNanos;
        if (tryEndBacklog(share)) {
            removeEntry();
        }
        chargesConnection = share.equals(recall.session.share);
        return chargesConnection && tryPostpone(recall, getNamespaceShare(recall)) ? null : recall;
    }

    /** Moves {@code recall} to the backlog of {@code share} and returns true, unless the share lets it run now. */
    private boolean tryPostpone(PendingRecall recall, Share share) {
        if (share.backlog == null) {
            if (!isExhausted(share)) {
                return false;
            }
            share.backlog = new ArrayDeque<>();
            entries.addLast(share);
            if (backlogCount++ == 0) {
                backlogQueuedNanos = recall.queuedNanos;
            }
        }
        share.backlog.add(recall);
        return true;
    }

    private boolean tryEndBacklog(Share share) {
        boolean isEmpty = getBacklog(share).isEmpty();
        if (isEmpty) {
            share.backlog = null;
            backlogCount--;
        }
        return isEmpty;
    }

    private boolean isExhausted(Share share) {
        return share.round == round && share.usedNanos > share.baseNanos + roundNanos / 4;
    }

    private void chargeShare(Share share, long elapsedNanos) {
        share.usedNanos = (share.round == round ? share.usedNanos : 0) + elapsedNanos;
        share.round = round;
    }

    private Entry removeEntry() {
        roundEntryCount--;
        return entries.remove();
    }

    private Share getNamespaceShare(PendingRecall recall) {
        return namespaceShares[Long.hashCode(recall.namespaceHash) & (NAMESPACE_BUCKET_COUNT - 1)];
    }

    private static ArrayDeque<PendingRecall> getBacklog(Share share) {
        return Objects.requireNonNull(share.backlog);
    }
}
