package io.relaymem.server;

import io.relaymem.server.request.ReplicaGateway;
import io.relaymem.server.resp.RespWriteWarmup;

/**
 * Prepares a follower of a busy cluster to lead. Its write path is otherwise still interpreted after an election, when
 * all held writes arrive at once. A quiet cluster does not need that speed, and saves the compilation.
 */
final class LeaderWarmup {
    static final long CHECK_INTERVAL_MS = 1_000;

    private static final long BUSY_WRITES_PER_CHECK = 3_000;
    private static final int BUSY_CHECK_COUNT = 12;

    private final ReplicaGateway replica;
    private final int dimension;
    private long previousIndex;
    private long busyCheckCount;

    LeaderWarmup(ReplicaGateway replica, int dimension) {
        this.replica = replica;
        this.dimension = dimension;
    }

    void checkLoad() {
        long index = replica.isLoaded() ? replica.getEngine().getAppliedIndex() : 0;
        if (index - previousIndex >= BUSY_WRITES_PER_CHECK && ++busyCheckCount == BUSY_CHECK_COUNT) {
            Thread.ofPlatform().name("warm-up").daemon().start(() -> RespWriteWarmup.run(dimension));
        }
        previousIndex = index;
    }
}
