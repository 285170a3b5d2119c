package io.relaymem.server.connection;

import static io.relaymem.server.testing.Conditions.takeNext;
import static io.relaymem.server.testing.Conditions.waitUntil;
import static io.relaymem.server.testing.SocketClient.getElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.connection.TwoLoopServer.Link;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A connection changes its loop without an effect that its client can see. */
class ConnectionMoveTest {
    private static final List<Object> EMPTY_RESULT = List.of(0L, "$-1", List.of());

    @TempDir
    private Path directory;

    @AutoClose
    private TwoLoopServer server;

    @Test
    void pipelineKeepsItsOrderThroughMoves() throws Exception {
        server = new TwoLoopServer(directory, false);
        Link link = server.connect();
        for (int moveCount = 0; moveCount < 40; ) {
            int loopIndex = server.findLoopIndex(link);
            link.client()
                    .sendLines(IntStream.range(0, 200)
                            .mapToObj(index -> index % 2 == 0 ? "MEM.GET n m" : "ECHO " + index)
                            .toArray(String[]::new));
            link.client().sendText("ECHO incom");
            beginMove(link);
            for (int index = 0; index < 200; index++) {
                assertThat(link.client().readValue()).isEqualTo(index % 2 == 0 ? EMPTY_RESULT : "" + index);
            }
            assertThat(link.client().callInline("plete")).isEqualTo("incomplete");
            moveCount += server.findLoopIndex(link) == loopIndex ? 0 : 1;
        }
    }

    @Test
    void unreadRepliesFollowTheConnection() throws Exception {
        server = new TwoLoopServer(directory, false);
        Link link = server.connect();
        String text = "x".repeat(100_000);
        for (int count = 0; count < 200; count++) {
            link.client().sendLines("ECHO " + text);
        }
        waitUntil("the socket is full", () -> !link.channel().isWritable());

        moveToFirstLoop(link);

        assertThat(link.client().readValues(200)).containsOnly(text);
    }

    @Test
    void waitingRequestCancelsTheMoveInsteadOfBlockingTheConnection() throws Exception {
        server = new TwoLoopServer(directory, false);
        Link link = server.connect();
        assertThat(link.client().callInline("CLIENT UNORDERED ON")).isEqualTo("+OK");
        link.client().sendLines("MEM.GET n m MININDEX 0");
        ReadSubmission heldRecall = takeNext(server.heldRecalls);

        beginMove(link);

        assertThat(link.client().callInline("MEM.GET n m")).isEqualTo(List.of(1L, EMPTY_RESULT));
        assertThat(server.findLoopIndex(link)).isEqualTo(1);
        server.allowRecall(heldRecall);
        assertThat(getElement(link.client().readValue(), 0)).isEqualTo(0L);
    }

    @Test
    void connectionThatEndsDuringAMoveIsReleased() throws Exception {
        server = new TwoLoopServer(directory, false);
        for (int count = 0; count < 150; count++) {
            Link link = server.connect();
            link.client().sendLines("MEM.GET n m");
            beginMove(link);
            switch (count % 3) {
                case 0 -> link.client().close();
                case 1 -> link.channel().close().await();
                default -> {
                    link.client().shutDownOutput();
                    assertThat(link.client().readValue()).isEqualTo(EMPTY_RESULT);
                    assertThat(link.client().isAtEndOfStream()).isTrue();
                }
            }
        }

        waitUntil("all connections are released", () -> server.budget.getConnectionCount() == 0);
        assertThat(server.budget.getBufferedBytes()).isZero();
    }

    @Test
    void lightlyLoadedConnectionIsPackedOnTheFirstLoop() throws Exception {
        server = new TwoLoopServer(directory, true);
        Link activeLink = server.connect();
        Link idleLink = server.connect();

        waitUntil("the connection has moved", () -> {
            assertThat(activeLink.client().callInline("MEM.GET n m")).isEqualTo(EMPTY_RESULT);
            return server.findLoopIndex(activeLink) == 0;
        });

        assertThat(server.findLoopIndex(idleLink)).isEqualTo(1);
    }

    private void moveToFirstLoop(Link link) throws Exception {
        waitUntil("the connection has moved", () -> {
            if (server.findLoopIndex(link) == 1) {
                beginMove(link);
            }
            return server.findLoopIndex(link) == 0;
        });
    }

    /** Starts a move to the other loop, without the delay that follows an earlier one. */
    private void beginMove(Link link) throws Exception {
        EventLoop loop = link.channel().eventLoop();
        RequestProcessor target = server.processors.get(1 - server.findLoopIndex(link));
        loop.submit(() -> {
                    if (link.channel().eventLoop().inEventLoop()
                            && link.channel().isRegistered()
                            && link.connection().move.canBegin(Long.MAX_VALUE / 2 + MonotonicClock.getNanos())) {
                        link.connection().move.beginMove(target, false, MonotonicClock.getNanos());
                    }
                })
                .get();
    }
}
