package io.relaymem.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.relaymem.client.core.Addresses;
import io.relaymem.client.core.ClientCore;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.RespProtocol;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Five scripted nodes in the zones a, b, c, a and b. Node 1 leads, and each result's index is its node's id. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LowRateClientTest {
    private static final int RECALL_COUNT = 60;

    private final List<ScriptedNode> nodes = new ArrayList<>();

    @BeforeEach
    void startNodes() throws IOException {
        StringBuilder table = new StringBuilder();
        for (int id = 1; id <= 5; id++) {
            nodes.add(new ScriptedNode());
            nodes.getLast().setReply("*3\r\n:" + id + "\r\n$-1\r\n*0\r\n");
            String role = id == 1 ? "master - 0 0 1 connected 0-16383" : "slave 1 0 0 1 connected";
            table.append("%d %s@0 %s\n".formatted(id, nodes.getLast().getAddress(), role));
        }
        nodes.forEach(node -> node.nodeTable = table.toString());
        setDrainedZones("");
    }

    @AfterEach
    void stopNodes() throws IOException {
        for (ScriptedNode node : nodes) {
            node.close();
        }
    }

    private void setDrainedZones(String drainedZones) {
        String addresses =
                String.join(",", nodes.stream().map(ScriptedNode::getAddress).toList());
        String info = "relaymem_cluster_id:c1\r\nrelaymem_slots:0-16383\r\nrelaymem_addresses:" + addresses
                + "\r\nrelaymem_zones:a,b,c,a,b\r\nrelaymem_drained_zones:" + drainedZones + "\r\n";
        nodes.forEach(node -> node.clusterInfo = info);
    }

    private RelaymemClient connectFromZone(String zone) {
        return RelaymemClient.connect(
                ClientOptions.DEFAULTS.withZone(zone), nodes.getFirst().getAddress());
    }

    /** Returns the nodes that served a series of recalls of different namespaces, at under 250 per second. */
    private static List<Long> listServingNodes(Function<String, Recall> recall) {
        return IntStream.range(0, RECALL_COUNT)
                .mapToObj(i -> {
                    LockSupport.parkNanos(Duration.ofMillis(4).toNanos());
                    return recall.apply("u" + i).index();
                })
                .toList();
    }

    private static List<Long> listServingNodes(RelaymemClient client) {
        return listServingNodes(namespace -> client.recall(namespace, Query.get("m1")));
    }

    /** The remainder is left to hedges and trials, which a busy machine can cause. */
    private static void assertMainNode(List<Long> servingNodes, long expected) {
        assertThat(Collections.frequency(servingNodes, expected))
                .as("recalls of node %d among %s", expected, servingNodes)
                .isGreaterThan(RECALL_COUNT * 2 / 3);
    }

    @Test
    void theClientsOfAZoneUseTheSameNodeOfItWithoutProbes() {
        try (RelaymemClient first = connectFromZone("b");
                RelaymemClient second = connectFromZone("b")) {
            long expected = nodes.get(1).getAddress().compareTo(nodes.get(4).getAddress()) < 0 ? 2 : 5;

            assertMainNode(listServingNodes(first), expected);
            assertMainNode(listServingNodes(second), expected);

            assertThat(nodes).allMatch(node -> node.probeCommands.isEmpty());
        }
    }

    @Test
    void aWriteConnectsOnlyToTheLeader() {
        nodes.getFirst().setReply("*3\r\n:2\r\n:7\r\n:1\r\n");
        try (RelaymemClient client = connectFromZone("b")) {
            client.write("u1", Change.forget("m1"));

            assertThat(nodes).filteredOn(node -> node.handshakeCount.get() > 0).hasSizeBetween(1, 2);
        }
    }

    @Test
    void aHighRateUsesAllNodesOfTheZone() {
        try (RelaymemClient client = new SlowClock()
                .connectClient(
                        ClientOptions.DEFAULTS.withZone("b"), nodes.getFirst().getAddress())) {
            List<Long> servingNodes = IntStream.range(0, 3_000)
                    .mapToObj(i -> client.recall("u" + i, Query.get("m1")).index())
                    .toList();

            assertThat(Collections.frequency(servingNodes, 2L) + Collections.frequency(servingNodes, 5L))
                    .isGreaterThan(2_000);
            assertThat(servingNodes).contains(2L, 5L);
        }
    }

    @Test
    void recallsLeaveASilentZoneAndReturn() {
        try (RelaymemClient client = connectFromZone("b")) {
            listServingNodes(client);
            nodes.get(1).setReply(ScriptedNode.NO_REPLY);
            nodes.get(4).setReply(ScriptedNode.NO_REPLY);

            assertThat(listServingNodes(client)).doesNotContain(2L, 5L);

            nodes.get(1).setReply("*3\r\n:2\r\n$-1\r\n*0\r\n");
            while (!listServingNodes(client).contains(2L)) {
                // The silent connection is replaced after 3 s.
            }
        }
    }

    @Test
    void aDrainedZoneServesOnlyIfNoOtherDoes() throws IOException {
        setDrainedZones("a,b");
        try (RelaymemClient client = connectFromZone("b")) {
            assertMainNode(listServingNodes(client), 3);

            nodes.get(2).stopServer();

            assertThat(listServingNodes(client)).doesNotContain(3L);
        }
    }

    @Test
    void aSlowRecallIsNotHedgedToADrainedZone() {
        setDrainedZones("a,b");
        SlowClock clock = new SlowClock();
        try (RelaymemClient client = clock.connectClient(
                ClientOptions.DEFAULTS.withZone("c"), nodes.getFirst().getAddress())) {
            assertMainNode(listServingNodes(client), 3);
            nodes.forEach(node -> node.dataCommands.clear());
            nodes.get(2).replies = () -> {
                clock.advanceTime(Duration.ofMillis(10));
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
                return "*3\r\n:3\r\n$-1\r\n*0\r\n";
            };

            assertThat(listServingNodes(client)).containsOnly(3L);

            assertThat(nodes).filteredOn(node -> !node.dataCommands.isEmpty()).hasSize(1);
        }
    }

    @Test
    void withoutAZoneTheNodeWithTheFastestHandshakeServes() {
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        List<InetSocketAddress> addresses = nodes.stream()
                .map(node -> Addresses.parseAddress(node.getAddress()))
                .toList();
        ClientCore core = new ClientCore(
                group.next(),
                () -> createChannel(addresses.get(2)),
                new RespProtocol(ClientOptions.DEFAULTS),
                List.of(ClusterLayout.ofAllSlots(addresses)),
                ClientOptions.DEFAULTS);
        Function<String, Recall> recall = namespace -> {
            var submission = new Submission<>(
                    Query.get("m1").toRequest(namespace.getBytes(UTF_8)), 0, new CompletableFuture<>(), Recall.class);
            group.execute(() -> submission.submitTo(core));
            return submission.future().join();
        };
        try {
            IntStream.range(0, 3).forEach(_ -> listServingNodes(recall));

            assertMainNode(listServingNodes(recall), 3);
        } finally {
            group.execute(core::close);
            var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    /** Returns a channel whose handshake takes 100 ms, except with {@code nearAddress}. */
    private static Channel createChannel(SocketAddress nearAddress) {
        Channel channel = new NioSocketChannel();
        channel.pipeline().addLast(new ChannelOutboundHandlerAdapter() {
            @Override
            public void connect(
                    ChannelHandlerContext context, SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                Runnable connect = () -> {
                    var _ = context.connect(remote, local, promise);
                };
                var _ = context.executor()
                        .schedule(connect, remote.equals(nearAddress) ? 0 : 100, TimeUnit.MILLISECONDS);
            }
        });
        return channel;
    }

    @Test
    void anUnknownZoneIsServedAndABlankOneIsRefused() {
        try (RelaymemClient client = connectFromZone("z")) {
            assertThat(listServingNodes(client)).allMatch(node -> node >= 1 && node <= 5);
        }
        assertThatIllegalArgumentException()
                .isThrownBy(() -> connectFromZone(" "))
                .withMessageContaining("zone");
    }
}
