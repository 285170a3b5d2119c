package io.relaymem.simulator;

import static io.relaymem.simulator.event.EventQueue.SECOND;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Owner;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.script.Script;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writes and a handoff make progress while a majority is fully connected, whichever other links stay broken. */
class PartialPartitionTest {
    private static final int NODE_COUNT = ClusterSettings.DEFAULT.nodeCount();
    private static final int WRITE_COUNT = 5;

    /** The time for a leader to step down, a lease to expire, and several elections. */
    private static final long TIMEOUT_NANOS = 8 * SECOND;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("simulator.seeds", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void clusterAcceptsWritesBeforeAndAfterAHandoff(long seed) {
        try (Script script = new Script(ClusterSettings.DEFAULT, seed)) {
            SeededRandom random = script.getCluster().getRandom();
            script.enterShadowPhase(1 + random.nextInt(NODE_COUNT), 1 + random.nextInt(NODE_COUNT));
            script.allowElections();
            breakLinks(script);
            requireWrites(script, Owner.LEGACY);

            breakLinks(script);
            requireWrites(script, Owner.RAFT);

            breakLinks(script);
            requireWrites(script, Owner.RAFT);
        }
    }

    /** Breaks half of the directed links outside a random majority. */
    private static void breakLinks(Script script) {
        SeededRandom random = script.getCluster().getRandom();
        int firstId = random.nextInt(NODE_COUNT);
        List<Integer> majority = List.of(1 + firstId, 1 + (firstId + 1) % NODE_COUNT, 1 + (firstId + 2) % NODE_COUNT);
        script.getNetwork().unblockLinks();
        for (int senderId = 1; senderId <= NODE_COUNT; senderId++) {
            for (int receiverId = 1; receiverId <= NODE_COUNT; receiverId++) {
                if (!majority.containsAll(List.of(senderId, receiverId)) && random.nextBoolean()) {
                    script.getNetwork().blockLink(senderId, receiverId);
                }
            }
        }
    }

    /** Requires consecutive acknowledgements from a leader of {@code owner}, and requests the handoff if that needs it. */
    private static void requireWrites(Script script, Owner owner) {
        long deadlineNanos = script.getCluster().getEvents().getNowNanos() + TIMEOUT_NANOS;
        for (int count = 0; count < WRITE_COUNT; ) {
            script.requireStep(
                    "a leader of " + owner + " acknowledges " + WRITE_COUNT + " writes",
                    script.getCluster().getEvents().getNowNanos() < deadlineNanos);
            boolean isAcknowledged = false;
            for (SimulatedNode node : script.getCluster().getNodes()) {
                if (owner == Owner.RAFT && node.getView().owner() == Owner.LEGACY) {
                    script.getCluster().submitMigration(node.getId(), MigrationStep.HANDOFF);
                } else if (node.getView().acceptsWrites()) {
                    WriteAttempt write = script.waitForAnswer(script.submitWrite(node.getId()));
                    isAcknowledged |= write.isAcknowledged();
                }
            }
            count = isAcknowledged ? count + 1 : 0;
            script.replicateLogs();
        }
    }
}
