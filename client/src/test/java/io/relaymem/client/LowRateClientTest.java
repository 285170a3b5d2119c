package io.relaymem.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five scripted nodes in the zones a, b, c, a and b, in simulated time. Node 1 leads, and each result's index is its node's id. */
class LowRateClientTest {
    private static final int RECALL_COUNT = 60;

    private final SimulatedNetwork network = new SimulatedNetwork();
    private final List<ScriptedNode> nodes = new ArrayList<>();

    @BeforeEach
    void startNodes() throws IOException {
        StringBuilder table = new StringBuilder();
        for (int id = 1; id <= 5; id++) {
            nodes.add(network.addNode());
            nodes.getLast().setReply("*3\r\n:" + id + "\r\n$-1\r\n*0\r\n");
            String role = id == 1 ? "master - 0 0 1 connected 0-16383" : "slave 1 0 0 1 connected";
            table.append("%d %s@0 %s\n".formatted(id, nodes.getLast().getAddress(), role));
        }
        nodes.forEach(node -> node.nodeTable = table.toString());
        setDrainedZones("");
    }

    @AfterEach
    void stopNodes() throws IOException {
        network.close();
    }

    private void setDrainedZones(String drainedZones) {
        String addresses =
                String.join(",", nodes.stream().map(ScriptedNode::getAddress).toList());
        String info = "relaymem_cluster_id:c1\r\nrelaymem_slots:0-16383\r\nrelaymem_addresses:" + addresses
                + "\r\nrelaymem_zones:a,b,c,a,b\r\nrelaymem_drained_zones:" + drainedZones + "\r\n";
        nodes.forEach(node -> node.clusterInfo = info);
    }

    private SimulatedNetwork.Client connectFromZone(@Nullable String zone) {
        return network.connectClient(ClientOptions.DEFAULTS.withZone(zone), nodes.getFirst());
    }

    /** Returns the nodes that served a series of recalls of different namespaces, at under 250 per second. */
    private List<Long> listServingNodes(SimulatedNetwork.Client client) {
        return IntStream.range(0, RECALL_COUNT)
                .mapToObj(i -> {
                    network.advanceTime(Duration.ofMillis(4));
                    return client.recall("u" + i, Query.get("m1")).index();
                })
                .toList();
    }

    @Test
    void theClientsOfAZoneUseTheSameNodeOfItWithoutProbes() {
        long expected = nodes.get(1).getAddress().compareTo(nodes.get(4).getAddress()) < 0 ? 2 : 5;

        assertThat(listServingNodes(connectFromZone("b"))).containsOnly(expected);
        assertThat(listServingNodes(connectFromZone("b"))).containsOnly(expected);

        assertThat(nodes).allMatch(node -> node.probeCommands.isEmpty());
    }

    @Test
    void aWriteConnectsOnlyToTheLeader() {
        nodes.getFirst().setReply("*3\r\n:2\r\n:7\r\n:1\r\n");

        connectFromZone("b").write("u1", Change.forget("m1"));

        assertThat(nodes).filteredOn(node -> node.handshakeCount.get() > 0).containsExactly(nodes.getFirst());
    }

    @Test
    void aHighRateUsesAllNodesOfTheZone() {
        SimulatedNetwork.Client client = connectFromZone("b");

        List<Long> servingNodes = IntStream.range(0, 3_000)
                .mapToObj(i -> client.recall("u" + i, Query.get("m1")).index())
                .toList();

        assertThat(servingNodes).containsOnly(2L, 5L);
    }

    @Test
    void recallsLeaveASilentZoneAndReturn() {
        SimulatedNetwork.Client client = connectFromZone("b");
        listServingNodes(client);
        nodes.get(1).setReply(ScriptedNode.NO_REPLY);
        nodes.get(4).setReply(ScriptedNode.NO_REPLY);

        assertThat(listServingNodes(client)).doesNotContain(2L, 5L);

        nodes.get(1).setReply("*3\r\n:2\r\n$-1\r\n*0\r\n");
        while (!listServingNodes(client).contains(2L)) {
            // The silent connection is replaced after 3 s.
            assertThat(network.getElapsedTime()).isLessThan(Duration.ofSeconds(15));
        }
    }

    @Test
    void aDrainedZoneServesOnlyIfNoOtherDoes() throws IOException {
        setDrainedZones("a,b");
        SimulatedNetwork.Client client = connectFromZone("b");
        assertThat(listServingNodes(client)).containsOnly(3L);

        nodes.get(2).stopServer();

        assertThat(listServingNodes(client)).doesNotContain(3L);
    }

    @Test
    void aDrainedZoneServesOnlyWhileTheOthersAreSilent() {
        setDrainedZones("a,b");
        SimulatedNetwork.Client client = connectFromZone("c");
        assertThat(listServingNodes(client)).containsOnly(3L);

        String reply = "*3\r\n:3\r\n$-1\r\n*0\r\n";
        nodes.get(2).replies = () -> {
            network.delayReply(Duration.ofMillis(300));
            return reply;
        };
        assertThat(client.recall("u1", Query.get("m1")).index()).isNotEqualTo(3);

        nodes.get(2).setReply(reply);
        network.advanceTime(Duration.ofSeconds(1));
        nodes.forEach(node -> node.dataCommands.clear());
        assertThat(listServingNodes(client)).containsOnly(3L);
        assertThat(nodes).filteredOn(node -> !node.dataCommands.isEmpty()).hasSize(1);
    }

    @Test
    void aSlowRecallIsNotHedgedToADrainedZone() {
        setDrainedZones("a,b");
        SimulatedNetwork.Client client = connectFromZone("c");
        assertThat(listServingNodes(client)).containsOnly(3L);
        nodes.forEach(node -> node.dataCommands.clear());
        nodes.get(2).replies = () -> {
            network.delayReply(Duration.ofMillis(20));
            return "*3\r\n:3\r\n$-1\r\n*0\r\n";
        };

        assertThat(listServingNodes(client)).containsOnly(3L);

        assertThat(nodes).filteredOn(node -> !node.dataCommands.isEmpty()).hasSize(1);
    }

    @Test
    void withoutAZoneTheNodeWithTheFastestHandshakeServes() {
        nodes.forEach(node -> network.setRoundTrip(node, Duration.ofMillis(2)));
        network.setRoundTrip(nodes.get(2), Duration.ofNanos(200_000));
        SimulatedNetwork.Client client = connectFromZone(null);
        IntStream.range(0, 3).forEach(_ -> listServingNodes(client));

        assertThat(listServingNodes(client)).containsOnly(3L);
    }

    @Test
    void anUnknownZoneIsServedAndABlankOneIsRefused() {
        assertThat(listServingNodes(connectFromZone("z"))).allMatch(node -> node >= 1 && node <= 5);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> connectFromZone(" "))
                .withMessageContaining("zone");
    }
}
