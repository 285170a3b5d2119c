package io.relaymem.server.request;

import io.relaymem.api.RequestException;

/** Decides when a recall that does not visit the replica is executed. All methods run on the recall's loop. */
public interface RecallCondition {
    /** What to do with the recall now. */
    enum Action {
        WAIT,
        /** Sends a reply but keeps the request open. The next poll follows that execution. */
        ANSWER_PROVISIONALLY,
        ANSWER
    }

    /** A {@link RequestException} from this method is the request's last reply. */
    Action poll(long nowNanos);

    /** After {@link Action#WAIT}, returns the time by which to poll again. From then on, the condition must not wait. */
    long getDeadlineNanos();

    /** After {@link Action#WAIT}, returns the applied index at which to poll again. */
    long getAwaitedIndex();
}
