package io.relaymem.server.peer;

import static io.relaymem.server.testing.Conditions.takeNext;
import static io.relaymem.server.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.config.PrivateFiles;
import io.relaymem.consensus.config.DiskGenerations;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.HistoryEnd;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.numbering.HistoryOrigin;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.testing.LogCapture;
import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connects two transports over loopback. Node 2 dials node 1. */
class PeerTransportTest {
    private final List<IoLoop> loops = new ArrayList<>();
    private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    private final LogCapture log = new LogCapture();

    @TempDir
    private Path directory;

    private List<NodeConfig> configs;

    @BeforeEach
    void createConfigs() throws IOException {
        configs = TestConfigs.createConfigs(directory, 2, 10);
    }

    @AfterEach
    void stopLoops() {
        loops.forEach(IoLoop::stop);
        log.close();
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void reportsAClosedConnectionAndReconnects() throws Exception {
        Endpoint first = new Endpoint(configs.get(0));
        Endpoint second = new Endpoint(configs.get(1));
        byte[] chunk = new byte[1 << 20];
        new SplittableRandom(1).nextBytes(chunk);
        assertThat(((Message.ChunkReply) second.deliverTo(first, new Message.ChunkReply(1, 0, chunk))).bytes())
                .isEqualTo(chunk);
        assertDelivery(first, second);

        first.loop.stop();
        assertThat(takeNext(second.disconnections)).isEqualTo(1);
        assertDelivery(second, new Endpoint(configs.get(0)));
    }

    /** After a failed write, Netty reports the close two tasks later, so an overdue redial timer runs before that. */
    @Test
    void reconnectsIfAWriteFailsDuringALongIteration() throws Exception {
        Endpoint first = new Endpoint(configs.get(0));
        Endpoint second = new Endpoint(configs.get(1));
        assertDelivery(second, first);

        second.runInNextStep(() -> {
            first.loop.stop();
            for (int writeCount = 0; writeCount < 5; writeCount++) {
                second.transport.send(
                        1,
                        new Envelope(
                                2,
                                7,
                                Generations.INITIAL,
                                DiskGenerations.INITIAL,
                                HistoryOrigin.EMPTY,
                                new HistoryEnd(0, 0, 0, 0),
                                new Message.DigestReport(1, 2),
                                NodeVersions.FIRST,
                                0,
                                0));
                second.transport.flush();
                LockSupport.parkNanos(20_000_000);
            }
        });
        assertThat(takeNext(second.disconnections)).isEqualTo(1);
        assertDelivery(second, new Endpoint(configs.get(0)));
    }

    @Test
    void replacesASilentConnectionWithoutReportingADisconnection() throws Exception {
        try (BlackholeProxy proxy = new BlackholeProxy(configs.get(0).getNode(1).peerPort())) {
            Endpoint first = new Endpoint(configs.get(0));
            Endpoint second = connectThrough(proxy);
            assertDelivery(first, second);
            proxy.silenceOpenConnections();
            assertDelivery(second, first);
            assertThat(first.disconnections).isEmpty();
            assertThat(second.disconnections).isEmpty();
        }
    }

    @Test
    void keepsAConnectionOnWhichOneFrameTakesFourSeconds() throws Exception {
        try (BlackholeProxy proxy = new BlackholeProxy(configs.get(0).getNode(1).peerPort())) {
            Endpoint first = new Endpoint(configs.get(0));
            Endpoint second = connectThrough(proxy);
            proxy.limitRate(64 << 10);
            Message received = first.deliverTo(second, new Message.ChunkReply(1, 0, new byte[256 << 10]));
            assertThat(((Message.ChunkReply) received).bytes()).hasSize(256 << 10);
            assertThat(second.partialBulkSenders).isNotEmpty().containsOnly(1);
        }
    }

    /** The offsets are in the frame's length and in the command. */
    @ParameterizedTest
    @ValueSource(ints = {2, 900})
    void closesAConnectionThatCorruptsAFrame(int offset) throws Exception {
        try (BlackholeProxy proxy = new BlackholeProxy(configs.get(0).getNode(1).peerPort())) {
            Endpoint first = new Endpoint(configs.get(0));
            Endpoint second = connectThrough(proxy);
            assertDelivery(second, first);
            proxy.corruptNextLargeRead(offset);
            second.sendAs(2, 1, new Message.Forward(1, 1, 1, new byte[BlackholeProxy.MIN_CORRUPTED_READ_BYTES]));
            assertThat(takeNext(first.disconnections)).isEqualTo(2);
            assertThat(first.messages).noneMatch(Message.Forward.class::isInstance);
            assertThat(log.hasMessage("corrupted in transit")).isTrue();
            assertDelivery(first, second);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            /secret"           | /other-secret"  | another cluster secret
            "dimension" : 2    | "dimension" : 3 | dimension is
            "\\p{XDigit}{8}-   | "00000000-      | cluster_id is
            """)
    void rejectsAPeerWithAnotherConfiguration(String pattern, String replacement, String expectedWarning)
            throws Exception {
        PrivateFiles.writeText(directory.resolve("other-secret"), "another secret of sufficient length");
        Endpoint first = new Endpoint(configs.get(0));
        Endpoint second = new Endpoint(editSecondConfig(text -> text.replaceFirst(pattern, replacement)));
        waitUntil("the peer is rejected", () -> {
            second.sendAs(2, 1, new Message.DigestReport(1, 2));
            return log.hasMessage(expectedWarning);
        });
        assertThat(first.messages).isEmpty();
    }

    @Test
    void markedAndUnmarkedNodesExchangeMessagesUntilAMarkIsUnsupported() throws Exception {
        Endpoint first = new Endpoint(configs.get(0));
        first.versions = new NodeVersions(2, 2, 2);
        first.sendAs(1, 2, new Message.DigestReport(1, 2));
        Endpoint second = new Endpoint(configs.get(1));
        assertDelivery(first, second);
        assertDelivery(second, first);

        first.versions = new NodeVersions(3, 3, 2);
        first.sendAs(1, 2, new Message.HistoryConflict(1));
        assertThat(takeNext(second.disconnections)).isEqualTo(1);
        waitUntil(
                "both nodes have logged the cause",
                () -> log.hasMessage("node 2 runs a release without cluster version 3")
                        && log.hasMessage("message format version is 7, expected 5 to 6"));
        assertThat(second.messages).noneMatch(Message.HistoryConflict.class::isInstance);
    }

    @Test
    void rejectsAMessageUnderAnotherSenderId() throws Exception {
        Endpoint first = new Endpoint(configs.get(0));
        Endpoint second = new Endpoint(configs.get(1));
        assertDelivery(first, second);
        second.sendAs(1, 1, new Message.DigestReport(1, 2));
        assertThat(takeNext(log.getMessages())).contains("node 2 sent a message as node 1");
        assertThat(first.messages).isEmpty();
    }

    private Endpoint connectThrough(BlackholeProxy proxy) throws Exception {
        return new Endpoint(editSecondConfig(
                text -> text.replace("[ ]", "[{\"id\":1,\"host\":\"127.0.0.1\",\"port\":" + proxy.getPort() + "}]")));
    }

    private NodeConfig editSecondConfig(UnaryOperator<String> edit) throws IOException {
        Path file = directory.resolve("node2.json");
        NodeConfigFile.writeConfig(file, configs.get(1));
        return NodeConfigFile.readConfig(Files.writeString(file, edit.apply(Files.readString(file))));
    }

    private static void assertDelivery(Endpoint sender, Endpoint receiver) throws Exception {
        Message message = new Message.DigestReport(sender.nodeId, 42);
        assertThat(sender.deliverTo(receiver, message)).isEqualTo(message);
    }

    private final class Endpoint implements PeerListener {
        private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
        private final BlockingQueue<Integer> disconnections = new LinkedBlockingQueue<>();
        private final BlockingQueue<Integer> partialBulkSenders = new LinkedBlockingQueue<>();
        private final IoLoop loop = new IoLoop("peer-test", fatalErrors::add);
        private final List<Runnable> stepActions = new ArrayList<>();
        private final PeerTransport transport;
        private final int nodeId;
        private volatile NodeVersions versions = NodeVersions.FIRST;

        Endpoint(NodeConfig config) {
            nodeId = config.nodeId();
            transport = new PeerTransport(config, loop, this);
            loops.add(loop);
            loop.start(() -> {
                stepActions.forEach(Runnable::run);
                stepActions.clear();
                transport.flush();
                return Long.MAX_VALUE;
            });
            transport.start();
        }

        /** Retransmits {@code message} as the replica would, and returns what {@code receiver} got first. */
        Message deliverTo(Endpoint receiver, Message message) throws Exception {
            waitUntil("the message arrives", () -> {
                sendAs(nodeId, receiver.nodeId, message);
                return !receiver.messages.isEmpty();
            });
            return receiver.messages.remove();
        }

        void runInNextStep(Runnable action) {
            loop.execute(() -> stepActions.add(action));
        }

        void sendAs(int senderId, int receiverId, Message message) {
            loop.execute(() -> transport.send(
                    receiverId,
                    new Envelope(
                            senderId,
                            7,
                            Generations.INITIAL,
                            DiskGenerations.INITIAL,
                            HistoryOrigin.EMPTY,
                            new HistoryEnd(0, 0, 0, 0),
                            message,
                            versions,
                            0,
                            0)));
        }

        @Override
        public void onMessage(Envelope envelope) {
            messages.add(envelope.message());
        }

        @Override
        public void onPartialMessage(int peerId, boolean isBulk) {
            if (isBulk) {
                partialBulkSenders.add(peerId);
            }
        }

        @Override
        public void onDisconnected(int peerId) {
            disconnections.add(peerId);
        }
    }
}
