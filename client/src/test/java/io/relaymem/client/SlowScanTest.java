package io.relaymem.client;

import static io.relaymem.client.ScriptedNode.DEFERRED;
import static io.relaymem.client.ScriptedNode.NO_REPLY;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The scans of the namespace "large" are slow. Two scripted nodes answer all other requests at once. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowScanTest {
    private static final String COUNTED = "*2\r\n:9\r\n:3\r\n";
    private static final int MAX_PENDING_COUNT = 2_000;

    private final List<ScriptedNode> nodes = new ArrayList<>();
    private final AtomicInteger scanCount = new AtomicInteger();
    private volatile Supplier<String> scanReplies = () -> NO_REPLY;
    private volatile Duration replyDelay = Duration.ZERO;
    private final SlowClock clock = new SlowClock();
    private RelaymemClient client;

    @BeforeEach
    void startNodes() throws IOException {
        nodes.addAll(List.of(new ScriptedNode(), new ScriptedNode()));
        nodes.forEach(node -> node.replies = () -> createReply(node.dataCommands.getLast()));
        nodes.getFirst().nodeTable = "a %s@0 master - 0 0 1 connected 0-16383\nb %s@0 slave a 0 0 1 connected\n"
                .formatted(nodes.getFirst().getAddress(), nodes.getLast().getAddress());
        client = clock.connectClient(
                ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(60)).withMaxPendingRequests(MAX_PENDING_COUNT),
                nodes.getFirst().getAddress());
        for (int i = 0; i < 300; i++) {
            client.get("u" + i, "m1");
        }
    }

    @AfterEach
    void stopNodes() throws IOException {
        client.close();
        for (ScriptedNode node : nodes) {
            node.close();
        }
    }

    private String createReply(List<String> command) {
        if (command.get(1).startsWith("large") && !command.getFirst().equals("MEM.GET")) {
            scanCount.incrementAndGet();
            return scanReplies.get();
        }
        clock.advanceTime(replyDelay);
        return switch (command.getFirst()) {
            case "MEM.COUNT" -> COUNTED;
            case "MEM.FORGET" -> "*3\r\n:2\r\n:7\r\n:1\r\n";
            default -> "*3\r\n:9\r\n$-1\r\n*0\r\n";
        };
    }

    private static void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
        }
    }

    private boolean hasReceived(String commandName, String namespace) {
        return nodes.stream()
                .flatMap(node -> node.dataCommands.stream())
                .anyMatch(command -> command.subList(0, 2).equals(List.of(commandName, namespace)));
    }

    private void completeSlowScan() {
        scanReplies = () -> DEFERRED + COUNTED;
        CompletableFuture<Count> scan = client.countAsync("large", Query.list());
        waitUntil(() -> scanCount.get() > 0);
        for (int step = 0; step < 30; step++) {
            clock.advanceTime(Duration.ofMillis(10));
            serveOtherUsers(20);
        }
        scanReplies = () -> COUNTED;
        while (!scan.isDone()) {
            nodes.forEach(ScriptedNode::sendDeferredReplies);
            serveOtherUsers(20);
        }
        scanReplies = () -> NO_REPLY;
        scanCount.set(0);
    }

    private void serveOtherUsers(int userCount) {
        for (int i = 0; i < userCount; i++) {
            assertThat(client.count("u" + i, Query.list()).count()).isEqualTo(3);
            assertThat(client.write("u" + i, Change.forget("m1")).index()).isEqualTo(7);
        }
    }

    @Test
    void aFloodOfSlowScansLeavesCapacityToOtherUsers() {
        completeSlowScan();
        List<CompletableFuture<Count>> scans = new ArrayList<>();

        for (int i = 0; i < 3 * MAX_PENDING_COUNT; i++) {
            scans.add(client.countAsync("large", Query.list()));
            serveOtherUsers(i % 100 == 0 ? 1 : 0);
        }

        assertThat(client.get("large", "m1")).isEmpty();
        assertThat(scanCount.get()).isBetween(1, 2 * 256);
        assertThat(scans.getLast()).isNotDone();
        assertThat(scans.get(1_000).exceptionNow())
                .isInstanceOf(RequestException.class)
                .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED)
                .hasMessageContaining("slow scans");
    }

    @Test
    void aScanOfASlowNamespaceIsNotHedged() {
        completeSlowScan();

        CompletableFuture<Recall> scan = client.recallAsync("large", Query.search(1f));
        waitUntil(() -> scanCount.get() > 0);
        // The scan is overdue for 50 ms of the client's time before another recall overtakes it.
        clock.advanceTime(Duration.ofMillis(30));
        LockSupport.parkNanos(Duration.ofMillis(400).toNanos());
        serveOtherUsers(100);

        assertThat(scan).isNotDone();
        assertThat(scanCount).hasValue(1);
    }

    @Test
    void aCountIsHedgedOnlyIfItsNodeDoesNotAnswerAGet() {
        // This raises the hedge delay to about 12 ms, which a get rarely exceeds.
        client.close();
        client = clock.connectClient(ClientOptions.DEFAULTS, nodes.getFirst().getAddress());
        replyDelay = Duration.ofMillis(4);
        serveOtherUsers(50);
        replyDelay = Duration.ZERO;
        scanReplies = () -> DEFERRED + COUNTED;
        for (int i = 0; i < 10; i++) {
            String namespace = "large " + i;
            CompletableFuture<Count> scan = client.countAsync(namespace, Query.list());
            waitUntil(() -> hasReceived("MEM.COUNT", namespace));
            clock.advanceTime(Duration.ofMillis(30));
            waitUntil(() -> hasReceived("MEM.GET", namespace));
            // 20 ms on the client's clock, in which it would hedge.
            LockSupport.parkNanos(Duration.ofMillis(400).toNanos());
            waitUntil(() -> {
                nodes.forEach(ScriptedNode::sendDeferredReplies);
                return scan.isDone();
            });
        }
        serveOtherUsers(10);
        // A busy machine can delay some of the gets.
        assertThat(scanCount.get()).isBetween(10, 15);

        nodes.getFirst().setReply(NO_REPLY);

        for (int i = 0; i < 20; i++) {
            assertThat(client.count("u" + i, Query.list()).count()).isEqualTo(3);
        }
    }

    @Test
    void aScanIsCancelledAfterItsTimeout() {
        client.close();
        client = RelaymemClient.connect(
                ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(2)),
                nodes.getFirst().getAddress());
        CompletableFuture<Count> scan = client.countAsync("large", Query.list());

        while (nodes.stream().allMatch(node -> node.cancellations.isEmpty())) {
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
            serveOtherUsers(1);
        }

        assertThat(scan).isCompletedExceptionally();
        serveOtherUsers(100);
        assertThat(nodes).allMatch(node -> node.cancellations.size() <= 1);
    }

    @Test
    void waitingScansStartWhenTheNamespaceIsFastAgain() {
        completeSlowScan();
        scanReplies = () -> COUNTED;

        List<CompletableFuture<Count>> scans = new ArrayList<>();
        for (int i = 0; i < 900; i++) {
            scans.add(client.countAsync("large", Query.list()));
        }

        assertThat(scans).allMatch(scan -> scan.join().count() == 3);
    }
}
