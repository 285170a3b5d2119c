package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Packet;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Poisson arrivals of 30 writes to 250 recalls over 300 Zipf-distributed namespaces, timed at the nodes. */
final class OpenLoopLoad implements ClusterObserver {
    final List<Long> recallNanos = new ArrayList<>();
    final List<Long> writeNanos = new ArrayList<>();
    long barrierMessageCount;
    long commitMessageCount;

    private final Script script;
    private final EventQueue events;
    private final SplittableRandom random = new SplittableRandom(1);
    private final double[] cumulativeWeights = IntStream.rangeClosed(1, 300)
            .mapToDouble(rank -> Math.pow(rank, -0.99))
            .toArray();

    /** Adds {@code roundTripNanos} to every link, and runs until the nodes have measured it. */
    OpenLoopLoad(Script script, long roundTripNanos) {
        this(script, _ -> roundTripNanos);
    }

    OpenLoopLoad(Script script, ToLongFunction<Packet> roundTripNanos) {
        this.script = script;
        this.events = script.getCluster().getEvents();
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
        script.getNetwork().interceptMessages(packet -> {
            events.scheduleEvent(
                    roundTripNanos.applyAsLong(packet) / 2,
                    () -> script.getNetwork().deliverPacket(packet));
            return true;
        });
        script.runFor(5 * SECOND);
        script.getCluster().addObserver(this);
    }

    static long getPercentile(List<Long> values, int percent) {
        return values.stream().sorted().toList().get(values.size() * percent / 100);
    }

    @Override
    public void onDelivered(Packet packet) {
        if (packet.message() instanceof Message.Barrier || packet.message() instanceof Message.BarrierReply) {
            barrierMessageCount++;
        } else if (packet.message() instanceof Message.Append append && !append.needsReply()) {
            commitMessageCount++;
        }
    }

    /** Sends writes to {@code leaderId} and recalls to random nodes. All of them must succeed. */
    void runRequests(int leaderId, int requestsPerSecond, int requestCount) {
        runRequests(leaderId, requestsPerSecond, requestCount, (request, completion) -> {
            int nodeId = 1 + random.nextInt(script.getCluster().getNodes().size());
            RecallAttempt recall = script.getCluster().submitRecall(nodeId, request);
            runOnSuccess(recall, recall::isServed, completion);
        });
    }

    /** {@code recallSender} receives each recall, and the action to run when it has succeeded. */
    void runRequests(
            int leaderId, int requestsPerSecond, int requestCount, BiConsumer<RecallRequest, Runnable> recallSender) {
        for (int count = 0; count < requestCount; count++) {
            script.runFor((long) (random.nextExponential() * SECOND / requestsPerSecond));
            double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
            String namespace = "n" + Math.abs(Arrays.binarySearch(cumulativeWeights, weight));
            if (random.nextInt(280) < 30) {
                WriteAttempt write = script.getCluster().submitWrite(leaderId, script.createWrite(namespace), false);
                runOnSuccess(write, write::isAcknowledged, startTimer(writeNanos));
            } else {
                recallSender.accept(
                        new RecallRequest.Get(
                                Requests.toBytes(namespace), Requests.toBytes("w1"), RecallRequest.LINEARIZABLE, true),
                        startTimer(recallNanos));
            }
        }
        script.runUntil("all requests are answered", () -> recallNanos.size() + writeNanos.size() == requestCount);
    }

    private Runnable startTimer(List<Long> latencies) {
        long startNanos = events.getNowNanos();
        return () -> latencies.add(events.getNowNanos() - startNanos);
    }

    private static void runOnSuccess(Attempt<?> attempt, BooleanSupplier hasSucceeded, Runnable action) {
        attempt.runWhenFinished(() -> {
            assertThat(hasSucceeded.getAsBoolean()).as("%s succeeds", attempt).isTrue();
            action.run();
        });
    }
}
