package io.relaymem.server.security;

import io.relaymem.server.heap.EarlyCollections;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;

/**
 * The TLS handshakes of one loop that have not started. The newest starts first: in a burst that exceeds the clients' timeout, the
 * oldest would be abandoned before its client is served. See journal/reconnection-storms.md.
 */
final class HandshakeQueue {
    private static final int MIN_BACKLOG_COUNT = 16;
    private static final int HANDSHAKES_PER_COLLECTION = 64;

    private final Executor deferredTasks;
    private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
    private boolean isTaskDeferred;

    /** The handshakes that have started since none was waiting. */
    private int burstCount;

    HandshakeQueue(Executor deferredTasks) {
        this.deferredTasks = deferredTasks;
    }

    void addHandshake(Runnable handshake) {
        waiting.addLast(handshake);
        deferNextStart();
    }

    boolean hasBacklog() {
        return waiting.size() >= MIN_BACKLOG_COUNT;
    }

    void removeHandshake(Runnable handshake) {
        waiting.remove(handshake);
    }

    /** With only one task at a time, the later steps of started handshakes do not wait behind the whole burst. */
    private void deferNextStart() {
        if (!isTaskDeferred && !waiting.isEmpty()) {
            isTaskDeferred = true;
            deferredTasks.execute(this::startNewest);
        }
    }

    private void startNewest() {
        isTaskDeferred = false;
        if (!waiting.isEmpty()) {
            waiting.removeLast().run();
        }
        burstCount = waiting.isEmpty() ? 0 : burstCount + 1;
        if (burstCount > 0 && burstCount % HANDSHAKES_PER_COLLECTION == 0) {
            // A fifth of a connection's objects are created after it was accepted.
            EarlyCollections.SYSTEM.requestCollection();
        }
        deferNextStart();
    }
}
