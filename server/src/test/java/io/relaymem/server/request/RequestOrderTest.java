package io.relaymem.server.request;

import static io.relaymem.server.testing.Conditions.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.SecurityConfig;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.connection.ClientConnection;
import io.relaymem.server.connection.RecallWorkers;
import io.relaymem.server.connection.RequestProcessor;
import io.relaymem.server.http.HttpConnection;
import io.relaymem.server.http.OperatorEndpoints;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.loop.Sockets;
import io.relaymem.server.resp.RespConnection;
import io.relaymem.server.security.ClientSecurity;
import io.relaymem.server.security.Revocations;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.server.security.TokenFile;
import io.relaymem.server.status.StatusSource;
import io.relaymem.server.testing.LimitedAllocator;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests a RESP connection over a real socket while the test takes the replica's decisions, in any order. */
class RequestOrderTest {
    private static final int MAX_OPEN_REPLIES = 2_048;

    private final BlockingQueue<Object> submissions = new LinkedBlockingQueue<>();
    private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    private final IoLoop loop = new IoLoop("test", fatalErrors::add);
    private final MemoryEngine engine = new MemoryEngine(EngineOptions.of(TestConfigs.DIMENSION, 1 << 20));
    private final AtomicInteger iterationCount = new AtomicInteger();
    private volatile long timeSliceNanos = 1_000_000;
    private volatile MemoryEngine servingEngine = engine;
    private volatile Channel lastChannel;
    private volatile boolean quarantined;
    private volatile ClientSecurity security = ClientSecurity.UNRESTRICTED;
    private RequestProcessor processor;
    private int port;
    private int httpPort;
    private SocketClient client;

    @BeforeEach
    void startListener(@TempDir Path directory) throws IOException {
        NodeConfig config = TestConfigs.createConfigs(directory, 1, 10).getFirst();
        Object replica = Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicaGateway.class, StatusSource.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "getConfig" -> config;
                    case "getLoop" -> loop;
                    case "getEngine" -> servingEngine;
                    case "isLoaded" -> true;
                    case "isQuarantined" -> quarantined;
                    case "getProbeReports" -> null;
                    case "submitWrite", "submitRead", "requestMigration" -> submissions.add(arguments[0]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        processor = new RequestProcessor(
                loop,
                (ReplicaGateway) replica,
                new ClientBudget(config.settings()),
                new RecallWorkers(fatalErrors::add));
        loop.start(() -> {
            iterationCount.incrementAndGet();
            processor.flushSubmissions();
            processor.flushCompletions();
            return processor.processRequests(timeSliceNanos, Long.MAX_VALUE);
        });
        port = config.getNode(1).respPort();
        Sockets.bindListener("RESP", Sockets.resolveAddress("127.0.0.1", port), List.of(loop), channel -> {
            lastChannel = channel;
            RespConnection.initializeChannel(channel, processor, (StatusSource) replica, /* fleet= */ null, security);
        });
        httpPort = config.getNode(1).httpPort();
        OperatorEndpoints endpoints = new OperatorEndpoints(
                (StatusSource) replica, (ReplicaGateway) replica, /* metrics= */ null, /* tokens= */ null);
        Sockets.bindListener(
                "HTTP",
                Sockets.resolveAddress("127.0.0.1", httpPort),
                List.of(loop),
                channel -> HttpConnection.initializeChannel(
                        channel, processor, config, endpoints, /* fleet= */ null, security));
        client = new SocketClient(port);
    }

    @AfterEach
    void stopListener() throws IOException {
        client.close();
        loop.stop();
        security.close();
        engine.close();
        assertThat(fatalErrors).isEmpty();
        assertThat(submissions).as("unexpected submissions").isEmpty();
    }

    @Test
    void pipelinesWritesAndHoldsOnlyTheRecallsOfTheirNamespace() throws Exception {
        client.sendLines("MEM.FORGET a m REQID 1", "MEM.FORGET a m REQID 2", "MEM.GET a m", "MEM.GET b m MININDEX 0");
        WriteSubmission firstWrite = takeWrite();
        WriteSubmission secondWrite = takeWrite();
        ReadSubmission otherNamespace = takeRead();
        assertThat(otherNamespace.getMinIndex()).isZero();

        loop.execute(otherNamespace::allow);
        applyWrite(firstWrite, 1);
        assertThat(client.readValue()).isEqualTo(List.of(1L, 1L, 0L));
        assertThat(submissions).isEmpty();
        applyWrite(secondWrite, 2);
        ReadSubmission sameNamespace = takeRead();
        loop.execute(() -> sameNamespace.refuse(Refusal.REPLICA_BEHIND));

        assertThat(client.readValue()).isEqualTo(List.of(1L, 2L, 0L));
        assertThat(client.readValue()).asString().startsWith("-CLUSTERDOWN REPLICA_BEHIND");
        assertThat(client.readValue()).isEqualTo(List.of(0L, "$-1", List.of()));
    }

    @Test
    void executesRecallsInOrderBeforeALaterWrite() throws Exception {
        client.sendLines("MEM.GET b m", "MEM.GET a m", "MEM.GET a m MININDEX 0", "MEM.FORGET a m REQID 1");
        ReadSubmission marker = takeRead();
        ReadSubmission first = takeRead();
        loop.execute(takeRead()::allow);
        loop.execute(marker::allow);
        assertThat(SocketClient.getElement(client.readValue(), 0)).isEqualTo(0L);
        assertThat(submissions).isEmpty();

        loop.execute(() -> engine.applyControl(1));
        loop.execute(first::allow);
        assertThat(client.readValues(2)).containsOnly(List.of(1L, "$-1", List.of()));
        assertThat(takeWrite().isForwardable()).isFalse();
    }

    @Test
    void refusesTheCommandsBehindAnUnknownOutcome() throws Exception {
        client.sendLines("MEM.FORGET a m REQID 1", "MEM.GET a m", "MEM.FORGET a m REQID 2");
        WriteSubmission write = takeWrite();
        loop.execute(() -> write.complete(new WriteOutcome.Refused(Refusal.OUTCOME_UNKNOWN)));
        assertThat(client.readValue()).asString().startsWith("-CLUSTERDOWN OUTCOME_UNKNOWN");
        assertThat(client.readValues(2))
                .allSatisfy(reply -> assertThat(reply).asString().startsWith("-CLUSTERDOWN NO_QUORUM"));

        client.sendLines("MEM.FORGET a m REQID 1");
        applyWrite(takeWrite(), 5);
        assertThat(client.readValue()).isEqualTo(List.of(1L, 5L, 0L));
    }

    @Test
    void numbersUnorderedRepliesAfterTheEarlierOrderedOnes() throws Exception {
        client.sendLines(
                "MEM.FORGET a m REQID 1", "CLIENT UNORDERED ON", "MEM.FORGET a m REQID 2", "PING", "MEM.GET a m");
        WriteSubmission orderedWrite = takeWrite();
        WriteSubmission unorderedWrite = takeWrite();
        ReadSubmission unorderedRead = takeRead();

        applyWrite(orderedWrite, 1);
        assertThat(client.readValues(3)).containsExactly(List.of(1L, 1L, 0L), "+OK", List.of(1L, "+PONG"));
        loop.execute(() -> unorderedRead.refuse(Refusal.NO_QUORUM));
        assertThat(client.readValue()).asString().startsWith("[2, -CLUSTERDOWN NO_QUORUM");
        applyWrite(unorderedWrite, 2);
        assertThat(client.readValue()).isEqualTo(List.of(0L, List.of(1L, 2L, 0L)));
    }

    @Test
    void refusesAnExpiredChainWithoutAnIterationForEachRequest() throws Exception {
        int chainLength = 100;
        client.sendLines(IntStream.rangeClosed(0, chainLength)
                .mapToObj(index -> index % 2 == 0 ? "MEM.FORGET a m REQID " + index : "MEM.GET a m")
                .toArray(String[]::new));
        client.sendLines("MEM.GET b m");
        WriteSubmission firstWrite = takeWrite();
        // The recall on the other namespace shows that the whole chain was parsed.
        takeRead();
        TimeUnit.NANOSECONDS.sleep(new RequestTimeout(0).getTimeoutNanos());

        iterationCount.set(0);
        applyWrite(firstWrite, 1);
        assertThat(client.readValue()).isEqualTo(List.of(1L, 1L, 0L));
        assertOverloadedReplies(chainLength);
        assertThat(iterationCount).hasValueLessThan(chainLength / 2);
    }

    @Test
    void servesAChainThatTakesLongerThanTheRequestTimeout() throws Exception {
        int pairCount = 100;
        client.sendText("MEM.FORGET a m REQID 1\r\nMEM.GET a m\r\n".repeat(pairCount));
        for (long index = 1; index <= pairCount; index++) {
            WriteSubmission write = takeWrite();
            TimeUnit.NANOSECONDS.sleep(new RequestTimeout(0).getTimeoutNanos() / pairCount);
            applyWrite(write, index);
            loop.execute(takeRead()::allow);
            assertThat(client.readValues(2)).containsExactly(List.of(1L, index, 0L), List.of(0L, "$-1", List.of()));
        }
    }

    @Test
    void raisesMinIndexToTheIndexOfAForwardedWrite() throws Exception {
        try (SocketClient http = new SocketClient(httpPort)) {
            http.sendText(SocketClient.formatPost("/v1/forget-all", "{\"namespace\":\"a\",\"request_id\":\"1\"}")
                    + SocketClient.formatPost("/v1/list", "{\"namespace\":\"a\",\"min_index\":0}"));
            applyWrite(takeWrite(), 7);

            assertThat(takeRead().getMinIndex()).isEqualTo(7);
        }
    }

    @Test
    void keepsTheDeadlinesOfAShortChain() throws Exception {
        client.sendLines("MEM.FORGET a m REQID 1", "MEM.GET a m", "MEM.GET b m");
        WriteSubmission write = takeWrite();
        takeRead();
        long latestDeadlineNanos = System.nanoTime() + new RequestTimeout(0).getTimeoutNanos();
        TimeUnit.MILLISECONDS.sleep(100);
        applyWrite(write, 1);

        assertThat(takeRead().getDeadlineNanos() - latestDeadlineNanos).isNegative();
    }

    @Test
    void keepsTheDeadlinesOfALongChainWhileItsClientKeepsSending() throws Exception {
        client.sendText("MEM.FORGET a m REQID 1\r\nMEM.GET a m\r\n".repeat(500) + "MEM.GET b m\r\n");
        WriteSubmission write = takeWrite();
        takeRead();
        long latestDeadlineNanos = System.nanoTime() + new RequestTimeout(0).getTimeoutNanos();
        TimeUnit.MILLISECONDS.sleep(100);
        applyWrite(write, 1);
        ReadSubmission read = takeRead();
        client.sendLines("MEM.GET c m", "MEM.GET d m");
        takeRead();
        takeRead();
        loop.execute(() -> read.refuse(Refusal.REPLICA_BEHIND));

        assertThat(takeWrite().getDeadlineNanos() - latestDeadlineNanos).isNegative();
    }

    @Test
    void listsNamespacesBetweenTheWritesThatSurroundIt() throws Exception {
        client.sendLines("MEM.FORGET a m REQID 1", "MEM.NAMESPACES", "MEM.FORGET b m REQID 2");
        applyWrite(takeWrite(), 1);
        ReadSubmission listing = takeRead();
        assertThat(client.readValue()).isEqualTo(List.of(1L, 1L, 0L));
        assertThat(submissions).isEmpty();

        loop.execute(listing::allow);
        applyWrite(takeWrite(), 2);
        assertThat(client.readValues(2)).containsExactly(List.of(0L, "$-1", List.of()), List.of(1L, 2L, 0L));
    }

    @Test
    void countsTheWaitBehindAListingTowardsTheTimeout() throws Exception {
        client.sendLines("MEM.NAMESPACES", "MEM.GET a m");
        ReadSubmission listing = takeRead();
        TimeUnit.NANOSECONDS.sleep(new RequestTimeout(0).getTimeoutNanos());
        loop.execute(listing::allow);

        assertOverloadedReplies(2);
        assertThat(submissions).isEmpty();
    }

    @Test
    void servesALongPipelineOfListingsBeyondTheTimeout() throws Exception {
        int listingCount = MAX_OPEN_REPLIES;
        client.sendText("MEM.NAMESPACES\r\n".repeat(listingCount));
        for (int index = 0; index < listingCount; index++) {
            TimeUnit.MILLISECONDS.sleep(1);
            loop.execute(takeRead()::allow);
        }

        assertThat(client.readValues(listingCount)).containsOnly(List.of(0L, "$-1", List.of()));
    }

    @Test
    void refusesAWriteThatFollowsAnUnknownOutcomeAndAListing() throws Exception {
        client.sendLines("MEM.FORGET a m REQID 1", "MEM.NAMESPACES", "MEM.FORGET a m REQID 2", "MEM.GET b m");
        WriteSubmission write = takeWrite();
        loop.execute(() -> write.complete(new WriteOutcome.Refused(Refusal.OUTCOME_UNKNOWN)));
        loop.execute(takeRead()::allow);

        assertThat(client.readValue()).asString().contains("OUTCOME_UNKNOWN");
        assertThat(client.readValues(2))
                .allSatisfy(reply ->
                        assertThat(reply).asString().contains(PreallocatedErrors.PREDECESSOR_UNDECIDED.getMessage()));
        assertThat(client.readValue()).isEqualTo(List.of(0L, "$-1", List.of()));
    }

    @Test
    void answersEveryRecallOfABurstOnce() throws Exception {
        int recallCount = 500;
        assertThat(client.callInline("CLIENT UNORDERED ON")).isEqualTo("+OK");
        client.sendText("MEM.GET a m\r\n".repeat(recallCount));
        List<ReadSubmission> reads = new ArrayList<>();
        while (reads.size() < recallCount) {
            reads.add(takeRead());
        }

        loop.execute(() -> reads.forEach(ReadSubmission::allow));

        assertThat(client.readValues(recallCount))
                .isEqualTo(IntStream.range(0, recallCount)
                        .mapToObj(sequence -> List.of((long) sequence, List.of(0L, "$-1", List.of())))
                        .toList());
    }

    @Test
    void refusesExpiredRecallsOutsideTheTimeSlice() throws Exception {
        timeSliceNanos = 0;
        client.sendLines("MEM.GET a m", "MEM.GET a m");
        ReadSubmission first = takeRead();
        loop.execute(takeRead()::allow);
        loop.execute(first::allow);
        assertOverloadedReplies(2);
    }

    @Test
    void limitsTheReplicasWaitForARequestThatArrivedDuringAStall() throws Exception {
        // An open request limits the loop's wait, so that it notices the stall.
        client.sendLines("MEM.GET a m");
        takeRead();
        CompletableFuture<Void> stallStart = new CompletableFuture<>();
        CompletableFuture<Void> stallEnd = new CompletableFuture<>();
        loop.execute(() -> {
            stallStart.complete(null);
            stallEnd.join();
        });
        stallStart.join();
        client.sendLines("MEM.GET b m");
        TimeUnit.MILLISECONDS.sleep(300);
        stallEnd.complete(null);

        assertThat(takeRead().getDeadlineNanos() - System.nanoTime())
                .isLessThanOrEqualTo(RequestTimeout.BACKLOG_TIMEOUT_NANOS);
    }

    @Test
    void refusesABacklogWithoutRepeatingAnEarlierCause() throws Exception {
        client.sendLines(IntStream.rangeClosed(0, MAX_OPEN_REPLIES)
                .mapToObj(index -> "MEM.GET n" + index + " m")
                .toArray(String[]::new));
        List<ReadSubmission> reads = new ArrayList<>();
        while (reads.size() < MAX_OPEN_REPLIES) {
            reads.add(takeRead());
        }
        TimeUnit.SECONDS.sleep(1);

        for (ReadSubmission read : reads) {
            loop.execute(() -> read.refuse(Refusal.RECOVERING));
            assertThat(client.readValue()).asString().contains("RECOVERING");
        }

        assertOverloadedReplies(1);
    }

    @Test
    void recallThatFailsOnAWorkerLeavesNoBytesForTheNextReply() throws Exception {
        assertThat(client.callInline("CLIENT UNORDERED ON")).isEqualTo("+OK");
        servingEngine = new MemoryEngine(EngineOptions.of(TestConfigs.DIMENSION, 1 << 20));
        servingEngine.close();
        for (int count = 0; count < 16; count++) {
            assertThat(listNamespaces()).asString().contains("RECOVERING");
        }

        servingEngine = engine;

        assertThat(listNamespaces()).isEqualTo(List.of(16L, List.of(0L, "$-1", List.of())));
    }

    @Test
    void replyThatCannotBeBufferedDoesNotReachAnotherClient() throws Exception {
        assertThat(client.callInline("PING")).isEqualTo("+PONG");
        try (SocketClient otherClient = new SocketClient(port)) {
            assertThat(otherClient.callInline("PING")).isEqualTo("+PONG");
            // A read buffer is smaller than this limit, and the buffer for the reply is larger.
            lastChannel.config().setAllocator(new LimitedAllocator(64 << 10));

            otherClient.sendBytes(SocketClient.encodeCommand("ECHO", "x".repeat(70_000)));

            assertThat(otherClient.isAtEndOfStream()).isTrue();
        }
        assertThat(client.callInline("PING")).isEqualTo("+PONG");
    }

    @Test
    void submitsAnUnblockedWriteBeforeALargeWriteOfTheSameIteration() throws Exception {
        client.sendLines("MEM.GET a m", "MEM.FORGET a m REQID 1", "MEM.GET b m");
        ReadSubmission read = takeRead();
        takeRead();
        ClientConnection connection = lastChannel.pipeline().get(ClientConnection.class);
        WriteRequest largeWrite = new WriteRequest(new byte[] {'a'}, new byte[] {'2'}, List.of());

        // The end of a recall and the end of a background parse are tasks, between which no iteration need run.
        loop.execute(() -> {
            read.refuse(Refusal.REPLICA_BEHIND);
            processor.flushCompletions();
            processor.acceptRequest(connection, RequestKind.BATCH, largeWrite, ((PendingRecall) read).format, 1);
        });

        assertThat(List.of(takeWrite(), takeWrite()))
                .map(write -> (char) ((PendingWrite) write).request.requestId()[0])
                .containsExactly('1', '2');
    }

    @Test
    void checksTheTokenOfEachRequestWhenItRuns(@TempDir Path directory) throws Exception {
        requireTokens(directory, "revoked", "valid");
        client.sendLines("AUTH revoked", "MEM.GET a m", "MEM.FORGET a m REQID 1", "AUTH valid", "MEM.GET b m");
        List<ReadSubmission> reads = List.of(takeRead(), takeRead());

        revokeToken("revoked");
        loop.execute(() -> reads.forEach(ReadSubmission::allow));

        assertThat(client.readValue()).isEqualTo("+OK");
        assertThat(client.readValue()).asString().startsWith("-ERR UNAUTHENTICATED");
        assertThat(client.readValue()).asString().startsWith("-ERR UNAUTHENTICATED");
        assertThat(client.readValues(2)).containsExactly("+OK", List.of(0L, "$-1", List.of()));
    }

    @Test
    void refusesAnAllowedRecallOnceTheNodeIsQuarantined() throws Exception {
        client.sendLines("MEM.GET a m");
        ReadSubmission read = takeRead();

        loop.execute(() -> {
            read.allow();
            quarantined = true;
        });

        assertThat(client.readValue()).asString().contains("RECOVERING");
    }

    @Test
    void startsAnOperatorCommandAfterTheEarlierWrites() throws Exception {
        String write = SocketClient.formatPost("/v1/forget-all", "{'namespace':'a','request_id':'1'}");
        try (SocketClient http = new SocketClient(httpPort)) {
            http.sendText(write + write + SocketClient.formatPost("/v1/migration/abort", ""));
            http.shutDownOutput();
            applyWrite(takeWrite(), 1);
            Object secondSubmission = takeNext(submissions);

            assertThat(secondSubmission).isInstanceOf(WriteSubmission.class);
            assertThat(submissions).isEmpty();
            applyWrite((WriteSubmission) secondSubmission, 2);
            assertThat(takeNext(submissions)).hasToString("ABORT");
        }
    }

    /** Makes new connections require one of the operator tokens {@code tokens}, and reconnects {@link #client}. */
    private void requireTokens(Path directory, String... tokens) throws IOException {
        Path tokensFile = directory.resolve("tokens.json");
        TokenFile.writeTokens(
                tokensFile,
                Stream.of(tokens)
                        .map(token -> new TokenEntry(token, TokenEntry.hashToken(token), true, List.of(), List.of()))
                        .toList());
        security = new ClientSecurity(
                TestConfigs.createConfigs(directory, 1, 10, new SecurityConfig(tokensFile, null, List.of()))
                        .getFirst());
        client.close();
        client = new SocketClient(port);
    }

    private void revokeToken(String token) {
        security.getTokens()
                .addRevocations(Revocations.ofHashes(List.of(TokenEntry.hashToken(token))))
                .join();
    }

    private Object listNamespaces() throws Exception {
        client.sendLines("MEM.NAMESPACES");
        loop.execute(takeRead()::allow);
        return client.readValue();
    }

    private void assertOverloadedReplies(int replyCount) throws IOException {
        assertThat(client.readValues(replyCount))
                .allSatisfy(reply -> assertThat(reply).asString().contains("OVERLOADED"));
    }

    private void applyWrite(WriteSubmission write, long index) {
        loop.execute(() -> write.complete(new WriteOutcome.Applied(0, 1, index, 0)));
    }

    private WriteSubmission takeWrite() throws InterruptedException {
        return (WriteSubmission) takeNext(submissions);
    }

    private ReadSubmission takeRead() throws InterruptedException {
        return (ReadSubmission) takeNext(submissions);
    }
}
