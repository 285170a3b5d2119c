package io.relaymem.server.peer;

import static io.relaymem.server.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.config.DiskGenerations;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.ChunkPool;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.HistoryEnd;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.numbering.HistoryOrigin;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replica's own transport only records messages here, so whatever reaches the follower has passed the sender's thread. */
class EntrySenderTest implements PeerListener {
    private static final NodeVersions MARKED = new NodeVersions(2, 2, 2);
    private static final int BATCH_BYTES = 1 << 20;

    private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    private final BlockingQueue<Object> received = new LinkedBlockingQueue<>();
    private final List<Message> replicaMessages = new ArrayList<>();
    private final IoLoop followerLoop = new IoLoop("follower", fatalErrors::add);
    private final EntryLog log = new EntryLog(Layer.RAFT, new ChunkPool(BATCH_BYTES, ByteBuffer::allocate));

    @TempDir
    private Path directory;

    private EntrySender sender;
    private int leaderId;
    private int followerId;

    @AfterEach
    void stopLoops() {
        sender.stop();
        followerLoop.stop();
        assertThat(fatalErrors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void busyLeaderSendsCopiesInOrderAndFallsBackWithoutItsConnection(int nodeId) throws Exception {
        startNodes(nodeId);
        sendMessage(createAppend(0, 10), MARKED);
        assertThat(replicaMessages).hasSize(1);
        waitUntil("the sender's thread takes an append", this::isAppendOffloaded);

        Message.Append first = createAppend(7, 100);
        Message.Append second = createAppend(8, 100);
        Message resignation = new Message.Resignation(Layer.RAFT, 1, followerId);
        List<Object> expected = List.of(copyContent(first), copyContent(second), resignation);
        sender.send(followerId, createEnvelope(first, MARKED));
        first.entries().bytes().put(50, (byte) -1);
        sender.send(followerId, createEnvelope(second, MARKED));
        sendMessage(resignation, MARKED);
        waitUntil("the resignation arrives", () -> received.contains(resignation));
        assertThat(received).endsWith(expected.toArray());

        followerLoop.stop();
        waitUntil("appends return to the replica's transport", () -> !isAppendOffloaded());
    }

    @Test
    void unmarkedLeaderOpensNoConnection() throws Exception {
        startNodes(1);

        for (int count = 0; count < 300; count++) {
            sendMessage(createAppend(0, BATCH_BYTES), NodeVersions.FIRST);
            LockSupport.parkNanos(1_000_000);
        }

        assertThat(replicaMessages).hasSize(300);
    }

    @Override
    public void onMessage(Envelope envelope) {
        received.add(envelope.message() instanceof Message.Append append ? copyContent(append) : envelope.message());
    }

    @Override
    public void onDisconnected(int nodeId) {}

    private void startNodes(int nodeId) throws IOException {
        leaderId = nodeId;
        followerId = 3 - nodeId;
        List<NodeConfig> configs = TestConfigs.createConfigs(directory, 2, 10);
        followerLoop.start(() -> Long.MAX_VALUE);
        new PeerTransport(configs.get(followerId - 1), followerLoop, this).start();
        sender = new EntrySender(
                configs.get(leaderId - 1),
                (_, envelope) -> replicaMessages.add(envelope.message()),
                _ -> true,
                fatalErrors::add);
    }

    /** Sends one batch that alone makes the leader busy. */
    private boolean isAppendOffloaded() {
        replicaMessages.clear();
        sendMessage(createAppend(0, 11 * BATCH_BYTES), MARKED);
        return replicaMessages.isEmpty();
    }

    private Message.Append createAppend(int previousIndex, int payloadBytes) {
        log.truncateAfter(0);
        log.append(EntryType.WRITE, 1, previousIndex, 1, new byte[payloadBytes]);
        return new Message.Append(
                1,
                new Position(Layer.RAFT, 1, previousIndex),
                0,
                0,
                0,
                true,
                true,
                payloadBytes < BATCH_BYTES ? log.copyEntries() : log.getBatch(0, 1, 1));
    }

    private void sendMessage(Message message, NodeVersions versions) {
        sender.send(followerId, createEnvelope(message, versions));
        sender.flush();
    }

    private Envelope createEnvelope(Message message, NodeVersions versions) {
        return new Envelope(
                leaderId,
                7,
                Generations.INITIAL,
                DiskGenerations.INITIAL,
                HistoryOrigin.EMPTY,
                new HistoryEnd(0, 0, 0, 0),
                message,
                versions,
                0,
                0);
    }

    private static ByteBuffer copyContent(Message.Append append) {
        byte[] bytes = new byte[append.entries().getByteCount()];
        append.entries().bytes().get(0, bytes);
        return ByteBuffer.wrap(bytes);
    }
}
