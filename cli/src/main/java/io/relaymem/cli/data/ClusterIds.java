package io.relaymem.cli.data;

import com.google.common.util.concurrent.Uninterruptibles;
import io.relaymem.api.RequestException;
import io.relaymem.client.ClientOptions;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;

/**
 * The ids of the clusters that a command uses, each under its first slot. It waits for such a cluster as long as a request would,
 * and asks no other, so that a failed cluster affects only its own namespaces.
 */
final class ClusterIds {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final ToIntFunction<String> findFirstSlot;
    private final IntFunction<String> fetchId;
    private final Map<Integer, String> fetchedIds = new HashMap<>();
    private final Map<Integer, String> usedIds = new TreeMap<>();

    /** {@code findFirstSlot} takes a namespace, and {@code fetchId} a slot. */
    ClusterIds(ToIntFunction<String> findFirstSlot, IntFunction<String> fetchId) {
        this.findFirstSlot = findFirstSlot;
        this.fetchId = fetchId;
    }

    /** Must be called before the first request to {@code namespace}. */
    void useNamespace(String namespace) {
        usedIds.computeIfAbsent(findFirstSlot.applyAsInt(namespace), this::getId);
    }

    Map<Integer, String> getUsedIds() {
        return Collections.unmodifiableMap(usedIds);
    }

    /** Returns the id that the owner of {@code slot} had when it was first asked. */
    String getId(int slot) {
        return fetchedIds.computeIfAbsent(slot, this::fetchCurrentId);
    }

    String fetchCurrentId(int slot) {
        long deadlineNanos =
                System.nanoTime() + ClientOptions.DEFAULTS.timeout().toNanos();
        while (true) {
            try {
                return fetchId.apply(slot);
            } catch (RequestException e) {
                if (!e.getCode().isRetryable() || System.nanoTime() - deadlineNanos >= 0) {
                    throw e;
                }
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        }
    }
}
