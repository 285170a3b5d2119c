package io.relaymem.simulator.random;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.model.Requests;
import java.util.stream.IntStream;

/**
 * A client that lets many memories expire together, and meanwhile changes and recalls them. Its namespaces share two
 * hash slots. Its batches are large enough for both ways in which the engine accounts for a namespace's expiry.
 */
record MassExpiry(SimulatedCluster cluster, Schedule schedule, SeededRandom random) {
    private static final int NAMESPACE_COUNT = 4;
    private static final int ID_COUNT = 160;

    void submitRequest() {
        int number = random.nextInt(NAMESPACE_COUNT);
        String namespace = "{" + number % 2 + "}expiring" + number;
        byte[] id = Requests.toBytes("e" + random.nextInt(ID_COUNT));
        switch (random.nextInt(12)) {
            case 0, 1 -> submitWrite(namespace, drawBatch());
            case 2 ->
                submitWrite(namespace, Requests.createRemember("e" + random.nextInt(ID_COUNT), "p", Operation.NO_TTL));
            case 3, 4 ->
                submitWrite(
                        namespace,
                        new Operation.Update(id, null, null, null, null, drawTtlMs(), Operation.ANY_VERSION));
            case 5 ->
                submitWrite(
                        namespace,
                        random.nextBoolean()
                                ? new Operation.ForgetAll()
                                : new Operation.Forget(id, Operation.ANY_VERSION));
            case 6, 7 -> submitRecall(Requests.createNamespaceListing(RecallRequest.LINEARIZABLE));
            case 8, 9 -> submitRecall(Requests.createList(namespace, RecallRequest.LINEARIZABLE));
            default ->
                submitRecall(new RecallRequest.Get(Requests.toBytes(namespace), id, RecallRequest.LINEARIZABLE, true));
        }
    }

    private Operation[] drawBatch() {
        long ttlMs = drawTtlMs();
        int spreadMs = random.drawChoice(1, 1, 5, 50);
        return IntStream.range(0, random.drawChoice(20, ID_COUNT, ID_COUNT))
                .mapToObj(number -> Requests.createRemember("e" + number, "t", ttlMs + random.nextInt(spreadMs)))
                .toArray(Operation[]::new);
    }

    private long drawTtlMs() {
        return random.drawChoice(10, 200, 1_000, 3_000);
    }

    private void submitWrite(String namespace, Operation... operations) {
        cluster.submitWrite(
                schedule.drawWriteAuthority().getId(),
                Requests.createWrite(namespace, cluster.generateRequestId(), operations),
                /* forwardable= */ true);
    }

    private void submitRecall(RecallRequest request) {
        cluster.submitRecall(schedule.drawNode().getId(), request);
    }
}
