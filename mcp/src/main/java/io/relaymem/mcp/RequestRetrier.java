package io.relaymem.mcp;

import com.google.common.util.concurrent.Uninterruptibles;
import io.relaymem.api.RequestException;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteResult;
import io.relaymem.client.Change;
import io.relaymem.client.RelaymemClient;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Repeats the requests of a reindex during an outage, and reports each retry to {@code progress}. */
record RequestRetrier(RelaymemClient client, Consumer<String> progress) {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(5);

    WriteResult writeWithRetries(String namespace, Change... changes) {
        String requestId = RequestIds.generateId();
        return runWithRetries(() -> client.write(namespace, requestId, changes));
    }

    <T> T runWithRetries(Supplier<T> request) {
        long deadlineNanos = System.nanoTime() + OUTAGE_TIMEOUT.toNanos();
        while (true) {
            try {
                return request.get();
            } catch (RequestException e) {
                if (!e.getCode().isRetryable() || System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                progress.accept("retrying after " + e.getCode());
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
    }
}
