package io.relaymem.verification.model;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Query;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;

/** A successful listing of namespaces. The workload's names are ASCII, so their bytewise order is that of strings. */
public record Listing(Attempt attempt, RecallCall call, Query.Namespaces query, Reply.Listed result) {
    /** Returns whether {@code name} lies in the range of names that this page claims to show completely. */
    public boolean coversName(String name) {
        return name.startsWith(call.namespace())
                && (query.cursor() == null || name.compareTo(query.cursor()) > 0)
                && (result.cursor() == null || name.compareTo(result.cursor()) <= 0);
    }

    @Override
    public String toString() {
        return attempt.toString();
    }
}
