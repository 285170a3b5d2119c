package io.relaymem.verification.workload;

import io.relaymem.admin.support.Polling;
import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.history.RecorderStall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.ViewSample;
import io.relaymem.verification.transport.ChannelPool;
import io.relaymem.verification.transport.HttpChannel;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Samples every node's status and health, tracks the leader, and records stalls of this process. */
final class ClusterMonitor implements Routing {
    private static final long SAMPLE_INTERVAL_MS = 50;
    private static final long STALL_PROBE_INTERVAL_MS = 10;
    private static final long MIN_STALL_MICROS = 30_000;

    private final BackgroundLoops loops = new BackgroundLoops();
    private final int nodeCount;
    private volatile int leaderId = 1;
    private long leaderEpoch;
    private String owner = "none";

    ClusterMonitor(ChannelPool channels, HistoryWriter history) {
        nodeCount = channels.getNodeCount();
        for (int nodeId = 1; nodeId <= channels.getNodeCount(); nodeId++) {
            HttpChannel channel = channels.getHttpChannel(nodeId);
            loops.startLoop(() -> {
                sampleView(channel, false);
                sampleView(channel, true);
            });
        }
        loops.startLoop(() -> detectStall(history));
    }

    /** Returns the node that last reported accepting writes under the highest epoch. */
    @Override
    public int findLeaderId(String namespace) {
        return leaderId;
    }

    @Override
    public int drawNodeId(String namespace) {
        return 1 + ThreadLocalRandom.current().nextInt(nodeCount);
    }

    @Override
    public List<Integer> listNodeIds() {
        return IntStream.rangeClosed(1, nodeCount).boxed().toList();
    }

    @Override
    public boolean isOneCluster() {
        return true;
    }

    @Override
    public void recordReply(Call call, Reply reply) {}

    @Override
    public synchronized String describeLeader() {
        return owner + ", node " + leaderId + ", epoch " + leaderEpoch;
    }

    private void sampleView(HttpChannel channel, boolean health) {
        channel.sampleView(health).ifPresent(this::updateLeader);
        Polling.sleepMillis(SAMPLE_INTERVAL_MS);
    }

    private synchronized void updateLeader(ViewSample sample) {
        if (sample.view().acceptsWrites() && sample.view().epoch() >= leaderEpoch) {
            leaderEpoch = sample.view().epoch();
            leaderId = sample.node();
            owner = sample.view().owner();
        }
    }

    private static void detectStall(HistoryWriter history) {
        long expectedTime = HistoryClock.getMicros() + STALL_PROBE_INTERVAL_MS * 1000;
        Polling.sleepMillis(STALL_PROBE_INTERVAL_MS);
        long now = HistoryClock.getMicros();
        if (now - expectedTime >= MIN_STALL_MICROS) {
            history.append(new RecorderStall(expectedTime, now));
        }
    }

    @Override
    public void close() {
        loops.close();
    }
}
