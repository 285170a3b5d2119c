package io.relaymem.simulator.random;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.model.Requests;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Draws requests over a few namespaces, ids and tags, so that they often meet each other's memories. */
final class RequestGenerator {
    private static final int ID_COUNT = 4;
    private static final List<List<byte[]>> TAG_SETS = List.of(
            List.of(),
            List.of(),
            List.of(Requests.toBytes("a")),
            List.of(Requests.toBytes("a"), Requests.toBytes("b")));

    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final int namespaceCount;
    private final int ttlRate;
    private final List<WriteRequest> earlierWrites = new ArrayList<>();
    private UnaryOperator<String> requestIdMapper = UnaryOperator.identity();
    private int operationCount;
    private boolean hasRefreshes;

    RequestGenerator(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getRandom();
        this.namespaceCount = random.drawChoice(1, 2, 4);
        this.ttlRate = random.drawChoice(0, 0, 100, 500);
    }

    /** Sets the function that may replace the UUIDv7 of each new write. */
    void setRequestIdMapper(UnaryOperator<String> mapper) {
        requestIdMapper = mapper;
    }

    /** Makes a third of the operations refreshes, which need cluster version 2. */
    void enableRefreshes() {
        hasRefreshes = true;
    }

    /** Returns a new write, a late repeat of an earlier one, or other content under an earlier request id. */
    WriteRequest drawWrite() {
        if (!earlierWrites.isEmpty() && random.drawEvent(100)) {
            WriteRequest earlier = random.drawElement(earlierWrites);
            return random.drawEvent(800)
                    ? earlier
                    : new WriteRequest(earlier.namespace(), earlier.requestId(), List.of(drawOperation()));
        }
        List<Operation> operations = random.drawEvent(30)
                ? List.of(new Operation.ForgetAll())
                : Stream.generate(this::drawOperation)
                        .limit(random.drawChoice(1, 1, 1, 1, 3))
                        .toList();
        earlierWrites.add(new WriteRequest(
                drawNamespace(), Requests.toBytes(requestIdMapper.apply(cluster.generateRequestId())), operations));
        return earlierWrites.getLast();
    }

    RecallRequest drawRecall(byte[] namespace) {
        long minIndex = random.drawEvent(800) ? RecallRequest.LINEARIZABLE : drawRecentIndex() + 1;
        return switch (random.nextInt(4)) {
            case 0 -> new RecallRequest.Get(namespace, drawId(), minIndex, true);
            case 1 ->
                new RecallRequest.Search(
                        namespace,
                        drawVector(),
                        2,
                        random.drawElement(TAG_SETS),
                        Double.NEGATIVE_INFINITY,
                        minIndex,
                        true);
            default ->
                new RecallRequest.ListByTags(
                        namespace, random.drawElement(TAG_SETS), random.drawChoice(2, ID_COUNT), null, minIndex, true);
        };
    }

    byte[] drawNamespace() {
        return Requests.toBytes("n" + random.nextInt(namespaceCount));
    }

    private Operation drawOperation() {
        operationCount++;
        byte[] text = Requests.toBytes(("t" + operationCount).repeat(random.drawEvent(20) ? 150 : 1));
        // The operations of a batch have different times to live, so that it can expire in part.
        long ttlMs =
                random.drawEvent(ttlRate) ? random.drawChoice(10, 200, 1_000) + operationCount % 8L : Operation.NO_TTL;
        long ifVersion = random.drawEvent(850) ? Operation.ANY_VERSION : random.nextInt(2) * drawRecentIndex();
        float[] vector = random.nextBoolean() ? drawVector() : null;
        return switch (random.nextInt(hasRefreshes ? 9 : 6)) {
            case 0 -> new Operation.Forget(drawId(), ifVersion);
            case 1 -> new Operation.Update(drawId(), text, null, vector, null, ttlMs, ifVersion);
            case 6, 7, 8 -> new Operation.Refresh(drawId(), random.drawChoice(10, 200, 1_000, 60_000), ifVersion);
            default ->
                new Operation.Remember(drawId(), text, random.drawElement(TAG_SETS), vector, null, ttlMs, ifVersion);
        };
    }

    private long drawRecentIndex() {
        return cluster.getClientIndex(cluster.getHistory().size() - random.nextInt(4));
    }

    private byte[] drawId() {
        return Requests.toBytes("m" + random.nextInt(ID_COUNT));
    }

    private float[] drawVector() {
        float[] vector = new float[ClusterSettings.DIMENSION];
        for (int i = 0; i < vector.length; i++) {
            vector[i] = random.drawChoice(-2, -1, 1, 3);
        }
        return vector;
    }
}
