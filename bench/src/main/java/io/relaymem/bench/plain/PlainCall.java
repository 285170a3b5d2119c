package io.relaymem.bench.plain;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import io.relaymem.bench.spi.Completion;
import io.relaymem.client.core.AttemptError;
import java.util.concurrent.TimeUnit;

/** One request of a plain client, with its timeouts, redirects and retries. */
final class PlainCall {
    private static final long BACKOFF_MS = 20;
    private static final int MAX_TRY_COUNT = 4;
    private static final int MAX_REDIRECTS_PER_TRY = 5;

    final Request request;
    final Completion completion;
    private final PlainClient client;
    private int tryCount;
    private int redirectCount;

    /** An attempt of this write ended without proof that it will not commit. */
    private boolean mayCommit;

    PlainCall(PlainClient client, Request request, Completion completion) {
        this.client = client;
        this.request = request;
        this.completion = completion;
    }

    void startTry() {
        tryCount++;
        redirectCount = 0;
        if (client.isClosed()) {
            failTry(new AttemptError(ErrorCode.NO_QUORUM, "the client is closed", 0));
        } else {
            sendTo(client.chooseConnection(/* preferZone= */ tryCount == 1));
        }
    }

    void followRedirect(String target) {
        PlainConnection connection = client.findConnection(target);
        if (connection == null || ++redirectCount > MAX_REDIRECTS_PER_TRY) {
            failTry(new AttemptError(ErrorCode.NO_LEADER, "cannot follow the redirect to " + target, 0));
        } else {
            sendTo(connection);
        }
    }

    /** Ends a try that was sent, but got no reply. */
    void failUnanswered(String message) {
        failTry(new AttemptError(
                request instanceof WriteRequest ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.NO_QUORUM, message, 0));
    }

    void failTry(AttemptError refusal) {
        mayCommit |= refusal.code() == ErrorCode.OUTCOME_UNKNOWN;
        if (refusal.code().isRetryable() && tryCount < MAX_TRY_COUNT && !client.isClosed()) {
            var _ = client.getDriver().loop.schedule(this::startTry, BACKOFF_MS, TimeUnit.MILLISECONDS);
        } else {
            completion.onFailed(mayCommit ? ErrorCode.OUTCOME_UNKNOWN : refusal.code(), refusal.message());
        }
    }

    private void sendTo(PlainConnection connection) {
        connection.sendAttempt(client.getDriver().timeouts.startAttempt(this));
    }
}
