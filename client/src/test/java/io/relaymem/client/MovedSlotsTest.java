package io.relaymem.client;

import static io.relaymem.client.ScriptedNode.formatBulk;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.HashSlots;
import io.relaymem.api.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two scripted clusters of one node. The second owns the slots from {@link #boundary} on. Each index names its cluster. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MovedSlotsTest {
    private static final int PAGE_SIZE = 4;
    private static final List<String> NAMES =
            IntStream.range(10, 50).mapToObj(number -> "u" + number).toList();

    private final List<ScriptedNode> nodes = new ArrayList<>();
    private volatile int boundary;
    private volatile Runnable afterListing = () -> {};
    private RelaymemClient client;

    @BeforeEach
    void startNodes() throws IOException {
        for (int cluster = 0; cluster < 2; cluster++) {
            ScriptedNode node = new ScriptedNode();
            int index = cluster;
            node.replies = () -> createReply(index, node.dataCommands.getLast());
            nodes.add(node);
        }
        moveBoundary(HashSlots.SLOT_COUNT);
        client = RelaymemClient.connect(
                ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(20)),
                nodes.getFirst().getAddress());
    }

    @AfterEach
    void stopNodes() throws IOException {
        client.close();
        for (ScriptedNode node : nodes) {
            node.close();
        }
    }

    private synchronized void moveBoundary(int slot) {
        boundary = slot;
        List<String> slots = listSlots(slot);
        String table = IntStream.range(0, 2)
                .filter(cluster -> !slots.get(cluster).isEmpty())
                .mapToObj(cluster -> "%032d%08d %s@0 master - 0 0 1 connected %s\n"
                        .formatted(cluster, slot, nodes.get(cluster).getAddress(), slots.get(cluster)))
                .collect(Collectors.joining());
        for (int cluster = 0; cluster < 2; cluster++) {
            ScriptedNode node = nodes.get(cluster);
            node.nodeTable = table;
            node.clusterInfo = "relaymem_cluster_id:c%d\r\nrelaymem_slots:%s\r\nrelaymem_addresses:%s\r\n"
                    .formatted(cluster, slots.get(cluster), node.getAddress());
        }
    }

    private static List<String> listSlots(int slot) {
        return List.of(slot == 0 ? "" : "0-" + (slot - 1), slot == HashSlots.SLOT_COUNT ? "" : slot + "-16383");
    }

    private int findOwner(String namespace) {
        return HashSlots.computeSlot(namespace.getBytes(UTF_8)) < boundary ? 0 : 1;
    }

    private synchronized String createReply(int cluster, List<String> command) {
        if (command.getFirst().equals("MEM.NAMESPACES")) {
            String page = formatPage(cluster, command.contains("CURSOR") ? command.getLast() : "");
            afterListing.run();
            return page;
        }
        int owner = findOwner(command.get(1));
        if (owner != cluster) {
            return "-MOVED 1 " + nodes.get(owner).getAddress() + "\r\n";
        }
        return (command.getFirst().equals("MEM.GET") ? "*3\r\n:%d\r\n$-1\r\n*0\r\n" : "*3\r\n:1\r\n:%d\r\n:1\r\n")
                .formatted(cluster);
    }

    private String formatPage(int cluster, String cursor) {
        List<String> names = NAMES.stream()
                .filter(name -> findOwner(name) == cluster && name.compareTo(cursor) > 0)
                .limit(PAGE_SIZE)
                .toList();
        return "*4\r\n:1\r\n" + (names.size() == PAGE_SIZE ? formatBulk(names.getLast()) : "$-1\r\n") + "*"
                + names.size() + "\r\n"
                + names.stream().map(ScriptedNode::formatBulk).collect(Collectors.joining())
                + formatBulk(listSlots(boundary).get(cluster));
    }

    private void assertOwnersAnswer() {
        for (String name : NAMES) {
            assertThat(client.write(name, Change.forget("m1")).index()).isEqualTo(findOwner(name));
            assertThat(client.recall(name, Query.get("m1")).index()).isEqualTo(findOwner(name));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8_000})
    void requestsFollowSlotsToANewClusterAndBack(int slot) {
        assertOwnersAnswer();

        moveBoundary(slot);
        assertOwnersAnswer();

        moveBoundary(HashSlots.SLOT_COUNT);
        assertOwnersAnswer();
    }

    @Test
    void aRedirectedWriteKeepsItsRequestId() {
        moveBoundary(0);

        client.write("u1", Change.forget("m1"));

        assertThat(nodes.getLast().dataCommands.getLast())
                .isEqualTo(nodes.getFirst().dataCommands.getFirst());
    }

    @Test
    void requestsLeaveAClusterThatHasLostItsSlotsAndStopped() throws IOException {
        moveBoundary(8_000);
        assertOwnersAnswer();

        moveBoundary(0);
        nodes.getFirst().stopServer();

        assertOwnersAnswer();
    }

    @Test
    void aRedirectToAClusterThatClaimsAllSlotsIsNotFollowed() {
        client.close();
        client = RelaymemClient.connect(
                ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(2)),
                nodes.getFirst().getAddress());
        moveBoundary(1);
        nodes.getLast().clusterInfo = nodes.getLast().clusterInfo.replace("1-16383", "0-16383");

        assertThatThrownBy(() -> client.write("u1", Change.forget("m1"))).isInstanceOf(RequestException.class);

        assertThat(nodes.getLast().dataCommands).isEmpty();
    }

    /** Moves slots to an unknown cluster first, and then after every third page that a node produces. */
    private void moveSlotsDuringListings() {
        moveBoundary(12_000);
        int[] pageCount = {0};
        afterListing = () -> {
            if (++pageCount[0] % 3 == 0 && pageCount[0] < 30) {
                moveBoundary(pageCount[0] * 5_003 % HashSlots.SLOT_COUNT);
            }
        };
    }

    @Test
    void pagesHaveEachNamespaceOnceWhileSlotsMove() {
        moveSlotsDuringListings();
        List<String> names = new ArrayList<>();

        String cursor = null;
        do {
            NamespacePage page = client.listNamespaces("", PAGE_SIZE, cursor);
            names.addAll(page.names());
            cursor = page.cursor();
        } while (cursor != null);

        assertThat(names).isEqualTo(NAMES);
    }

    @Test
    void eachNamespaceIsVisitedOnceWhileSlotsMove() {
        moveSlotsDuringListings();
        List<String> names = new ArrayList<>();

        client.forEachNamespace("", names::add);

        assertThat(names).containsExactlyInAnyOrderElementsOf(NAMES);
    }
}
