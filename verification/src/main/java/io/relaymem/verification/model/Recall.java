package io.relaymem.verification.model;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;

/** A successful recall. */
public record Recall(Attempt attempt, RecallCall call, Reply.Recalled result) {
    @Override
    public String toString() {
        return attempt.toString();
    }
}
