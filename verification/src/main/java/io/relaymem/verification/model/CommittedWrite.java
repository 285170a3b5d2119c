package io.relaymem.verification.model;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Reply;
import org.jspecify.annotations.Nullable;

/**
 * An acknowledged write, which took effect between {@code start} and {@code end}. {@code applyingAttempt} is the
 * attempt that applied it, or null if several may have.
 */
public record CommittedWrite(
        LogicalWrite write,
        Reply.Acknowledged result,
        long start,
        long end,
        @Nullable Attempt applyingAttempt) {
    public long getIndex() {
        return result.index();
    }

    @Override
    public String toString() {
        return write.call() + " " + result + " between " + start + " and " + end;
    }
}
