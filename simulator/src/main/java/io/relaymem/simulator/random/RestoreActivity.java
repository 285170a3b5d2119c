package io.relaymem.simulator.random;

import io.relaymem.consensus.numbering.IndexJump;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.SimulatedRestore;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.script.Script;
import java.util.List;

/** In a restored cluster, sends recalls with the indexes of lost entries, and proposes jumps as a slot move would. */
final class RestoreActivity implements ClusterObserver {
    /** Finite, so that the nodes can converge. */
    private static final int MAX_ACTION_COUNT = 30;

    private static final int ACTION_RATE = 200;

    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final List<AppliedEntry> lostEntries;
    private int actionCount;

    RestoreActivity(SimulatedCluster cluster, SimulatedRestore restore) {
        this.cluster = cluster;
        this.random = new SeededRandom(cluster.getRandom().nextLong());
        this.lostEntries = restore.lostEntries();
    }

    @Override
    public void onSubmitted(Attempt<?> attempt) {
        if (attempt instanceof WriteAttempt && actionCount < MAX_ACTION_COUNT && random.drawEvent(ACTION_RATE)) {
            actionCount++;
            cluster.getEvents()
                    .scheduleEvent(
                            random.drawDuration(EventQueue.MILLISECOND),
                            random.nextBoolean() ? () -> proposeJump(attempt.getNode()) : this::submitRecall);
        }
    }

    /** Some jumps have a lower bound that the numbering has already passed. */
    private void proposeJump(SimulatedNode node) {
        AppliedEntry last = cluster.getHistory().getLast();
        IndexJump jump = new IndexJump(
                last.index() + random.drawChoice(0, 3, 100_000), last.epoch() + random.drawChoice(0, 5_000));
        node.callReplica(replica -> replica.proposeIndexJump(jump));
    }

    private void submitRecall() {
        long minIndex = random.drawEvent(700)
                ? random.drawElement(lostEntries).index()
                : random.drawElement(cluster.getHistory()).index() - random.nextInt(2);
        cluster.submitRecall(
                random.drawElement(cluster.getNodes()).getId(), Requests.createList(Script.NAMESPACE, minIndex));
    }
}
