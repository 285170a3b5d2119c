package io.relaymem.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.ProbingClient;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Probing clients behind the same delay as the nodes. Recalls are timed at the client. */
final class ProbedLoad implements ClusterObserver {
    /** How a client sends a recall. The probed nodes include the leader. */
    record Policy(boolean prefersLeader, boolean repeats, int probeCount) {}

    int retryCount;
    int executionCount;

    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final SeededRandom random = new SeededRandom(1);
    private final List<Recall> waitingRecalls = new ArrayList<>();
    private final int leaderId;
    private final long roundTripNanos;
    private final long linkLatencyNanos;
    private final Policy policy;

    /** Each way takes half of {@code roundTripNanos}, plus 0.5 to 1.5 times {@code linkLatencyNanos}. */
    ProbedLoad(SimulatedCluster cluster, int leaderId, long roundTripNanos, long linkLatencyNanos, Policy policy) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.leaderId = leaderId;
        this.roundTripNanos = roundTripNanos;
        this.linkLatencyNanos = linkLatencyNanos;
        this.policy = policy;
        cluster.addObserver(this);
    }

    void submitRecall(RecallRequest request, Runnable completion) {
        int nodeCount = cluster.getNodes().size();
        int servingId = policy.prefersLeader ? leaderId : 1 + random.nextInt(nodeCount);
        Recall recall = new Recall(new ProbingClient(cluster, request), completion);
        recall.sendRecall(cluster.getNode(servingId));
        IntStream.of(random.drawNodeIds(nodeCount, leaderId, nodeCount))
                .filter(nodeId -> nodeId != servingId)
                .limit(policy.probeCount)
                .forEach(nodeId -> recall.sendProbe(cluster.getNode(nodeId)));
    }

    @Override
    public void onPolled(SimulatedNode node) {
        waitingRecalls.removeIf(Recall::pollExecution);
    }

    private void sendPacket(Runnable arrival) {
        events.scheduleEvent(
                (roundTripNanos + linkLatencyNanos) / 2 + random.drawDuration(linkLatencyNanos / 2), arrival);
    }

    private final class Recall {
        private final ProbingClient client;
        private final Runnable completion;
        private ProbingClient.Execution execution;
        private int openReplyCount;
        private boolean mayRetryAtLeader;

        Recall(ProbingClient client, Runnable completion) {
            this.client = client;
            this.completion = completion;
        }

        void sendProbe(SimulatedNode node) {
            openReplyCount++;
            sendPacket(() ->
                    sendReply(ProbingClient.readReport(node, client.getRequest().namespace())));
        }

        void sendRecall(SimulatedNode node) {
            openReplyCount++;
            sendPacket(() -> {
                execution = client.startExecution(node, policy.repeats);
                if (!pollExecution()) {
                    waitingRecalls.add(this);
                    events.scheduleEvent(execution.getRemainingNanos(), this::pollExecution);
                }
            });
        }

        /** Returns whether the node has sent its last reply. */
        boolean pollExecution() {
            ProbingClient.Reply reply = execution.pollReply();
            if (reply != null) {
                executionCount++;
                sendReply(reply);
            }
            return execution.isFinished();
        }

        private void sendReply(ProbingClient.Reply reply) {
            sendPacket(() -> {
                if (!client.isConfirmed()) {
                    receiveReply(reply);
                }
            });
        }

        private void receiveReply(ProbingClient.Reply reply) {
            client.receiveReply(reply);
            mayRetryAtLeader |= reply.header().leader();
            if (client.isConfirmed()) {
                completion.run();
            } else if (!reply.header().provisional() && --openReplyCount == 0) {
                retryCount++;
                if (mayRetryAtLeader) {
                    sendRecall(cluster.getNode(leaderId));
                } else {
                    sendPacket(this::submitToBarrier);
                }
            }
        }

        private void submitToBarrier() {
            RecallAttempt attempt = cluster.submitRecall(leaderId, client.getRequest());
            attempt.runWhenFinished(() -> {
                assertThat(attempt.isServed()).isTrue();
                sendPacket(completion);
            });
        }
    }
}
