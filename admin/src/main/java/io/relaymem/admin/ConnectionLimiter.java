package io.relaymem.admin;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Limits the requests that open a connection at once. Hundreds of concurrent TLS handshakes all finish late, so healthy nodes
 * would time out. See journal/fleet-connection-burst.md.
 */
final class ConnectionLimiter {
    private static final int MAX_CONNECTING_COUNT = 16;

    /** A silent node releases its permit after this time, so that a lost zone does not delay the other nodes by whole timeouts. */
    private static final long MAX_PERMIT_MS = 500;

    /** Below the 30 s after which the HTTP client closes an idle connection. */
    private static final Duration CONNECTION_LIFETIME = Duration.ofSeconds(20);

    private final Semaphore permits = new Semaphore(MAX_CONNECTING_COUNT, true);
    private final Cache<String, Boolean> recentAddresses =
            CacheBuilder.newBuilder().expireAfterWrite(CONNECTION_LIFETIME).build();

    /** Returns whether {@code address} has had a request recently, so that another probably needs no handshake. */
    boolean isRecent(String address) {
        return recentAddresses.getIfPresent(address) != null;
    }

    /** Returns whether more nodes were contacted recently than may connect at once. */
    boolean hasManyAddresses() {
        return recentAddresses.size() > MAX_CONNECTING_COUNT;
    }

    /** Calls {@code send}, after waiting for a permit unless {@code address} is recent. */
    <T> CompletableFuture<T> startRequest(String address, Supplier<CompletableFuture<T>> send) {
        CompletableFuture<Void> release = new CompletableFuture<>();
        if (!isRecent(address)) {
            try {
                permits.acquire();
            } catch (InterruptedException e) {
                throw ClusterException.fromInterrupt(e);
            }
            var _ = release.completeOnTimeout(null, MAX_PERMIT_MS, TimeUnit.MILLISECONDS)
                    .thenRun(permits::release);
        }
        recentAddresses.put(address, true);
        CompletableFuture<T> response = send.get();
        var _ = response.whenComplete((_, _) -> release.complete(null));
        return response;
    }
}
