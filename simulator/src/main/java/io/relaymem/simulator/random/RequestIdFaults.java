package io.relaymem.simulator.random;

import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.NodeClock;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.script.Script;
import java.util.List;
import java.util.Objects;

/** Clients with ids of any form, wrong clocks and late retries. Their random stream is separate from the cluster's. */
final class RequestIdFaults {
    private static final long STREAM_SALT = 0x7265_7175_6573_7473L;
    private static final int LATE_RETRY_COUNT = 20;
    private static final int DAY_MS = 86_400_000;

    private final Script script;
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private int plainIdCount;

    RequestIdFaults(Script script, long seed) {
        this.script = script;
        this.cluster = script.getCluster();
        this.random = new SeededRandom(seed ^ STREAM_SALT);
    }

    /** Returns {@code correctId}, an id without a time, or a UUIDv7 from a wrong clock. */
    String drawRequestId(String correctId) {
        return switch (random.nextInt(3)) {
            case 0 -> correctId;
            case 1 -> "plain" + ++plainIdCount;
            default -> {
                long offsetMs =
                        random.drawChoice(-DAY_MS, -60_000, -5_000, 5_000, 299_000, DAY_MS) / random.nextInt(1, 9);
                yield RequestIds.generateId(NodeClock.getTrueWallClockMs(cluster.getEvents()) + offsetMs, random);
            }
        };
    }

    /** Repeats writes from the whole history, one after another. */
    void retryEarlierWrites() {
        List<WriteRequest> requests = cluster.getHistory().stream()
                .map(AppliedEntry::write)
                .filter(Objects::nonNull)
                .map(write -> write.attempt().getRequest())
                .toList();
        for (int count = Math.min(LATE_RETRY_COUNT, requests.size()); count > 0; count--) {
            int nodeId = random.drawElement(cluster.getNodes()).getId();
            script.waitForAnswer(cluster.submitWrite(nodeId, random.drawElement(requests), true));
        }
    }
}
