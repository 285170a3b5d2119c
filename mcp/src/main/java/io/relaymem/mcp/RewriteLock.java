package io.relaymem.mcp;

import com.google.common.util.concurrent.Uninterruptibles;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteResult;
import io.relaymem.client.Change;
import java.time.Duration;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A lease that lets one run at a time rewrite a namespace. It consists of two memories that expire together: one with a
 * fixed id, which excludes other runs, and one with an id of this run, which shows that the run still holds the lease.
 */
final class RewriteLock {
    private static final String LOCK_ID = "lock";
    private static final Duration TTL = Duration.ofSeconds(20);
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(2);

    /** The lease has expired, as after a pause or an outage, so another run may have written since. */
    static final class ExpiredException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ExpiredException(RequestException cause) {
            super(cause);
        }
    }

    private final RequestRetrier requests;
    private final String stateNamespace;
    private final String ownerId = "owner/" + UUID.randomUUID();
    private long renewalNanos = System.nanoTime();

    RewriteLock(RequestRetrier requests, String stateNamespace) {
        this.requests = requests;
        this.stateNamespace = stateNamespace;
    }

    /** Waits until no other run holds the lease. */
    void acquireLock() {
        for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
            try {
                requests.writeWithRetries(
                        stateNamespace,
                        Change.remember(LOCK_ID, "").withTtl(TTL).ifVersion(0),
                        Change.remember(ownerId, "").withTtl(TTL));
                return;
            } catch (RequestException e) {
                if (e.getCode() != ErrorCode.VERSION_MISMATCH) {
                    throw e;
                }
            }
            if (isFirstAttempt) {
                requests.progress().accept("waiting for the lock of another run");
            }
            Uninterruptibles.sleepUninterruptibly(RequestRetrier.RETRY_DELAY);
        }
    }

    /** Renews the lease, unless it was renewed recently. Throws {@link ExpiredException} if it has expired. */
    void renewLockIfDue() {
        if (System.nanoTime() - renewalNanos > RENEWAL_INTERVAL.toNanos()) {
            writeFenced();
        }
    }

    /** Atomically renews the lease and applies {@code changes} to the state namespace, or throws {@link ExpiredException}. */
    WriteResult writeFenced(Change... changes) {
        long startNanos = System.nanoTime();
        Stream<Change> renewals =
                Stream.of(ownerId, LOCK_ID).map(id -> Change.update(id).withTtl(TTL));
        try {
            WriteResult result = requests.writeWithRetries(
                    stateNamespace, Stream.concat(renewals, Stream.of(changes)).toArray(Change[]::new));
            renewalNanos = startNanos;
            return result;
        } catch (RequestException e) {
            throw e.getCode() == ErrorCode.NOT_FOUND ? new ExpiredException(e) : e;
        }
    }

    /** Makes one attempt. If that fails, the lease ends with its TTL. */
    void releaseLock() {
        try {
            requests.client()
                    .write(stateNamespace, Change.update(ownerId), Change.forget(ownerId), Change.forget(LOCK_ID));
        } catch (RequestException e) {
            if (e.getCode() != ErrorCode.NOT_FOUND) {
                requests.progress().accept("the lock stays for " + TTL.toSeconds() + " s after " + e.getCode());
            }
        }
    }
}
