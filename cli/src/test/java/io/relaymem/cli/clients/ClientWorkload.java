package io.relaymem.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.RequestIds;
import io.relaymem.cli.clients.CommandClient.CommandException;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.client.Memory;
import io.relaymem.client.RelaymemClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/** Writes and recalls through one client in the background. As an application would, it repeats a failed command unchanged. */
final class ClientWorkload implements AutoCloseable {
    private static final int NAMESPACE_COUNT = 8;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(25);

    /** An acknowledged write. Its request id is also the memory's id and text. */
    record Acknowledgement(String namespace, String requestId, long epoch, long index) {}

    private final ClientKind kind;
    private final CommandClient client;
    private final List<Acknowledgement> acknowledgements = new CopyOnWriteArrayList<>();
    private final Set<String> errorMessages = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> writer;
    private volatile boolean stopped;

    ClientWorkload(ClientKind kind, Endpoint endpoint) {
        this.kind = kind;
        client = kind.connect(endpoint);
        writer = CompletableFuture.runAsync(
                this::writeUntilStopped, Thread.ofPlatform().daemon()::start);
    }

    /** Waits until every namespace has had a further write acknowledged. */
    void waitForWrites() {
        int expectedCount = acknowledgements.size() + NAMESPACE_COUNT;
        Polling.waitUntil("writes of " + kind, ClusterFixture.TIMEOUT, () -> {
            writer.getNow(null); // Rethrows the writer's failure.
            return acknowledgements.size() >= expectedCount;
        });
    }

    /** Stops writing, requires each acknowledged write to be stored under its index, and returns those writes. */
    List<Acknowledgement> stopAndCheckWrites(RelaymemClient reader) {
        stopped = true;
        assertThat(writer).succeedsWithin(ClusterFixture.TIMEOUT);
        assertThat(errorMessages).as("errors of %s", kind).noneMatch(message -> message.contains("INVALID_ARGUMENT"));
        for (Acknowledgement write : acknowledgements) {
            assertThat(reader.get(write.namespace(), write.requestId()).map(Memory::version))
                    .as("the version of %s", write)
                    .contains(write.index());
        }
        return acknowledgements;
    }

    private void writeUntilStopped() {
        while (!stopped) {
            String namespace = kind + ":" + acknowledgements.size() % NAMESPACE_COUNT;
            String id = RequestIds.generateId();
            // With IFVERSION 0, a retry that was applied a second time would never succeed.
            JsonNode reply =
                    executeUntilAnswered("MEM.REMEMBER", namespace, id, "REQID", id, "TEXT", id, "IFVERSION", "0");
            assertThat(executeUntilAnswered("MEM.GET", namespace, id).at("/2/0"))
                    .map(JsonNode::asText)
                    .startsWith(id, reply.get(1).asText(), id);
            acknowledgements.add(new Acknowledgement(
                    namespace, id, reply.get(0).longValue(), reply.get(1).longValue()));
            LockSupport.parkNanos(WRITE_INTERVAL.toNanos());
        }
    }

    private JsonNode executeUntilAnswered(String name, String namespace, String... options) {
        return Polling.waitForValue(name + " of " + kind, ClusterFixture.TIMEOUT, () -> {
            try {
                return Optional.of(client.executeCommand(name, namespace, options));
            } catch (CommandException e) {
                if (errorMessages.add(e.getMessage())) {
                    System.err.println(kind + " repeats " + name + " after: " + e.getMessage());
                }
                return Optional.empty();
            }
        });
    }

    @Override
    public void close() {
        stopped = true;
        client.close();
    }
}
