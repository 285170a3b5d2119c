package io.relaymem.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.RequestException;
import io.relaymem.api.WriteResult;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A running client follows nodes to new addresses. Each scripted node answers writes with its own index. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AddressChangeTest {
    /** Shorter than the periodic refresh, so a test passes only if the failure itself triggers one. */
    private static final ClientOptions OPTIONS = ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(20));

    private static ScriptedNode startNode(String host, int port, int writeIndex) throws IOException {
        ScriptedNode node = new ScriptedNode(InetAddress.ofLiteral(host), port);
        node.setReply("*3\r\n:1\r\n:" + writeIndex + "\r\n:1\r\n");
        return node;
    }

    private static String formatTable(String leader, String follower) {
        return "a %s@0 master - 0 0 1 connected 0-16383\nb %s@0 slave a 0 0 1 connected\n".formatted(leader, follower);
    }

    private static void writeHostsFile(String content) throws IOException {
        Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), content);
    }

    private static long writeMemory(RelaymemClient client) {
        return client.write("u1", Change.forget("m1")).index();
    }

    private static String formatInfo(String clusterId, String slots, String... addresses) {
        return "relaymem_cluster_id:%s\r\nrelaymem_slots:%s\r\nrelaymem_addresses:%s\r\n"
                .formatted(clusterId, slots, String.join(",", addresses));
    }

    @Test
    void refusesAnotherClusterAtOneAddressButFollowsARestore() throws IOException, InterruptedException {
        try (ScriptedNode reused = startNode("127.0.0.1", 0, 1);
                ScriptedNode stopped = startNode("127.0.0.1", 0, 2);
                ScriptedNode foreign = startNode("127.0.0.1", 0, 3)) {
            reused.nodeTable = formatTable(reused.getAddress(), stopped.getAddress());
            reused.clusterInfo = formatInfo("own", "0-16383", reused.getAddress(), stopped.getAddress());
            stopped.stopServer();
            try (RelaymemClient client = RelaymemClient.connect(OPTIONS, reused.getAddress())) {
                foreign.clusterInfo = formatInfo("foreign", "0-16383", reused.getAddress(), foreign.getAddress());
                reused.clusterInfo = foreign.clusterInfo;
                reused.nodeTable = formatTable(foreign.getAddress(), reused.getAddress());
                reused.discoveries.drainPermits();

                CompletableFuture<WriteResult> write = client.writeAsync("u1", Change.forget("m1"));
                reused.discoveries.acquire();

                assertThat(write).isNotDone();
                reused.nodeTable = formatTable(reused.getAddress(), stopped.getAddress());
                reused.clusterInfo = formatInfo("restored", "0-16383", reused.getAddress(), stopped.getAddress())
                        + "relaymem_restored_from:own\r\n";
                assertThat(write.join().index()).isEqualTo(1);
                assertThat(foreign.dataCommands).isEmpty();
            }
        }
    }

    @Test
    void refusesAnUnrelatedClusterAtAllAddresses() throws IOException {
        try (ScriptedNode node = startNode("127.0.0.1", 0, 1)) {
            node.nodeTable = "a %s@0 master - 0 0 1 connected 0-16383\n".formatted(node.getAddress());
            String template = formatInfo("%s", "0-16383", node.getAddress()) + "relaymem_restored_from:%s\r\n";
            node.clusterInfo = template.formatted("first-restore", "original");
            try (RelaymemClient client =
                    RelaymemClient.connect(OPTIONS.withTimeout(Duration.ofSeconds(2)), node.getAddress())) {
                for (String sourceId : List.of("", "unrelated")) {
                    node.clusterInfo = template.formatted("new", sourceId);
                    assertThatThrownBy(() -> writeMemory(client)).isInstanceOf(RequestException.class);
                    assertThat(node.dataCommands).isEmpty();
                }

                node.clusterInfo = template.formatted("second-restore", "original");

                assertThat(writeMemory(client)).isEqualTo(1);
            }
        }
    }

    @Test
    @ExpectedToFail(
            value = "A cluster that c1a6d1b restored states no source, so nothing in CLUSTER INFO relates the two",
            withExceptions = RequestException.class)
    void followsASecondRestoreOfABackupThatAnEarlierReleaseRestored() throws IOException {
        try (ScriptedNode node = startNode("127.0.0.1", 0, 1)) {
            node.nodeTable = "a %s@0 master - 0 0 1 connected 0-16383\n".formatted(node.getAddress());
            String template = formatInfo("%s", "0-16383", node.getAddress()) + "relaymem_restored_from:%s\r\n";
            node.clusterInfo = template.formatted("first-restore", "");
            try (RelaymemClient client =
                    RelaymemClient.connect(OPTIONS.withTimeout(Duration.ofSeconds(2)), node.getAddress())) {
                node.clusterInfo = template.formatted("second-restore", "original");

                assertThat(writeMemory(client)).isEqualTo(1);
            }
        }
    }

    @Test
    void listingFailsInsteadOfAskingOneClusterTwice() throws IOException {
        try (ScriptedNode first = new ScriptedNode();
                ScriptedNode second = new ScriptedNode()) {
            first.nodeTable = "a %s@0 master - 0 0 1 connected 0-99\nb %s@0 master - 0 0 1 connected 100-16383\n"
                    .formatted(first.getAddress(), second.getAddress());
            for (ScriptedNode node : List.of(first, second)) {
                node.clusterInfo = formatInfo("c1", "0-99", first.getAddress());
                node.setReply("*3\r\n:1\r\n$-1\r\n*1\r\n$2\r\nu1\r\n");
            }
            try (RelaymemClient client =
                    RelaymemClient.connect(OPTIONS.withTimeout(Duration.ofSeconds(1)), first.getAddress())) {
                assertThatThrownBy(() -> client.listNamespaces("", 10, null)).isInstanceOf(RequestException.class);
                assertThat(second.dataCommands).isEmpty();
            }
        }
    }

    @Test
    @ExpectedToFail(
            value = "At the first contact, the cluster equals another fleet's cluster at one reused address",
            withExceptions = RequestException.class)
    void newClientReachesAClusterWhoseMajorityIsMissingFromTheFleetFile() throws IOException {
        try (ScriptedNode seed = new ScriptedNode();
                ScriptedNode remaining = startNode("127.0.0.1", 0, 1);
                ScriptedNode firstReplacement = new ScriptedNode();
                ScriptedNode secondReplacement = new ScriptedNode()) {
            seed.nodeTable = "a %s@0 master - 0 0 1 connected 0-0\nb %s@0 master - 0 0 1 connected 1-16383\n"
                    .formatted(seed.getAddress(), remaining.getAddress());
            seed.clusterInfo = formatInfo("c1", "0-0", seed.getAddress());
            remaining.clusterInfo = formatInfo(
                    "c2",
                    "1-16383",
                    remaining.getAddress(),
                    firstReplacement.getAddress(),
                    secondReplacement.getAddress());
            try (RelaymemClient client =
                    RelaymemClient.connect(OPTIONS.withTimeout(Duration.ofSeconds(2)), seed.getAddress())) {
                assertThat(writeMemory(client)).isEqualTo(1);
            }
        }
    }

    @Test
    void redirectToAKnownNameNeedsNoLookup() throws IOException {
        writeHostsFile("127.0.0.1 leader.test\n");
        try (ScriptedNode follower = startNode("127.0.0.1", 0, 1);
                ScriptedNode leader = startNode("127.0.0.1", 0, 2)) {
            String leaderAddress = "leader.test:" + leader.getPort();
            follower.nodeTable = formatTable(follower.getAddress(), leaderAddress);
            follower.setReply("-MOVED 1 " + leaderAddress + "\r\n");
            try (RelaymemClient client = RelaymemClient.connect(OPTIONS, follower.getAddress());
                    SilentResolver _ = new SilentResolver()) {
                for (int i = 0; i < 2 || follower.dataCommands.isEmpty(); i++) {
                    // The first reply of each round sends the client back to the follower.
                    AtomicBoolean redirected = new AtomicBoolean();
                    leader.replies = () -> redirected.getAndSet(true)
                            ? "*3\r\n:1\r\n:2\r\n:1\r\n"
                            : "-MOVED 1 " + follower.getAddress() + "\r\n";
                    assertThat(client.writeAsync("u1", Change.forget("m1"))).succeedsWithin(OPTIONS.timeout());
                }
            }
        }
    }

    /** Replaces the hosts file by a named pipe, so that each lookup blocks until {@link #close}. */
    private static final class SilentResolver implements AutoCloseable {
        private final Path hostsFile = Path.of(System.getProperty("jdk.net.hosts.file"));
        private final RandomAccessFile pipe;

        SilentResolver() throws IOException {
            Files.delete(hostsFile);
            assertThat(new ProcessBuilder("mkfifo", hostsFile.toString())
                            .start()
                            .onExit()
                            .join()
                            .exitValue())
                    .isZero();
            pipe = new RandomAccessFile(hostsFile.toFile(), "rw");
        }

        @Override
        public void close() throws IOException {
            Files.delete(hostsFile);
            pipe.close();
        }
    }

    @Test
    void resolvesNamesAgain() throws IOException {
        writeHostsFile("127.0.0.1 node1.test\n");
        try (ScriptedNode original = startNode("127.0.0.1", 0, 1);
                ScriptedNode moved = startNode("127.0.0.2", original.getPort(), 2)) {
            String address = "node1.test:" + original.getPort();
            original.nodeTable = formatTable(address, "unresolved.test:" + original.getPort());
            moved.nodeTable = original.nodeTable;
            try (RelaymemClient client = RelaymemClient.connect(OPTIONS, address)) {
                assertThat(writeMemory(client)).isEqualTo(1);

                original.stopServer();
                writeHostsFile("127.0.0.2 node1.test\n");

                assertThat(writeMemory(client)).isEqualTo(2);
            }
        }
    }

    @Test
    void followsTheReplacementOfAllMachines() throws IOException {
        try (ScriptedNode first = startNode("127.0.0.1", 0, 1);
                ScriptedNode second = startNode("127.0.0.1", 0, 2);
                ScriptedNode third = startNode("127.0.0.1", 0, 3);
                ScriptedNode fourth = startNode("127.0.0.1", 0, 4)) {
            first.nodeTable = formatTable(first.getAddress(), second.getAddress());
            second.nodeTable = formatTable(third.getAddress(), second.getAddress());
            third.nodeTable = formatTable(fourth.getAddress(), third.getAddress());
            second.setReply(ScriptedNode.NO_REPLY);
            try (RelaymemClient client = RelaymemClient.connect(OPTIONS, first.getAddress())) {
                first.stopServer();
                assertThat(writeMemory(client)).isEqualTo(3);

                second.stopServer();
                third.setReply(ScriptedNode.NO_REPLY);
                assertThat(writeMemory(client)).isEqualTo(4);
            }
        }
    }
}
