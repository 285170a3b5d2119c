package io.relaymem.engine;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.HashSlots;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.engine.query.RecentScan;
import io.relaymem.engine.query.Scan;
import io.relaymem.engine.query.SearchScan;
import io.relaymem.engine.query.SharedWork;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.NamespaceShard;
import io.relaymem.engine.store.NamespaceTable;
import io.relaymem.engine.store.Pin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a recall across namespaces as one ordinary recall for each name with the prefix, and ranks their results. Each
 * namespace is therefore read at one index of its own. It is the sink of those recalls, which the ranking so far narrows.
 */
final class PrefixRecall implements RecallSink {
    private static final int MAX_NAMES_PER_STEP = 32;

    /** Beyond this many namespaces, the recall leaves an event loop. Each scan also checks its own cost. */
    private static final int MAX_INLINE_NAMESPACE_COUNT = 4;

    private final RecallExecutor executor;
    private final Partitions partitions;
    private final RecallRequest.AcrossNamespaces request;
    private final boolean isInline;
    private final LongSupplier overdueTimeMs;
    private final RecallSink sink;
    private final PrefixRanking ranking;
    private final @Nullable RecentScan recentScan;
    private final List<byte[]> names = new ArrayList<>();
    private PrefixRanking.@Nullable Source source;
    private long namespaceCount;
    private boolean hasSearched;

    PrefixRecall(
            RecallExecutor executor,
            Partitions partitions,
            RecallRequest.AcrossNamespaces request,
            boolean isInline,
            LongSupplier overdueTimeMs,
            RecallSink sink) {
        this.executor = executor;
        this.partitions = partitions;
        this.request = request;
        this.isInline = isInline;
        this.overdueTimeMs = overdueTimeMs;
        this.sink = sink;
        ranking = new PrefixRanking(request.limit(), request.vector() != null);
        recentScan = createRequest(request.prefix()) instanceof RecallRequest.ListByTime list
                ? new RecentScan(list, /* ordersTiesByVersion= */ true)
                : null;
    }

    /** Returns false, without a result, if the recall is inline and expensive. */
    boolean tryExecute() {
        if (isInline && !request.hasSlot()) {
            return false;
        }
        EngineState state = partitions.getState();
        long index = state.getAppliedIndex();
        RecallExecutor.requireMinIndex(index, request.minIndex());
        SlotTable slots = requireUnmovedSlots(index);
        try (ranking) {
            for (MemoryStore memories :
                    request.hasSlot() ? List.of(state.findStore(request.prefix())) : state.getStores()) {
                for (int shardIndex = 0; shardIndex < NamespaceTable.SHARD_COUNT; shardIndex++) {
                    if (!tryScanShard(memories, shardIndex, slots)) {
                        return false;
                    }
                }
            }
            // A slot that has left meanwhile may have lost names that the scan had not reached.
            slots = requireUnmovedSlots(index);
            if (!request.hasSlot()) {
                RecallExecutor.emitCoveredSlots(slots, sink);
            }
            ranking.emitMemories(index, sink);
            return true;
        } catch (RequestException e) {
            // One namespace's slot has changed its state, which is no reason to redirect the whole request.
            throw e.getCode() == ErrorCode.WRONG_CLUSTER && !request.hasSlot()
                    ? new RequestException(ErrorCode.REPLICA_BEHIND, e.getMessage())
                    : e;
        }
    }

    /** Returns the current table, or throws unless the request's slots are those that the cluster served at {@code index}. */
    private SlotTable requireUnmovedSlots(long index) {
        SlotTable slots = partitions.getState().getSlots().getTable();
        if (request.hasSlot()) {
            slots.requireServed(request, HashSlots.computeSlot(request.prefix()), index);
        } else {
            slots.requireSettled(index);
        }
        return slots;
    }

    /** Returns the scan for the list of one namespace, which skips what cannot enter the ranking. */
    Scan beginListScan(MemoryStore memories) {
        return Objects.requireNonNull(recentScan).begin(memories, ranking.getMinUpdatedAtMs());
    }

    /** Normalizes the vector and compiles the filter only for the first namespace. {@code scan} serves no other recall meanwhile. */
    Scan beginSearchScan(SearchScan scan, RecallRequest.Search search, MemoryStore memories) {
        boolean isFirst = !hasSearched;
        hasSearched = true;
        return isFirst ? scan.begin(search, memories) : scan.restart(search, memories);
    }

    /** Returns whether this recall takes over the release of {@code pin}, under which it has received memories. */
    boolean adoptPin(Pin pin) {
        return Objects.requireNonNull(source).adoptPin(pin);
    }

    @Override
    public void onHeader(long index, byte @Nullable [] cursor, int count) {
        // The reply has one header, which follows the last namespace.
    }

    @Override
    public void onMemory(MemoryView memory) {
        ranking.offerMemory(Objects.requireNonNull(source), memory);
    }

    @Override
    public void offerWork(SharedWork work) {
        sink.offerWork(work);
    }

    @Override
    public void checkDeadline() {
        sink.checkDeadline();
    }

    private boolean tryScanShard(MemoryStore memories, int shardIndex, SlotTable slots) {
        if (isInline && memories.getLargeWriteShard() != null) {
            return false;
        }
        byte[] firstName = request.prefix();
        while (true) {
            collectNames(memories, shardIndex, firstName);
            if (isInline && namespaceCount > MAX_INLINE_NAMESPACE_COUNT) {
                return false;
            }
            for (byte[] name : names) {
                sink.checkDeadline();
                source = new PrefixRanking.Source(name, memories);
                int slot = HashSlots.computeSlot(name);
                if (slots.isOwned(slot)
                        && !executor.executeRecall(
                                partitions, createRequest(name), slot, isInline, overdueTimeMs, this)) {
                    return false;
                }
            }
            if (names.size() < MAX_NAMES_PER_STEP) {
                return true;
            }
            firstName = Arrays.copyOf(names.getLast(), names.getLast().length + 1);
        }
    }

    private void collectNames(MemoryStore memories, int shardIndex, byte[] firstName) {
        names.clear();
        NamespaceShard shard = memories.getNamespaces().getShard(shardIndex);
        shard.lockRead();
        try {
            RecallExecutor.requireOpen(memories);
            long expiryTimeMs = memories.getExpirer().getSlotTimes().getCommonTimeMs();
            memories.getNamespaces()
                    .getTree(shardIndex)
                    .visitNames(firstName, expiryTimeMs, (_, name) -> addName(name));
        } finally {
            shard.unlockRead();
        }
    }

    /** Returns whether the step continues. */
    private boolean addName(byte[] name) {
        byte[] prefix = request.prefix();
        if (!Arrays.equals(name, 0, Math.min(name.length, prefix.length), prefix, 0, prefix.length)) {
            return false;
        }
        names.add(name);
        namespaceCount++;
        return names.size() < MAX_NAMES_PER_STEP;
    }

    private RecallRequest createRequest(byte[] name) {
        return request.vector() == null
                ? new RecallRequest.ListByTime(
                        name, request.tags(), request.filter(), request.limit(), request.minIndex(), false)
                : new RecallRequest.Search(
                        name,
                        request.vector(),
                        request.limit(),
                        request.tags(),
                        request.filter(),
                        Math.max(request.minScore(), ranking.getMinScore()),
                        request.minIndex(),
                        false);
    }
}
