package io.relaymem.simulator.random;

import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.event.SeededRandom;
import java.util.Arrays;

/** Steps the wall clocks of several or all nodes. Its own random stream leaves the runs of other seeds unchanged. */
final class ClockFaults {
    private static final long STREAM_SALT = 0x636c6f636b73L;
    private static final int ENABLED_RATE = 250;
    private static final int DAY_MS = 86_400_000;

    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private boolean stopped;

    ClockFaults(SimulatedCluster cluster, long seed) {
        this.cluster = cluster;
        this.random = new SeededRandom(seed ^ STREAM_SALT);
    }

    /** Starts the steps in a part of the runs, of which some also create the cluster with wrong clocks. */
    void startSteps() {
        if (random.drawEvent(ENABLED_RATE)) {
            if (random.nextInt(3) == 0) {
                stepClocks();
            }
            scheduleStep(cluster.getSettings().timeouts().electionNanos() * random.drawChoice(1, 4, 10));
        }
    }

    void stopSteps() {
        stopped = true;
    }

    private void scheduleStep(long meanIntervalNanos) {
        cluster.getEvents().scheduleEvent(random.drawDuration(meanIntervalNanos), () -> {
            if (!stopped) {
                stepClocks();
                scheduleStep(meanIntervalNanos);
            }
        });
    }

    private void stepClocks() {
        int nodeCount = cluster.getNodes().size();
        int groupSize = random.drawChoice(1, 2, cluster.getSettings().getMajority(), nodeCount, nodeCount);
        int[] nodeIds = random.drawNodeIds(nodeCount, 1 + random.nextInt(nodeCount), groupSize);
        int offsetMs = random.drawChoice(-DAY_MS, -5_000, -150, 0, 0, 0, 150, 5_000, DAY_MS, DAY_MS);
        cluster.reportAction("wall clocks of " + Arrays.toString(nodeIds) + " offsetMs=" + offsetMs);
        for (int nodeId : nodeIds) {
            cluster.getNode(nodeId).getClock().setWallClockOffsetMs(offsetMs);
        }
    }
}
