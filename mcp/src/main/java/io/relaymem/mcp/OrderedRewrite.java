package io.relaymem.mcp;

import com.google.common.util.concurrent.Uninterruptibles;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteResult;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.client.Recall;
import io.relaymem.mcp.RewritePlan.Position;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * Updates memories without changing their list order or times. A write moves its memory to the front of the list, so
 * every newer memory is then rewritten too, oldest first, with no change but its version. Further rounds move the
 * memories that other clients wrote meanwhile back to the front.
 */
final class OrderedRewrite {
    private static final int PROGRESS_INTERVAL_COUNT = 500;
    private static final int PAGE_SIZE = 200;

    /** The later rounds may together write this many memories more than the first. Beside a faster writer, they would grow for ever. */
    private static final int EXTRA_WRITE_COUNT = 1_000;

    private static final String CONFLICT_REASON = "another client has changed or deleted it";

    /** A {@code change} that applies only if the memory still has {@code version}. */
    record Update(long version, Change change) {}

    /** Receives the outcome of each update. */
    interface Listener {
        void onUpdated();

        void onSkipped(String id, String reason);

        void onProgress(String message);
    }

    private record Listing(long index, Map<String, Position> positionsById) {}

    private final SemanticMemory memory;
    private final Listener listener;
    private final RequestRetrier requests;
    private final RewritePlanStore planStore;
    private final RewriteLock lock;

    OrderedRewrite(SemanticMemory memory, Listener listener) {
        this.memory = memory;
        this.listener = listener;
        requests = new RequestRetrier(memory.client(), listener::onProgress);
        planStore = new RewritePlanStore(requests, memory.namespace());
        lock = planStore.getLock();
    }

    /** Removes each of {@code updatesById} once it is applied or skipped. */
    void applyUpdates(Map<String, Update> updatesById) {
        if (updatesById.isEmpty() && planStore.isEmpty()) {
            return;
        }
        lock.acquireLock();
        CountDownLatch finished = delayShutdown();
        try {
            while (!tryWriteRounds(updatesById)) {
                listener.onProgress("the lock has expired; acquiring it again");
                lock.acquireLock();
            }
        } finally {
            try {
                lock.releaseLock();
            } finally {
                finished.countDown();
            }
        }
    }

    /** Returns false if the lock has expired. */
    private boolean tryWriteRounds(Map<String, Update> updatesById) {
        try {
            RewritePlan storedPlan = planStore.readPlan();
            // The last write of the run that stored the plan can still be applied during this run.
            boolean hasStoppedRun = !storedPlan.positions().isEmpty();
            RewritePlan plan = planFirstRound(storedPlan, updatesById);
            long remainingWriteCount = 2L * plan.positions().size() + EXTRA_WRITE_COUNT;
            while (!plan.positions().isEmpty()) {
                planStore.savePlan(plan);
                remainingWriteCount -= plan.positions().size();
                if (remainingWriteCount < 0) {
                    throw new IllegalStateException(
                            "other clients write faster than the reindex restores the list order;"
                                    + " run it again when they write less");
                }
                Set<Long> ownVersions = rewriteMemories(plan.positions(), updatesById);
                Listing written = readPositions(plan.index());
                plan = plan.excludeImportedMemories(written.positionsById(), ownVersions::contains, hasStoppedRun)
                        .planNextRound(written.index(), written.positionsById().values(), List.of());
            }
            planStore.deletePlan();
            return true;
        } catch (RewriteLock.ExpiredException _) {
            return false;
        }
    }

    private RewritePlan planFirstRound(RewritePlan storedPlan, Map<String, Update> updatesById) {
        long checkpointIndex = planStore.readCheckpointIndex();
        Listing listing = readPositions(0);
        Map.copyOf(updatesById).forEach((id, update) -> {
            Position position = listing.positionsById().get(id);
            if (position == null || position.version() != update.version()) {
                updatesById.remove(id);
                listener.onSkipped(id, CONFLICT_REASON);
            }
        });
        // The run that stored the plan may still send one of its writes. A new version makes that write fail.
        Set<String> rewrittenIds = new HashSet<>(updatesById.keySet());
        storedPlan.positions().stream()
                .filter(position -> position.equals(listing.positionsById().get(position.id())))
                .forEach(position -> rewrittenIds.add(position.id()));
        return storedPlan
                .excludeImportedMemories(
                        listing.positionsById(), version -> version <= checkpointIndex, /* hasStoppedRun= */ true)
                .planNextRound(listing.index(), listing.positionsById().values(), rewrittenIds);
    }

    /** Returns the versions that it has written. */
    private Set<Long> rewriteMemories(List<Position> positions, Map<String, Update> updatesById) {
        Set<Long> versions = new HashSet<>();
        for (int i = 0; i < positions.size(); i++) {
            if (i % PROGRESS_INTERVAL_COUNT == 0) {
                listener.onProgress("writing " + (i + 1) + " of " + positions.size() + " memories");
            }
            planStore.saveCheckpoint();
            Update update = updatesById.remove(positions.get(i).id());
            rewriteMemory(positions.get(i), update == null ? null : update.change())
                    .ifPresent(versions::add);
        }
        return versions;
    }

    /** Lists the memories whose version exceeds {@code afterIndex}. */
    private Listing readPositions(long afterIndex) {
        Query list = Query.list().withDuplicatesAllowed().withLimit(PAGE_SIZE);
        Recall page = requests.runWithRetries(() -> memory.runQuery(list));
        Listing listing = new Listing(page.index(), new HashMap<>());
        while (true) {
            for (Memory stored : page.memories()) {
                if (stored.version() <= afterIndex) {
                    return listing;
                }
                long updatedAtMs = Objects.requireNonNull(stored.updatedAt()).toEpochMilli();
                listing.positionsById().put(stored.id(), new Position(stored.id(), stored.version(), updatedAtMs));
            }
            String cursor = page.cursor();
            if (cursor == null) {
                return listing;
            }
            lock.renewLockIfDue();
            page = requests.runWithRetries(() -> memory.runQuery(list.withCursor(cursor)));
        }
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

    /** Returns the new version, unless another client has changed or deleted the memory. */
    private OptionalLong rewriteMemory(Position position, @Nullable Change change) {
        try {
            WriteResult result = requests.writeWithRetries(
                    memory.namespace(),
                    Objects.requireNonNullElse(change, Change.update(position.id()))
                            .withUpdatedAt(Instant.ofEpochMilli(position.updatedAtMs()))
                            .ifVersion(position.version()));
            if (change != null) {
                listener.onUpdated();
            }
            return OptionalLong.of(result.index());
        } catch (RequestException e) {
            if (change != null && e.getCode() == ErrorCode.MEMORY_FULL) {
                listener.onSkipped(position.id(), e.getCode() + ": " + e.getMessage());
                return rewriteMemory(position, null);
            } else if (!SemanticMemory.isConflict(e)) {
                throw e;
            } else if (change != null) {
                listener.onSkipped(position.id(), CONFLICT_REASON);
            }
            return OptionalLong.empty();
        }
    }
}
