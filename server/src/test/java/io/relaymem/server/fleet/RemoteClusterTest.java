package io.relaymem.server.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetNode;
import io.relaymem.config.SlotRange;
import io.relaymem.server.fleet.RoleDatagram.Role;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs lookups against scripted replies, on a manual clock. */
class RemoteClusterTest implements RemoteCluster.Environment {
    private final List<RoleDatagram> queries = new ArrayList<>();
    private final Deque<Runnable> timeouts = new ArrayDeque<>();
    private final RemoteCluster cluster = new RemoteCluster(
            7,
            new FleetCluster(
                    "c8",
                    List.of(new SlotRange(0, 1)),
                    IntStream.rangeClosed(1, 3)
                            .mapToObj(id -> new FleetNode(id, null, "127.0.0.1", id, 10 + id, 20 + id, null))
                            .toList()),
            this);
    private long nowNanos;

    @Test
    void sharesOneQueryAmongCallersUntilTheResultExpires() {
        CompletableFuture<FleetShard> lookup = cluster.findMaster();
        assertThat(cluster.findMaster()).isNotDone();
        sendReply(1, Role.LEADER);

        assertMaster(lookup, 1);
        assertMaster(cluster.findMaster(), 1);
        assertThat(queries)
                .singleElement()
                .extracting(RemoteCluster::getClusterIndex)
                .isEqualTo(7);
        nowNanos += RemoteCluster.RESULT_TTL_NANOS;
        assertThat(cluster.findMaster()).isNotDone();
    }

    @Test
    void findsTheNewLeaderWhenTheOldOneIsSilent() {
        CompletableFuture<FleetShard> lookup = cluster.findMaster();
        timeouts.remove().run();
        sendReply(2, Role.SERVING);
        assertThat(lookup).isNotDone();
        sendReply(3, Role.LEADER);

        assertMaster(lookup, 3);
        assertThat(queries).extracting(RoleDatagram::nodeId).containsExactly(1, 1, 2, 3);
    }

    @ParameterizedTest
    @EnumSource(names = {"SERVING", "NOT_SERVING"})
    void waitsForTheNewLeaderOfADistantCluster(Role formerLeaderRole) {
        CompletableFuture<FleetShard> lookup = cluster.findMaster();
        timeouts.remove().run();
        timeouts.remove().run();
        sendReply(1, formerLeaderRole);
        timeouts.remove().run();
        sendReply(3, Role.LEADER);

        assertMaster(lookup, 3);
    }

    @Test
    void omitsTheNodesThatTheLeaderReportsAsUnavailable() {
        CompletableFuture<FleetShard> lookup = cluster.findMaster();

        cluster.onReply(RoleDatagram.decodeBytes(
                new RoleDatagram(Role.LEADER, queries.getLast().lookupId(), 1, 1, 1 << 2).encodeBytes()));

        assertThat(lookup.join().listAvailableNodesMasterFirst())
                .extracting(FleetNode::id)
                .containsExactly(1, 3);
    }

    @Test
    void prefersAServingNodeWhenNoneLeads() {
        CompletableFuture<FleetShard> lookup = cluster.findMaster();
        sendReply(1, Role.NOT_SERVING);
        sendReply(3, Role.SERVING);
        sendReply(2, Role.NOT_SERVING);
        runAllTimeouts();

        assertMaster(lookup, 3);
    }

    @Test
    void ignoresRepliesToAnotherLookupOrFromAnUnknownNode() {
        CompletableFuture<FleetShard> lookup = cluster.findMaster();
        cluster.onReply(new RoleDatagram(Role.LEADER, queries.getLast().lookupId() + (1 << 16), 2, 1, 0));
        sendReply(4, Role.LEADER);

        assertThat(lookup).isNotDone();
    }

    @Test
    void rotatesThroughAnUnreachableClusterWithoutDelayingClients() {
        CompletableFuture<FleetShard> lookup = cluster.findMaster();
        runAllTimeouts();
        assertMaster(lookup, 2);

        nowNanos += RemoteCluster.RESULT_TTL_NANOS;
        assertMaster(cluster.findMaster(), 2);
        runAllTimeouts();
        assertMaster(cluster.findMaster(), 3);
    }

    @Override
    public long getNowNanos() {
        return nowNanos;
    }

    @Override
    public void scheduleAttempt(Runnable task) {
        timeouts.add(task);
    }

    @Override
    public void sendQuery(FleetNode node, RoleDatagram query) {
        queries.add(query);
    }

    private void sendReply(int nodeId, Role role) {
        cluster.onReply(new RoleDatagram(role, queries.getLast().lookupId(), nodeId, 1, 0));
    }

    private void runAllTimeouts() {
        while (!timeouts.isEmpty()) {
            timeouts.remove().run();
        }
    }

    private static void assertMaster(CompletableFuture<FleetShard> lookup, int expectedNodeId) {
        assertThat(lookup).isDone();
        assertThat(lookup.join().masterId()).isEqualTo(expectedNodeId);
    }
}
