package io.relaymem.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
