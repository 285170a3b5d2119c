package io.relaymem.bench.plain;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Operation;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import io.relaymem.bench.spi.Completion;
import io.relaymem.bench.spi.Driver;
import io.relaymem.client.core.RecallReply;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The plain client's commands, timeouts and retries, against scripted servers. */
class PlainDriverTest {
    private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");
    private static final String COMMAND = "MEM.FORGET n m REQID r";
    private static final String WRITE_REPLY = "*3\r\n:1\r\n:7\r\n:1\r\n";
    private static final Request WRITE = new WriteRequest(
            new byte[] {'n'}, new byte[] {'r'}, List.of(new Operation.Forget(new byte[] {'m'}, Operation.ANY_VERSION)));

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final List<String> commands = new CopyOnWriteArrayList<>();
    private final AtomicInteger replyCount = new AtomicInteger();
    private final List<InetSocketAddress> addresses = new ArrayList<>();

    /** By default, no attempt times out, however long a thread pauses. */
    private LongSupplier clock = () -> 0;

    @AfterEach
    void closeSockets() throws IOException {
        var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    @Test
    void triesFourTimesWithTimeoutAndBackoff() throws IOException {
        startServer("");
        clock = System::nanoTime;
        Driver driver = connectClients(1);
        long startNanos = System.nanoTime();

        assertThat(sendWrite(driver)).isEqualTo("OUTCOME_UNKNOWN");
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .isGreaterThanOrEqualTo(Duration.ofMillis(4 * 200 + 3 * 20));
        waitUntil(() -> commands.size() >= 5);
        assertThat(commands).containsExactly("PING", COMMAND, COMMAND, COMMAND, COMMAND);
    }

    @ParameterizedTest
    @CsvSource({"OVERLOADED, 4", "MEMORY_FULL, 1"})
    void repeatsOnlyRetryableErrors(String code, int expectedTryCount) throws IOException {
        startServer("-ERR " + code + " refused\r\n");
        Driver driver = connectClients(1);
        commands.clear();

        assertThat(sendWrite(driver)).isEqualTo(code);
        assertThat(commands).hasSize(expectedTryCount);
    }

    @Test
    void followsRedirectsAndAvoidsAStoppedNode() throws IOException {
        int leaderPort = startServer(WRITE_REPLY).getLocalPort();
        startServer("-MOVED 1 127.0.0.1:" + leaderPort + "\r\n");
        // It refuses connections, and no other process can get its port.
        try (Socket stoppedNode = new Socket()) {
            stoppedNode.bind(new InetSocketAddress(HOST, 0));
            addresses.add(new InetSocketAddress(HOST, stoppedNode.getLocalPort()));
            Driver driver = connectClients(3);

            for (int count = 0; count < 100; count++) {
                assertThat(sendWrite(driver)).isEqualTo("index 7");
            }
        }
        assertThat(commands).filteredOn("PING"::equals).hasSize(6);
        // About half of the writes go to the follower first.
        assertThat(commands).filteredOn(COMMAND::equals).hasSizeBetween(120, 180);
    }

    @Test
    void sendsARequestThatExceedsTheSocketBuffer() throws IOException {
        startServer(WRITE_REPLY);
        Driver driver = connectClients(1);
        String id = "m".repeat(12 << 20);
        Request write = new WriteRequest(
                new byte[] {'n'},
                new byte[] {'r'},
                List.of(new Operation.Forget(id.getBytes(US_ASCII), Operation.ANY_VERSION)));

        loops.execute(() -> driver.submit(write, new OutcomeRecorder(new CompletableFuture<>())));

        waitUntil(() -> commands.size() > 1);
        assertThat(commands.get(1).replace(id, "m")).isEqualTo(COMMAND);
    }

    @Test
    void busyLoopDoesNotTimeOutAnAnsweredRequest() throws IOException {
        startServer(WRITE_REPLY);
        clock = System::nanoTime;
        Driver driver = connectClients(1);
        CompletableFuture<String> outcome = new CompletableFuture<>();

        // The second submission and the first one's timer become due together, so the loop reads nothing between them.
        loops.execute(() -> {
            var _ = loops.schedule(() -> submitAndBlock(driver, outcome), 1, TimeUnit.NANOSECONDS);
            submitAndBlock(driver, new CompletableFuture<>());
        });

        assertThat(outcome.orTimeout(30, TimeUnit.SECONDS).join()).isEqualTo("index 7");
        assertThat(commands).containsExactly("PING", COMMAND, COMMAND);
    }

    private void submitAndBlock(Driver driver, CompletableFuture<String> outcome) {
        int expectedCount = commands.size() + 1;
        driver.submit(WRITE, new OutcomeRecorder(outcome));
        waitUntil(() -> replyCount.get() >= expectedCount);
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    }

    private Driver connectClients(int clientCount) {
        return PlainDriver.connectClients(loops.next(), addresses, Credentials.NONE, clientCount, null, clock);
    }

    private String sendWrite(Driver driver) {
        CompletableFuture<String> outcome = new CompletableFuture<>();
        loops.execute(() -> driver.submit(WRITE, new OutcomeRecorder(outcome)));
        return outcome.orTimeout(30, TimeUnit.SECONDS).join();
    }

    private static void waitUntil(BooleanSupplier condition) {
        Polling.waitUntil("the server", Duration.ofSeconds(30), condition);
    }

    /** A virtual thread could wait for a carrier behind those of earlier tests, for longer than the client's timeout. */
    private void startAccepting(ServerSocket listener, String reply) {
        Thread.ofPlatform().daemon().start(() -> serveConnection(listener, reply));
    }

    private ServerSocket startServer(String reply) throws IOException {
        ServerSocket listener = new ServerSocket(0, 16, HOST);
        listeners.add(listener);
        addresses.add(new InetSocketAddress(HOST, listener.getLocalPort()));
        startAccepting(listener, reply);
        return listener;
    }

    private void serveConnection(ServerSocket listener, String reply) {
        try (Socket socket = listener.accept()) {
            startAccepting(listener, reply);
            BufferedReader input = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
            for (String header = input.readLine(); header != null; header = input.readLine()) {
                List<String> arguments = input.lines()
                        .filter(line -> !line.startsWith("$"))
                        .limit(Integer.parseInt(header.substring(1)))
                        .toList();
                commands.add(String.join(" ", arguments));
                socket.getOutputStream().write((arguments.contains("PING") ? "+PONG\r\n" : reply).getBytes(US_ASCII));
                replyCount.incrementAndGet();
            }
        } catch (IOException _) {
            // The test has closed the listener, or the client its connection.
        }
    }

    private record OutcomeRecorder(CompletableFuture<String> outcome) implements Completion {
        @Override
        public void onWritten(long index, int count) {
            outcome.complete("index " + index);
        }

        @Override
        public void onRecalled(RecallReply reply) {
            outcome.complete("a recall");
        }

        @Override
        public void onFailed(ErrorCode code, String message) {
            outcome.complete(code.name());
        }
    }
}
