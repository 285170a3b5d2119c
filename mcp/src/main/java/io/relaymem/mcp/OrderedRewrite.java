package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.RequestIds;
import io.relaymem.client.Change;
import io.relaymem.client.Query;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * Updates memories without changing their list order or times. A write moves its memory to the front of the list, so
 * every newer memory is then rewritten too, oldest first, with no change but its version.
 */
final class OrderedRewrite {
    private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final int PROGRESS_INTERVAL_COUNT = 500;
    private static final String CONFLICT_REASON = "another client has changed or deleted it";

    /** The reverse of the list order. */
    private static final Comparator<Position> OLDEST_FIRST = Comparator.comparingLong(Position::version)
            .thenComparing(
                    position -> position.id().getBytes(UTF_8), (left, right) -> Arrays.compareUnsigned(right, left));

    /** A {@code change} that applies only if the memory still has {@code version}. */
    record Update(long version, Change change) {}

    /** Receives the outcome of each update. */
    interface Listener {
        void onUpdated();

        void onSkipped(String id, String reason);

        void onProgress(String message);
    }

    private record Position(String id, long version, Instant updatedAt) {}

    private final SemanticMemory memory;
    private final Listener listener;

    OrderedRewrite(SemanticMemory memory, Listener listener) {
        this.memory = memory;
        this.listener = listener;
    }

    void applyUpdates(Map<String, Update> updatesById) {
        Map<String, Position> positions = readPositions();
        Map<String, Change> changes = new HashMap<>();
        updatesById.forEach((id, update) -> {
            Position position = positions.get(id);
            if (position != null && position.version() == update.version()) {
                changes.put(id, update.change());
            } else {
                listener.onSkipped(id, CONFLICT_REASON);
            }
        });
        List<Position> rewritten = positions.values().stream()
                .sorted(OLDEST_FIRST)
                .dropWhile(position -> !changes.containsKey(position.id()))
                .toList();
        CountDownLatch finished = delayShutdown();
        try {
            for (int i = 0; i < rewritten.size(); i++) {
                if (i % PROGRESS_INTERVAL_COUNT == 0) {
                    listener.onProgress("writing " + (i + 1) + " of " + rewritten.size() + " memories");
                }
                rewriteMemory(rewritten.get(i), changes.get(rewritten.get(i).id()));
            }
        } finally {
            finished.countDown();
        }
    }

    private Map<String, Position> readPositions() {
        Map<String, Position> positions = new HashMap<>();
        memory.visitMemories(
                Query.list(),
                Long.MAX_VALUE,
                stored -> positions.put(
                        stored.id(),
                        new Position(stored.id(), stored.version(), Objects.requireNonNull(stored.updatedAt()))));
        return positions;
    }

    /** Makes SIGINT and SIGTERM wait for the returned latch, because only the last write restores the order. */
    private CountDownLatch delayShutdown() {
        CountDownLatch finished = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (finished.getCount() > 0) {
                listener.onProgress("finishing the writes that keep the list order");
                Uninterruptibles.awaitUninterruptibly(finished);
            }
        }));
        return finished;
    }

    private void rewriteMemory(Position position, @Nullable Change change) {
        try {
            writeWithRetries(Objects.requireNonNullElse(change, Change.update(position.id()))
                    .withUpdatedAt(position.updatedAt())
                    .ifVersion(position.version()));
            if (change != null) {
                listener.onUpdated();
            }
        } catch (RequestException e) {
            if (change != null && e.getCode() == ErrorCode.MEMORY_FULL) {
                listener.onSkipped(position.id(), e.getCode() + ": " + e.getMessage());
                rewriteMemory(position, null);
            } else if (!SemanticMemory.isConflict(e)) {
                throw e;
            } else if (change != null) {
                listener.onSkipped(position.id(), CONFLICT_REASON);
            }
        }
    }

    private void writeWithRetries(Change change) {
        String requestId = RequestIds.generateId();
        long deadlineNanos = System.nanoTime() + OUTAGE_TIMEOUT.toNanos();
        while (true) {
            try {
                memory.client().write(memory.namespace(), requestId, change);
                return;
            } catch (RequestException e) {
                if (!e.getCode().isRetryable() || System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                listener.onProgress("retrying after " + e.getCode());
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
    }
}
