package io.relaymem.client;

import static io.relaymem.client.ScriptedNode.DISCONNECT;
import static io.relaymem.client.ScriptedNode.NO_REPLY;
import static io.relaymem.client.ScriptedNode.formatBulk;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.ChannelException;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.HashSlots;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.WriteResult;
import io.relaymem.client.core.Addresses;
import io.relaymem.client.core.Callback;
import io.relaymem.client.core.ClientCore;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.OutputBuffer;
import io.relaymem.client.core.Protocol;
import io.relaymem.client.core.RecallReply;
import io.relaymem.client.core.RespProtocol;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks routing, retries and errors against two scripted nodes. Discovery names the first as the leader. */
class RelaymemClientTest {
    private static final String WRITTEN = "*3\r\n:2\r\n:7\r\n:1\r\n";
    private static final WriteResult WRITE_RESULT = new WriteResult(2, 7, 1);
    private static final String NO_MEMORIES = "*3\r\n:9\r\n$-1\r\n*0\r\n";
    private static final ClientOptions OPTIONS = ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(60));

    private ScriptedNode first;
    private ScriptedNode second;
    private RelaymemClient client;

    @BeforeEach
    void startNodes() throws IOException {
        first = new ScriptedNode();
        second = new ScriptedNode();
        second.nodeTable = "a %s@0 master - 0 0 1 connected 0-16383\nb %s@0 myself,slave a 0 0 1 connected\n"
                .formatted(first.getAddress(), second.getAddress());
        client = RelaymemClient.connect(OPTIONS, second.getAddress());
    }

    @AfterEach
    void stopNodes() throws IOException {
        client.close();
        first.close();
        second.close();
    }

    private void reconnectClient(ClientOptions options) {
        client.close();
        client = RelaymemClient.connect(options, second.getAddress());
    }

    private void reconnectWithSlowClock() {
        client.close();
        client = new SlowClock().connectClient(OPTIONS, second.getAddress());
    }

    private WriteResult writeMemory() {
        return client.write("u1", Change.remember("m1", "tea"));
    }

    private static String formatRedirect(ScriptedNode target) {
        return "-MOVED 1 " + target.getAddress() + "\r\n";
    }

    private static void assertFailure(ThrowingCallable request, ErrorCode expected) {
        assertThatThrownBy(request)
                .isInstanceOfSatisfying(
                        RequestException.class, e -> assertThat(e.getCode()).isEqualTo(expected));
    }

    @Test
    void transfersOfOverThreeSecondsSucceed() {
        String text = "x".repeat(60_000);
        for (ScriptedNode node : List.of(first, second)) {
            node.nodeTable = "a " + node.getAddress() + "@0 master - 0 0 1 connected 0-16383\n";
            node.chunkDelay = Duration.ofMillis(55);
        }
        first.setReply(WRITTEN);
        second.setReply(
                "*3\r\n:1\r\n$-1\r\n*60\r\n" + ScriptedNode.formatBulk(text).repeat(60));
        reconnectClient(OPTIONS.withTimeout(Duration.ofSeconds(20)));

        try (RelaymemClient writer = RelaymemClient.connect(OPTIONS, first.getAddress())) {
            CompletableFuture<WriteResult> write = writer.writeAsync(
                    "u1", Collections.nCopies(60, Change.remember("m1", text)).toArray(Change[]::new));

            assertThat(client.listNamespaces("", 100, null).names()).contains(text);
            assertThat(write.join()).isEqualTo(WRITE_RESULT);
        }
    }

    @Test
    void requestTimesOutWithoutAFreeFileDescriptor() {
        EventLoop loop = new DefaultEventLoop();
        ClientOptions options = OPTIONS.withTimeout(Duration.ofMillis(100));
        ClientCore core = new ClientCore(
                loop,
                () -> {
                    throw new ChannelException("Too many open files");
                },
                new RespProtocol(options),
                List.of(ClusterLayout.ofAllSlots(List.of(Addresses.parseAddress(first.getAddress())))),
                options);
        CompletableFuture<ErrorCode> failure = new CompletableFuture<>();

        loop.execute(() -> core.submitRequest(Query.list().toRequest(new byte[] {'u'}), new Callback() {
            @Override
            public void onWritten(WriteResult result) {}

            @Override
            public void onRecalled(RecallReply reply) {}

            @Override
            public void onFailed(ErrorCode code, String message) {
                failure.complete(code);
            }
        }));

        try {
            assertThat(failure).succeedsWithin(Duration.ofSeconds(20)).isEqualTo(ErrorCode.NO_QUORUM);
        } finally {
            var _ = loop.shutdownGracefully();
        }
    }

    @Test
    void partlyEncodedCommandIsNeverSent() {
        first.setReply(WRITTEN);
        second.setReply(WRITTEN);
        ClientOptions options = OPTIONS.withTimeout(Duration.ofSeconds(10));
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        ClientCore core = new ClientCore(
                group.next(),
                NioSocketChannel::new,
                new FailingProtocol(new RespProtocol(options)),
                List.of(ClusterLayout.ofAllSlots(List.of(Addresses.parseAddress(first.getAddress())))),
                options);

        try {
            String firstOutcome = submitWrite(group, core, FailingProtocol.FAILING_NAMESPACE);
            String secondOutcome = submitWrite(group, core, "bob");

            assertThat(first.dataCommands).extracting(command -> command.get(1)).containsExactly("bob");
            assertThat(firstOutcome).startsWith("NO_LEADER").contains("OutOfMemoryError");
            assertThat(secondOutcome).isEqualTo("written");
        } finally {
            group.execute(core::close);
            var _ = group.shutdownGracefully();
        }
    }

    /** Runs out of heap within the first bulk string of a command for {@link #FAILING_NAMESPACE}. */
    private record FailingProtocol(Protocol delegate) implements Protocol {
        static final String FAILING_NAMESPACE = "alice";

        @Override
        public void initializePipeline(ChannelPipeline pipeline, ReplyListener listener) {
            delegate.initializePipeline(pipeline, listener);
        }

        @Override
        public void encodeRequest(Request request, InetSocketAddress node, OutputBuffer output) {
            if (new String(request.namespace(), UTF_8).equals(FAILING_NAMESPACE)) {
                output.appendBytes("*2\r\n$12\r\nMEM.REMEMBER\r\n$2\r\n".getBytes(UTF_8));
                throw new OutOfMemoryError("Java heap space");
            }
            delegate.encodeRequest(request, node, output);
        }

        @Override
        public boolean isWriteForwarded() {
            return false;
        }
    }

    /** Returns "written", or the error's code and message. */
    private static String submitWrite(EventLoopGroup group, ClientCore core, String namespace) {
        CompletableFuture<String> outcome = new CompletableFuture<>();
        Request request = new WriteRequest(
                namespace.getBytes(UTF_8),
                namespace.getBytes(UTF_8),
                List.of(Change.remember("m1", "tea").toOperation()));
        group.execute(() -> core.submitRequest(request, new Callback() {
            @Override
            public void onWritten(WriteResult result) {
                outcome.complete("written");
            }

            @Override
            public void onRecalled(RecallReply reply) {}

            @Override
            public void onFailed(ErrorCode code, String message) {
                outcome.complete(code + ": " + message);
            }
        }));
        return outcome.completeOnTimeout("no outcome", 20, TimeUnit.SECONDS).join();
    }

    @Test
    void followsRedirectAndRemembersTheLeader() {
        reconnectWithSlowClock();
        first.setReply(formatRedirect(second));
        second.replies = () -> first.dataCommands.isEmpty() ? formatRedirect(first) : WRITTEN;
        assertThat(writeMemory()).isEqualTo(WRITE_RESULT);
        int redirectCount = first.dataCommands.size();

        assertThat(writeMemory()).isEqualTo(WRITE_RESULT);

        assertThat(first.dataCommands).hasSize(redirectCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {DISCONNECT, NO_REPLY, "-CLUSTERDOWN OUTCOME_UNKNOWN leadership lost\r\n"})
    void repeatsWriteOfFailedLeaderWithTheSameRequestId(String leaderReply) {
        first.setReply(leaderReply);
        second.replies = () -> first.dataCommands.isEmpty() ? formatRedirect(first) : WRITTEN;

        assertThat(writeMemory()).isEqualTo(WRITE_RESULT);

        assertThat(second.dataCommands.getLast()).isEqualTo(first.dataCommands.getFirst());
        assertThat(UUID.fromString(second.dataCommands.getLast().get(4)).version())
                .isEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource({
        "false, MEMORY_FULL, MEMORY_FULL", "true, MEMORY_FULL, OUTCOME_UNKNOWN",
        "true, REQUEST_ID_EXPIRED, OUTCOME_UNKNOWN", "true, VERSION_MISMATCH, VERSION_MISMATCH"
    })
    void finalErrorAccountsForEarlierAttempts(boolean firstAttemptLost, ErrorCode lastError, ErrorCode expected) {
        reconnectWithSlowClock();
        AtomicInteger attemptCount = new AtomicInteger();
        String firstReply = firstAttemptLost ? DISCONNECT : "-CLUSTERDOWN NO_LEADER election\r\n";
        first.replies = () -> attemptCount.getAndIncrement() == 0 ? firstReply : "-ERR " + lastError + " refused\r\n";
        second.replies = first.replies;

        assertFailure(this::writeMemory, expected);
    }

    @Test
    void unansweredWriteTimesOutAsUnknownAndAFullQueueRefuses() {
        reconnectClient(OPTIONS.withTimeout(Duration.ofSeconds(4)).withMaxPendingRequests(1));
        CompletableFuture<WriteResult> unanswered = client.writeAsync("u1", Change.forget("m1"));

        assertFailure(this::writeMemory, ErrorCode.OVERLOADED);

        assertThatThrownBy(unanswered::join).cause().hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void recallsAreHedgedAndAvoidASilentNode() {
        second.setReply(NO_MEMORIES);

        for (int i = 0; i < 100; i++) {
            assertThat(client.get("u1", "m1")).isEmpty();
        }

        assertThat(first.dataCommands).hasSizeLessThan(10);
    }

    @Test
    void everyUnpipelinedConnectionOfEveryNodeCarriesRecalls() {
        first.setReply(NO_MEMORIES);
        second.setReply(NO_MEMORIES);
        reconnectClient(OPTIONS.withConnections(4, 1));
        Set<Object> sockets = new HashSet<>();

        for (int i = 0; i < 5_000 && sockets.size() < 8; i++) {
            assertThat(client.recall("u" + i, Query.list()).index()).isEqualTo(9);
            sockets.addAll(first.dataSockets);
            sockets.addAll(second.dataSockets);
        }

        assertThat(sockets).hasSize(8);
    }

    @ParameterizedTest
    @CsvSource({"16, 16", "1024, 256"})
    void theNextConnectionCarriesRecallsOnlyWhenTheFirstIsBusy(int pipelineDepth, int busyCount) {
        first.setReply(NO_MEMORIES);
        second.nodeTable = "a %s@0 master - 0 0 1 connected 0-16383\n".formatted(first.getAddress());
        reconnectClient(OPTIONS.withConnections(4, pipelineDepth));
        while (first.handshakeCount.get() < 4) {
            client.get("u1", "m1");
        }
        IntStream.range(0, 100).forEach(_ -> client.get("u1", "m1"));
        first.dataSockets.clear();
        IntStream.range(0, 100).forEach(_ -> client.get("u1", "m1"));
        assertThat(Set.copyOf(first.dataSockets)).hasSize(1);

        first.dataSockets.clear();
        first.setReply(NO_REPLY);
        for (int i = 0; i < 4 * busyCount; i++) {
            var _ = client.recallAsync("u1", Query.get("m1"));
        }
        while (first.dataSockets.size() < 4 * busyCount) {
            LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
        }

        assertThat(Set.copyOf(first.dataSockets))
                .hasSize(4)
                .allMatch(socket -> Collections.frequency(first.dataSockets, socket) == busyCount);
    }

    @Test
    void everyRequestThatRacesWithCloseHasAnOutcome() {
        first.setReply(NO_MEMORIES);
        second.setReply(NO_MEMORIES);
        CompletableFuture<Recall> trigger = client.recallAsync("u1", Query.get("m1"));
        List<CompletableFuture<?>> recalls = new ArrayList<>(List.of(trigger.thenRunAsync(client::close)));

        while (!recalls.getFirst().isDone() || recalls.size() % 1_000 != 0) {
            recalls.add(client.recallAsync("u1", Query.get("m1")).exceptionally(_ -> null));
            LockSupport.parkNanos(1);
        }

        assertThat(CompletableFuture.allOf(recalls.toArray(CompletableFuture[]::new)))
                .succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void aLongScanIsProbedInsteadOfRepeated() {
        CompletableFuture<Boolean> manyProbesAnswered = new CompletableFuture<>();
        for (ScriptedNode node : List.of(first, second)) {
            node.replies = () -> {
                if (node.dataCommands.size() > 10) {
                    manyProbesAnswered.complete(true);
                }
                return node.dataCommands.getLast().contains("MEM.GET") ? NO_MEMORIES : NO_REPLY;
            };
        }

        CompletableFuture<Recall> scan = client.recallAsync("u1", Query.list());

        assertThat(manyProbesAnswered).succeedsWithin(Duration.ofSeconds(30));
        assertThat(scan).isNotDone();
        assertThat(Stream.concat(first.dataCommands.stream(), second.dataCommands.stream()))
                .filteredOn(command -> command.contains("MEM.LIST"))
                .hasSizeLessThan(5);
    }

    @Test
    void recallsAvoidANodeThatRefusesQuickly() {
        first.setReply("-CLUSTERDOWN OVERLOADED busy\r\n");
        second.setReply(NO_MEMORIES);

        for (int i = 0; i < 1_000; i++) {
            assertThat(client.get("u" + i, "m1")).isEmpty();
        }

        assertThat(first.dataCommands.size()).isLessThan(450);
    }

    @Test
    void sequentialRecallsAvoidAnOverloadedNodeDespiteTheirBackoff() {
        first.setReply("-CLUSTERDOWN OVERLOADED busy; retry_after_ms=50\r\n");
        second.setReply(NO_MEMORIES);

        for (int i = 0; i < 200; i++) {
            assertThat(client.get("u" + i, "m1")).isEmpty();
        }

        assertThat(first.dataCommands.size()).isLessThan(50);
    }

    @Test
    void recallsWaitForAFullNodeInsteadOfGoingToARecoveringOne() {
        first.setReply("-CLUSTERDOWN RECOVERING loading\r\n");
        second.replies = () -> {
            LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
            return NO_MEMORIES;
        };
        reconnectClient(OPTIONS.withConnections(1, 1));

        Stream.generate(() -> client.recallAsync("u1", Query.list()))
                .limit(300)
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(first.dataCommands).hasSizeLessThan(100);
    }

    @Test
    void waitsAtLeastRetryAfter() {
        AtomicInteger attemptCount = new AtomicInteger();
        first.replies = () -> attemptCount.getAndIncrement() == 0
                ? "-CLUSTERDOWN OVERLOADED busy; retry_after_ms=120000\r\n"
                : WRITTEN;
        second.nodeTable = "a %s@0 master - 0 0 1 connected 0-16383\n".formatted(first.getAddress());
        reconnectClient(OPTIONS.withTimeout(Duration.ofSeconds(3)));

        assertFailure(this::writeMemory, ErrorCode.OVERLOADED);

        assertThat(attemptCount).hasValue(1);
    }

    @Test
    void retryBudgetBoundsTheAttemptsUnderOverload() {
        first.setReply("-CLUSTERDOWN OVERLOADED busy\r\n");
        second.nodeTable = "a %s@0 master - 0 0 1 connected 0-16383\n".formatted(first.getAddress());
        reconnectClient(OPTIONS);

        List<CompletableFuture<WriteResult>> writes = Stream.generate(
                        () -> client.writeAsync("u1", Change.forget("m1")))
                .limit(10_000)
                .toList();

        writes.forEach(write -> assertThat(write.handle((_, failure) -> ((RequestException) failure).getCode())
                        .join())
                .isEqualTo(ErrorCode.OVERLOADED));
        assertThat(first.dataCommands.size()).isBetween(10_001, 10_000 + 4_096 + 1_000);
    }

    @Test
    void aSlowLeaderReceivesEachWriteOnce() {
        // Each pause is long enough for the client to look for another leader.
        first.replies = () -> {
            LockSupport.parkNanos(Duration.ofMillis(250).toNanos());
            return WRITTEN;
        };
        second.setReply("-MOVED 1 " + first.getAddress() + "\r\n");

        Stream.generate(() -> client.writeAsync("u1", Change.forget("m1")))
                .limit(4)
                .toList()
                .forEach(CompletableFuture::join);
        // The node reads in order, so this reply shows that it has read every earlier attempt.
        first.setReply(WRITTEN);
        client.write("u1", Change.forget("m1"));

        assertThat(second.dataCommands).isNotEmpty();
        assertThat(first.dataCommands).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFollowerForwardsWritesUntilTheUnreachableLeaderIsReplaced(boolean refusesConnections) throws IOException {
        if (refusesConnections) {
            first.stopServer();
        }
        second.setReply(formatRedirect(first));
        second.forwardedReply = WRITTEN;

        Stream.generate(() -> client.writeAsync("u1", Change.forget("m1")))
                .limit(100)
                .toList()
                .forEach(write -> assertThat(write.join()).isEqualTo(WRITE_RESULT));

        try (ScriptedNode successor = new ScriptedNode()) {
            successor.setReply(WRITTEN);
            second.setReply(formatRedirect(successor));
            while (successor.dataCommands.isEmpty()) {
                assertThat(writeMemory()).isEqualTo(WRITE_RESULT);
            }
        }
    }

    @Test
    void aSilentClusterDoesNotTakeThePendingRequestsOfAnother() {
        assignNamespaceAToSecondNode();
        second.setReply(WRITTEN);
        reconnectClient(OPTIONS.withMaxPendingRequests(1));
        CompletableFuture<WriteResult> unanswered = client.writeAsync("b", Change.forget("m1"));

        assertThatThrownBy(() -> client.write("b", Change.forget("m1"))).hasMessageContaining("maxPendingRequests=1");
        assertThat(client.write("a", Change.forget("m1"))).isEqualTo(WRITE_RESULT);
        assertThat(client.write("a", Change.forget("m2"))).isEqualTo(WRITE_RESULT);
        assertThat(unanswered).isNotDone();
    }

    private void assignNamespaceAToSecondNode() {
        int slot = HashSlots.computeSlot(new byte[] {'a'});
        second.nodeTable = "a %s@0 master - 0 0 1 connected 0-%d %d-16383\nb %s@0 master - 0 0 1 connected %d\n"
                .formatted(first.getAddress(), slot - 1, slot + 1, second.getAddress(), slot);
    }

    @Test
    void routesEachNamespaceToTheClusterOfItsSlot() {
        assignNamespaceAToSecondNode();
        first.setReply(NO_MEMORIES);
        second.setReply(NO_MEMORIES);
        reconnectClient(OPTIONS);

        client.get("a", "m1");
        client.get("b", "m1");

        assertThat(second.dataCommands).extracting(command -> command.get(1)).containsExactly("a");
        assertThat(first.dataCommands).extracting(command -> command.get(1)).containsExactly("b");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 10_000})
    void decodesAllFieldsOfASmallReplyAndOfOneThatSpansManyReads(int lineCount) {
        String text = "line\r\n".repeat(lineCount);
        String memory = "*10\r\n" + formatBulk("m1") + ":5\r\n" + formatBulk(text) + "*1\r\n" + formatBulk("food")
                + formatBulk("{}") + formatBulk("0.5") + formatBulk("\0\0\0@") + ":1000\r\n:2000\r\n$-1\r\n";
        first.setReply("*3\r\n:9\r\n" + formatBulk("next") + "*40\r\n" + memory.repeat(40));
        second.replies = first.replies;

        Recall recall = client.recall("u1", Query.search(1f).withAllFields());
        first.setReply(
                "*3\r\n:9\r\n$-1\r\n*2\r\n" + memory.replace("line", "gone").repeat(2));
        second.replies = first.replies;
        assertThat(client.recall("u1", Query.list()).memories()).hasSize(2);

        Memory expected = new Memory(
                "m1",
                5,
                text,
                List.of("food"),
                "{}",
                0.5,
                new float[] {2},
                Instant.ofEpochSecond(1),
                Instant.ofEpochSecond(2),
                null);
        assertThat(recall.cursor()).isEqualTo("next");
        assertThat(recall.memories())
                .hasSize(40)
                .allSatisfy(
                        actual -> assertThat(actual).usingRecursiveComparison().isEqualTo(expected));
    }

    @Test
    void refusesInvalidRequestsWithoutSendingThem() {
        assertFailure(() -> client.write("u1", Change.remember("m1", "x".repeat(5 << 20))), ErrorCode.TOO_LARGE);
        assertFailure(() -> client.get("\uD800", "m1"), ErrorCode.INVALID_ARGUMENT);
        assertFailure(() -> Change.update("m1").withMetadata("{},\"id\":\"m2\""), ErrorCode.INVALID_ARGUMENT);
        client.close();
        assertFailure(this::writeMemory, ErrorCode.INVALID_ARGUMENT);

        assertThat(first.dataCommands).isEmpty();
    }

    @Test
    void discoveryErrorNamesTheAddress() {
        assertThatThrownBy(() -> RelaymemClient.connect(first.getAddress())).hasMessageContaining(first.getAddress());
        assertThatThrownBy(() -> RelaymemClient.connect("localhost")).hasMessageContaining("host:port");
    }
}
