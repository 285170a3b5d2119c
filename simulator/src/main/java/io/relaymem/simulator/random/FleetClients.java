package io.relaymem.simulator.random;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.WriteStatus;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.fleet.FleetMember;
import io.relaymem.simulator.fleet.SimulatedFleet;
import io.relaymem.simulator.model.Requests;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Clients that mostly know the owner of a namespace, repeat a write until an owner answers, and then recall it in every cluster. */
final class FleetClients {
    private static final int MAX_ATTEMPT_COUNT = 6;

    private final SimulatedFleet fleet;
    private final SeededRandom random;
    private final Schedule schedule;
    private final RequestGenerator requests;

    FleetClients(SimulatedFleet fleet, Schedule schedule) {
        this.fleet = fleet;
        this.random = fleet.getRandom();
        this.schedule = schedule;
        this.requests = new RequestGenerator(fleet.getMembers().getFirst().getCluster());
        AtomicInteger idCount = new AtomicInteger();
        requests.setRequestIdMapper(uuid -> random.drawEvent(300) ? "id-" + idCount.incrementAndGet() : uuid);
    }

    void submitWrite() {
        submitAttempt(requests.drawWrite(), MAX_ATTEMPT_COUNT);
    }

    void submitRecall() {
        byte[] namespace = requests.drawNamespace();
        submitRecall(
                drawCluster(namespace),
                random.drawEvent(200)
                        ? Requests.createNamespaceListing(RecallRequest.LINEARIZABLE)
                        : requests.drawRecall(namespace));
    }

    private void submitAttempt(WriteRequest request, int remainingCount) {
        FleetMember member = drawCluster(request.namespace());
        WriteAttempt attempt =
                member.getCluster().submitWrite(member.drawLeader().getId(), request, random.nextBoolean());
        attempt.runWhenFinished(() -> {
            if (attempt.getOutcome() instanceof WriteOutcome.Applied applied
                    && applied.status() != WriteStatus.WRONG_CLUSTER.getCode()) {
                long minIndex = random.nextBoolean() ? RecallRequest.LINEARIZABLE : applied.index();
                RecallRequest recall =
                        new RecallRequest.ListByTags(request.namespace(), List.of(), 10, null, minIndex, true);
                fleet.getMembers().forEach(other -> submitRecall(other, recall));
            } else if (remainingCount > 1) {
                schedule.runLater(
                        random.drawDuration(10 * EventQueue.MILLISECOND),
                        () -> submitAttempt(request, remainingCount - 1));
            }
        });
    }

    private void submitRecall(FleetMember member, RecallRequest request) {
        member.getCluster()
                .submitRecall(random.drawElement(member.getCluster().getNodes()).getId(), request);
    }

    private FleetMember drawCluster(byte[] namespace) {
        return random.drawEvent(850) ? fleet.findOwner(namespace) : random.drawElement(fleet.getMembers());
    }
}
