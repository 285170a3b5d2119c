package io.relaymem.verification.history;

/**
 * One request sent to one node, and what came back. {@code start} is read before the first byte is sent and {@code
 * end} after the last is received. {@code sequence} is the request's position on the RESP {@code connection}.
 * A recall through the Java client is one attempt with all its retries, and {@code connection} is that client's number.
 */
public record Attempt(
        int node, Protocol protocol, long connection, long sequence, long start, long end, Call call, Reply reply)
        implements HistoryRecord {
    /** The {@code node} of a recall through the Java client. */
    public static final int ANY_NODE = 0;

    /** Returns whether this is a successful linearizable recall. */
    public boolean isLinearizableResult() {
        return (reply instanceof Reply.Recalled || reply instanceof Reply.Listed)
                && call instanceof RecallCall recall
                && recall.isLinearizable();
    }
}
