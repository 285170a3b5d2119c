package io.relaymem.simulator.random;

import io.relaymem.api.RecallRequest;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.ProbingClient;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Probing clients, each of which reaches a random subset of the machines. Their commands and replies arrive in any order,
 * also in the middle of a replica's poll. They schedule no event and have their own random stream, so they do not
 * change the rest of a run.
 */
final class RandomProbes implements ClusterObserver {
    private static final long STREAM_SALT = 0x7072_6f62_6573L;

    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final List<Runnable> steps = new ArrayList<>();

    /** Steps that can outlast elections and restarts. */
    private final List<Runnable> delayedSteps = new ArrayList<>();

    private String lastWrittenNamespace = Script.NAMESPACE;

    RandomProbes(SimulatedCluster cluster, long seed) {
        this.cluster = cluster;
        this.random = new SeededRandom(seed ^ STREAM_SALT);
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        if (entry.write() != null) {
            lastWrittenNamespace =
                    Memory.toText(entry.write().attempt().getRequest().namespace());
        }
        if (random.nextBoolean()) {
            invokeRecall();
        }
    }

    @Override
    public void onPolled(SimulatedNode node) {
        if (random.drawEvent(3)) {
            invokeRecall();
        }
        runRandomStep(random.drawEvent(10) ? delayedSteps : steps);
    }

    private void invokeRecall() {
        ProbingClient client =
                new ProbingClient(cluster, Requests.createList(lastWrittenNamespace, RecallRequest.LINEARIZABLE));
        int partitionRate = random.drawChoice(0, 300);
        for (SimulatedNode machine : cluster.getMachines()) {
            if (random.drawEvent(partitionRate)) {
                continue;
            }
            if (random.drawEvent(400)) {
                addStep(() -> pollExecution(client, client.startExecution(machine, random.nextBoolean())));
            } else {
                addStep(() -> sendReply(
                        client,
                        ProbingClient.readReport(machine, client.getRequest().namespace())));
            }
        }
        for (int stepCount = random.drawChoice(0, 5, 20); stepCount > 0; stepCount--) {
            runRandomStep(steps);
        }
    }

    private void pollExecution(ProbingClient client, ProbingClient.@Nullable Execution execution) {
        if (execution != null && !execution.isFinished() && !client.isConfirmed()) {
            sendReply(client, execution.pollReply());
            addStep(() -> pollExecution(client, execution));
        }
    }

    private void sendReply(ProbingClient client, ProbingClient.@Nullable Reply reply) {
        if (reply != null) {
            addStep(() -> client.receiveReply(reply));
        }
    }

    private void addStep(Runnable step) {
        (random.drawEvent(100) ? delayedSteps : steps).add(step);
    }

    private void runRandomStep(List<Runnable> candidates) {
        if (!candidates.isEmpty()) {
            candidates.remove(random.nextInt(candidates.size())).run();
        }
    }
}
