package io.relaymem.peers.driver;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A connection to one node, with at most one batch in flight. It reconnects by itself and is used on one event loop. */
public interface BatchConnection {
    /** Completes when a majority of the nodes has synced all writes. */
    CompletableFuture<?> sendWrites(List<Call> calls);

    /** Yields the encoded memories for each call. Either all of {@code calls} are recalls by id, or none is. */
    CompletableFuture<List<List<byte[]>>> sendRecalls(List<Call> calls);

    void close();
}
