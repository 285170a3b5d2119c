package io.relaymem.bench.delay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.relaymem.admin.support.Polling;
import io.relaymem.cluster.process.CpuSet;
import io.relaymem.cluster.support.Programs;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs assertions inside a delayed network. */
class DelayedNetworkTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(10);
    private static final int EXPECTED_EXIT_STATUS = 42;

    @Test
    @Timeout(120)
    void delaysPacketsWithoutChangingThem(@TempDir Path directory) throws Exception {
        runScenario(new DelayedNetwork(ROUND_TRIP), EchoScenario.class, directory);
    }

    @Test
    @Timeout(120)
    void delaysAndCountsPacketsByZone(@TempDir Path directory) throws Exception {
        NetworkModel model = new NetworkModel(
                List.of(
                        List.of(Duration.ZERO, ZoneScenario.LONG_ROUND_TRIP),
                        List.of(ZoneScenario.LONG_ROUND_TRIP, Duration.ZERO)),
                ZoneScenario.PACKET_COST,
                ZoneScenario.PACKET_COST.multipliedBy(2));
        runScenario(new DelayedNetwork(model, CpuSet.UNRESTRICTED), ZoneScenario.class, directory);
    }

    private static void runScenario(DelayedNetwork network, Class<?> scenario, Path directory) throws Exception {
        Path outputFile = directory.resolve("output");
        List<String> command = DelayedNetwork.buildJavaCommand(scenario, List.of());
        Process process = new ProcessBuilder(network.wrapCommand(command))
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(process.waitFor()).as(Files.readString(outputFile)).isEqualTo(EXPECTED_EXIT_STATUS);
        } finally {
            process.destroy();
        }
    }

    static final class ZoneScenario {
        static final Duration LONG_ROUND_TRIP = Duration.ofSeconds(4);
        static final Duration PACKET_COST = Duration.ofMillis(5);
        private static final int BURST_LENGTH = 10;

        public static void main(String[] arguments) throws IOException {
            try (DatagramSocket client = new DatagramSocket(0, ZoneAddresses.getClientAddress(0));
                    DatagramSocket distantNode = new DatagramSocket(0, ZoneAddresses.getNodeAddress(1, 2));
                    DatagramSocket node = new DatagramSocket(0, ZoneAddresses.getNodeAddress(0, 1))) {
                long startNanos = System.nanoTime();
                distantNode.send(new DatagramPacket(new byte[] {-1}, 1, node.getLocalSocketAddress()));
                for (byte value = 0; value < BURST_LENGTH; value++) {
                    client.send(new DatagramPacket(new byte[] {value}, 1, node.getLocalSocketAddress()));
                }
                for (byte value = 0; value < BURST_LENGTH; value++) {
                    assertThat(receiveByte(node))
                            .as("the burst overtakes the distant packet, in order")
                            .isEqualTo(value);
                }
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                        .isGreaterThanOrEqualTo(PACKET_COST.multipliedBy(2 * BURST_LENGTH + 1));
                assertThat(receiveByte(node)).isNegative();
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                        .isGreaterThanOrEqualTo(LONG_ROUND_TRIP.dividedBy(2));
            }
            // A datagram has 28 bytes of headers.
            PacketCounts counts = PacketCounter.readCounts();
            assertThat(counts).isEqualTo(new PacketCounts(BURST_LENGTH + 1, BURST_LENGTH, 1, 29, counts.lateCount()));
            checkLatePacket();
            System.exit(EXPECTED_EXIT_STATUS);
        }

        /** Pauses the forwarder, which is this process's parent, until a packet that it has read is overdue. */
        private static void checkLatePacket() throws IOException {
            String forwarderId =
                    Long.toString(ProcessHandle.current().parent().orElseThrow().pid());
            try (DatagramSocket distantNode = new DatagramSocket(0, ZoneAddresses.getNodeAddress(1, 2));
                    DatagramSocket node = new DatagramSocket(0, ZoneAddresses.getNodeAddress(0, 1))) {
                distantNode.send(new DatagramPacket(new byte[] {1}, 1, node.getLocalSocketAddress()));
                node.send(new DatagramPacket(new byte[] {2}, 1, node.getLocalSocketAddress()));
                assertThat(receiveByte(node)).isEqualTo((byte) 2);
                Programs.runProgram(List.of("sh", "-c", "kill -s STOP " + forwarderId));
                Uninterruptibles.sleepUninterruptibly(
                        LONG_ROUND_TRIP.dividedBy(2).plusMillis(20));
                long initialCount = PacketCounter.readCounts().lateCount();
                Programs.runProgram(List.of("sh", "-c", "kill -s CONT " + forwarderId));
                assertThat(receiveByte(node)).isEqualTo((byte) 1);
                Polling.waitUntil(
                        "a late packet",
                        Duration.ofSeconds(30),
                        () -> PacketCounter.readCounts().lateCount() > initialCount);
            }
        }

        private static byte receiveByte(DatagramSocket socket) throws IOException {
            DatagramPacket packet = new DatagramPacket(new byte[1], 1);
            socket.receive(packet);
            return packet.getData()[0];
        }
    }

    static final class EchoScenario {
        /** Exceeds the forwarder's ring buffer. */
        private static final int TRANSFER_BYTES = 80 << 20;

        public static void main(String[] arguments) throws IOException {
            try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.2"));
                    Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
                    Socket server = listener.accept()) {
                for (int value = 0; value < 20; value++) {
                    long startNanos = System.nanoTime();
                    client.getOutputStream().write(value);
                    server.getOutputStream().write(server.getInputStream().read());
                    int echo = client.getInputStream().read();
                    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(ROUND_TRIP);
                    assertThat(echo).isEqualTo(value);
                }
                byte[] payload = new byte[TRANSFER_BYTES];
                new SplittableRandom(1).nextBytes(payload);
                Thread.startVirtualThread(
                        () -> Uncheck.run(() -> client.getOutputStream().write(payload)));
                assertThat(Arrays.mismatch(server.getInputStream().readNBytes(TRANSFER_BYTES), payload))
                        .isEqualTo(-1);
            }
            checkExemptPort();
            System.exit(EXPECTED_EXIT_STATUS);
        }

        private static void checkExemptPort() throws IOException {
            int port = 1_234;
            DelayedNetwork.exemptPorts(port, port);
            long initialByteCount = readUndelayedByteCount();
            try (ServerSocket listener = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
                    Socket client = new Socket(listener.getInetAddress(), port);
                    Socket server = listener.accept()) {
                client.getOutputStream().write(new byte[10_000]);
                server.getOutputStream().write(server.getInputStream().readNBytes(10_000));
                assertThat(client.getInputStream().readNBytes(10_000)).hasSize(10_000);
            }
            assertThat(readUndelayedByteCount() - initialByteCount).isGreaterThan(20_000);
        }

        private static long readUndelayedByteCount() throws IOException {
            return Long.parseLong(
                    Files.readString(Path.of("/proc/net/dev")).replaceFirst("(?s).* lo: *(\\d+).*", "$1"));
        }
    }
}
