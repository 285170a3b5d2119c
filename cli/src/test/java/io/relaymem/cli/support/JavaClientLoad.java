package io.relaymem.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.client.Change;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.Memory;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Threads that each write through one Java client and read their write back. Any error of the client is a failure. */
public final class JavaClientLoad implements AutoCloseable {
    private static final int THREAD_COUNT = 8;
    private static final int PROGRESS_WRITE_COUNT = 50;

    /** The shortest time without a reply after which the client avoids a node. */
    private static final long STALL_NANOS = Duration.ofMillis(100).toNanos();

    private final RelaymemClient client;
    private final AtomicLong writeCount = new AtomicLong();
    private final long startNanos = System.nanoTime();

    /** When each thread sent its current request, relative to {@link #startNanos}. */
    private final AtomicLongArray sentNanos = new AtomicLongArray(THREAD_COUNT);

    private final AtomicLong lastStallEndNanos = new AtomicLong();
    private final List<CompletableFuture<Long>> threads;
    private volatile boolean closed;

    public JavaClientLoad(LocalCluster cluster) {
        ClusterNode node = cluster.getNode(1);
        client = RelaymemClient.connect(
                ClientOptions.DEFAULTS.withCredentials(cluster.getCredentials()), node.formatRespAddress());
        threads = IntStream.range(0, THREAD_COUNT)
                .mapToObj(index -> Concurrency.callAsynchronously(() -> sendRequests(index)))
                .toList();
    }

    /** Waits for further writes, and throws the first error that the client has returned so far. */
    public void waitForWrites() {
        long expectedCount = writeCount.get() + PROGRESS_WRITE_COUNT;
        Polling.waitUntil("writes of the Java client", ClusterFixture.TIMEOUT, () -> {
            threads.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
            return writeCount.get() >= expectedCount;
        });
    }

    /** Returns whether a request that took {@link #STALL_NANOS} or more is pending, or has ended since {@code sinceNanos}. */
    public boolean hasStalledSince(long sinceNanos) {
        long nowNanos = System.nanoTime() - startNanos;
        return IntStream.range(0, THREAD_COUNT).anyMatch(index -> nowNanos - sentNanos.get(index) >= STALL_NANOS)
                || lastStallEndNanos.get() >= sinceNanos - startNanos;
    }

    private void recordReply(int threadIndex) {
        long nowNanos = System.nanoTime() - startNanos;
        if (nowNanos - sentNanos.get(threadIndex) >= STALL_NANOS) {
            lastStallEndNanos.accumulateAndGet(nowNanos, Math::max);
        }
        sentNanos.set(threadIndex, nowNanos);
    }

    @Override
    public void close() {
        closed = true;
        try (client) {
            threads.forEach(CompletableFuture::join);
        }
    }

    /** Each write requires the version of the previous one, so a lost or repeated write is an error too. */
    private long sendRequests(int threadIndex) {
        String namespace = "java-client-" + threadIndex;
        long version = 0;
        while (!closed) {
            version = client.write(namespace, Change.remember("m", "text").ifVersion(version))
                    .index();
            recordReply(threadIndex);
            assertThat(client.get(namespace, "m").map(Memory::version)).contains(version);
            recordReply(threadIndex);
            writeCount.incrementAndGet();
        }
        return version;
    }
}
