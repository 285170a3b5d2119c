package io.relaymem.engine;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import io.relaymem.engine.keyword.Bm25Ranking;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.engine.query.CountScan;
import io.relaymem.engine.query.GetScan;
import io.relaymem.engine.query.KeywordScan;
import io.relaymem.engine.query.ListCursor;
import io.relaymem.engine.query.ListScan;
import io.relaymem.engine.query.NamespaceListing;
import io.relaymem.engine.query.RecentScan;
import io.relaymem.engine.query.Scan;
import io.relaymem.engine.query.SearchScan;
import io.relaymem.engine.query.SharedWork;
import io.relaymem.engine.store.DamagedStateException;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.NamespaceShard;
import io.relaymem.engine.store.Pin;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Runs one thread's recalls, and owns their reusable buffers. A short recall runs entirely under its shard's read lock.
 * A long one pins the namespace and releases the lock between steps and while it parses metadata.
 */
final class RecallExecutor {
    /** A larger result is copied to the sink under a pin instead of the lock. */
    private static final int MAX_LOCKED_RESULT_BYTES = 64 << 10;

    /** About twice the cost of handing a recall to another thread and its result back. */
    private static final double MAX_INLINE_NANOS = 100_000;

    private static final double NANOS_PER_EXPIRED_RECORD = 100;

    /** A recall waits for about 20 ms for a forget by filter in its namespace. After that, it would block others for too long. */
    private static final int MAX_WAIT_COUNT = 128;

    private static final long WAIT_NANOS = 100_000;

    private static final ThreadLocal<RecallExecutor> CURRENT = ThreadLocal.withInitial(RecallExecutor::new);

    private final GetScan getScan = new GetScan();
    private final ListScan listScan = new ListScan();
    private final SearchScan searchScan = new SearchScan();
    private final Bm25Ranking keywordRanking = new Bm25Ranking();

    private final MemoryView view = new MemoryView();

    /** Whether the last scan ended without a result because it {@link Scan#needsRestart}. */
    private boolean isRestarting;

    static RecallExecutor getForCurrentThread() {
        return CURRENT.get();
    }

    static boolean mayHaveDueMemory(EngineState state, byte[] name, long timeMs) {
        MemoryStore memories = state.findStore(name);
        long nameHash = memories.getNamespaces().hashName(name);
        NamespaceShard shard = memories.getNamespaces().getShardByHash(nameHash);
        if (shard.equals(memories.getLargeWriteShard())) {
            return true;
        }
        shard.lockRead();
        try {
            return !memories.isClosed()
                    && memories.getExpirer()
                            .hasDueMemory(memories.findUnexpiredNamespace(name, nameHash), () -> timeMs);
        } finally {
            shard.unlockRead();
        }
    }

    /**
     * Refuses {@code request} if its result could include a memory that expires at or before {@code overdueTimeMs}. If
     * {@code isInline}, returns false for an expensive recall, without a call to {@code sink}.
     */
    boolean executeRecall(
            Partitions partitions,
            RecallRequest request,
            int slot,
            boolean isInline,
            LongSupplier overdueTimeMs,
            RecallSink sink) {
        if (request instanceof RecallRequest.ListNamespaces listing) {
            if (!isInline) {
                listNamespaces(partitions.getState(), listing, overdueTimeMs, sink);
            }
            return !isInline;
        }
        if (request instanceof RecallRequest.AcrossNamespaces across) {
            return new PrefixRecall(this, partitions, across, isInline, overdueTimeMs, sink).tryExecute();
        }
        for (int waitCount = 0;
                !tryScanNamespace(partitions, request, slot, isInline, overdueTimeMs, sink);
                waitCount++) {
            if (isInline) {
                return false;
            }
            if (isRestarting) {
                waitCount = 0;
                continue;
            }
            if (waitCount == MAX_WAIT_COUNT) {
                throw new RequestException(
                        ErrorCode.REPLICA_BEHIND, "this node is applying a forget by filter to the namespace");
            }
            LockSupport.parkNanos(WAIT_NANOS);
        }
        return true;
    }

    /**
     * Returns false, without a call to {@code sink}, if a write has changed the namespace only in part, if the scan must restart, or if {@code
     * isInline} and the recall is expensive.
     */
    private boolean tryScanNamespace(
            Partitions partitions,
            RecallRequest request,
            int slot,
            boolean isInline,
            LongSupplier overdueTimeMs,
            RecallSink sink) {
        EngineState state = partitions.getState();
        MemoryStore memories = state.getStores().get(EngineState.getPartition(slot));
        Scan scan = beginScan(state, memories, request, sink);
        isRestarting = false;
        long nameHash = memories.getNamespaces().hashName(request.namespace());
        NamespaceShard shard = memories.getNamespaces().getShardByHash(nameHash);
        if (isInline && shard.equals(memories.getLargeWriteShard())) {
            return false;
        }
        boolean isComplete;
        Pin pin;
        shard.lockRead();
        try {
            requireOpen(memories);
            view.setWallOffsetMs(state.getWallOffset().getOffsetMs());
            long index = partitions.getApplier(memories.getPartition()).getAppliedIndex(slot);
            state.getSlots().getTable().requireServed(request, slot, index);
            requireMinIndex(index, ListCursor.computeMinIndex(request));
            long namespace = memories.findUnexpiredNamespace(request.namespace(), nameHash);
            if (shard.isIncomplete(namespace) || (isInline && isExpensive(memories, namespace, request))) {
                return false;
            }
            if (memories.getExpirer().hasDueMemory(namespace, overdueTimeMs)) {
                throw createOverdueError();
            }
            if (namespace != NULL) {
                scan.setExpiryTimeMs(memories.getExpiryTimeMs(namespace));
            }
            isComplete = namespace == NULL || scan.runStep(namespace, index);
            if (isComplete && !scan.hasDeferredRecords() && canEmitUnderLock(scan.getResults(), sink)) {
                verifyResults(state, request, scan);
                emitResults(scan, index, sink);
                return true;
            }
            pin = memories.pinNamespace(namespace, index);
        } finally {
            shard.unlockRead();
        }
        try {
            scan.testDeferredRecords();
            if (!isComplete) {
                completeScan(scan, pin, sink);
            }
            isRestarting = scan.needsRestart();
            if (isRestarting) {
                return false;
            }
            verifyResults(state, request, scan);
            emitResults(scan, pin.getIndex(), sink);
            return true;
        } finally {
            scan.releaseResources();
            if (!(sink instanceof PrefixRecall across && across.adoptPin(pin))) {
                memories.releasePin(pin);
            }
        }
    }

    private static void listNamespaces(
            EngineState state, RecallRequest.ListNamespaces request, LongSupplier overdueTimeMs, RecallSink sink) {
        requireOpen(state.getStores().getFirst());
        long startOverdueTimeMs = overdueTimeMs.getAsLong();
        try (NamespaceListing listing = new NamespaceListing(state, request, RecallExecutor::requireOpen)) {
            requireMinIndex(listing.getIndex(), request.minIndex());
            while (!listing.runStep()) {
                sink.checkDeadline();
            }
            if (listing.getPage().hasDueNamespace(startOverdueTimeMs)) {
                throw createOverdueError();
            }
            emitCoveredSlots(listing.getSlotTable(), sink);
            sink.onNamespaces(
                    listing.getIndex(),
                    listing.getPage().getNextCursor(),
                    listing.getPage().getNames());
        }
    }

    static void emitCoveredSlots(SlotTable slots, RecallSink sink) {
        if (slots.isInitialized()) {
            sink.onCoveredSlots(slots.getOwnedSlots());
        }
    }

    private Scan beginScan(EngineState state, MemoryStore memories, RecallRequest request, RecallSink sink) {
        return switch (request) {
            case RecallRequest.Get get -> getScan.begin(get, memories);
            case RecallRequest.ListByTags list -> listScan.begin(list, memories);
            case RecallRequest.ListByTime list ->
                sink instanceof PrefixRecall across
                        ? across.beginListScan(memories)
                        : new RecentScan(list, /* ordersTiesByVersion= */ false).begin(memories, 0);
            case RecallRequest.Count count -> new CountScan(count, memories);
            case RecallRequest.OverPrefix _ -> throw new IllegalArgumentException("request has no namespace");
            case RecallRequest.Search search -> {
                // The scan reads this many components from native memory, so it cannot rely on the caller's check.
                if (search.vector().length != state.getDimension() && (search.hasVector() || search.query() == null)) {
                    throw new RequestException(
                            ErrorCode.INVALID_ARGUMENT,
                            "vector has " + search.vector().length + " dimensions, expected " + state.getDimension());
                }
                if (sink instanceof PrefixRecall across) {
                    yield across.beginSearchScan(searchScan, search, memories);
                }
                yield search.query() == null
                        ? searchScan.begin(search, memories)
                        : new KeywordScan(
                                search, memories, searchScan, keywordRanking, sink::offerWork, sink::checkDeadline);
            }
        };
    }

    void emitResults(Scan scan, long index, RecallSink sink) {
        if (scan instanceof CountScan count) {
            sink.onCount(index, count.getMatchCount());
            return;
        }
        LongArrayList records = scan.getResults();
        sink.onHeader(index, scan.getNextCursor(), records.size());
        for (int rank = 0; rank < records.size(); rank++) {
            view.setRecord(records.getLong(rank), scan.getScore(rank));
            sink.onMemory(view);
        }
    }

    private void verifyResults(EngineState state, RecallRequest request, Scan scan) {
        LongArrayList records = scan.getResults();
        boolean omitsVectors = !request.withVector() && (scan instanceof GetScan || scan instanceof ListScan);
        try {
            for (int rank = 0; rank < records.size(); rank++) {
                if (omitsVectors) {
                    MemoryRecord.verifyReplyChecksum(records.getLong(rank));
                } else {
                    MemoryRecord.verifyChecksum(records.getLong(rank));
                }
            }
        } catch (DamagedStateException error) {
            state.getSignals().reportDamage(error);
            throw new RequestException(ErrorCode.RECOVERING, "this node is stopping, because " + error.getMessage());
        }
    }

    private static void completeScan(Scan scan, Pin pin, RecallSink sink) {
        LongArrayList removedRecords = null;
        while (removedRecords == null) {
            sink.checkDeadline();
            SharedWork work = scan.shareWork(pin);
            if (work != null) {
                sink.offerWork(work);
            }
            pin.getShard().lockRead();
            try {
                if (scan.runPinnedStep(pin)) {
                    removedRecords = pin.getRemovedRecords().clone();
                }
            } finally {
                pin.getShard().unlockRead();
            }
            scan.testDeferredRecords();
        }
        scan.mergeRemovedRecords(removedRecords);
    }

    static void requireOpen(MemoryStore memories) {
        if (memories.isClosed()) {
            throw new RequestException(ErrorCode.RECOVERING, "this node is loading a snapshot or stopping");
        }
    }

    private static RequestException createOverdueError() {
        return new RequestException(
                ErrorCode.REPLICA_BEHIND,
                "a memory is past its expires_at_ms, but this node has not yet applied its expiry");
    }

    static void requireMinIndex(long index, long minIndex) {
        if (index < minIndex) {
            throw new RequestException(
                    ErrorCode.REPLICA_BEHIND, "min_index is " + minIndex + ", but this node has applied only " + index);
        }
    }

    /** A {@link PrefixRecall} keeps the records that it receives, which needs a pin. */
    private static boolean canEmitUnderLock(LongArrayList records, RecallSink sink) {
        return sink instanceof PrefixRecall ? records.isEmpty() : isSmall(records);
    }

    private static boolean isSmall(LongArrayList records) {
        long byteCount = 0;
        for (int i = 0; i < records.size() && byteCount <= MAX_LOCKED_RESULT_BYTES; i++) {
            byteCount += MemoryRecord.getLogicalBytes(records.getLong(i));
        }
        return byteCount <= MAX_LOCKED_RESULT_BYTES;
    }

    /** Requires the read lock. */
    private static boolean isExpensive(MemoryStore memories, long namespace, RecallRequest request) {
        if (namespace == NULL || request instanceof RecallRequest.Get) {
            return false;
        }
        double skipNanos = NANOS_PER_EXPIRED_RECORD * memories.countExpiredRecords(namespace);
        return skipNanos + estimateNanos(memories, namespace, request) > MAX_INLINE_NANOS;
    }

    private static boolean isUnfilteredList(RecallRequest.ListByTags list) {
        return list.tags().isEmpty() && list.filter() == null;
    }

    private static double estimateNanos(MemoryStore memories, long namespace, RecallRequest request) {
        return switch (request) {
            case RecallRequest.Search search
            when search.query() != null -> KeywordScan.estimateNanos(memories, namespace, search, MAX_INLINE_NANOS);
            case RecallRequest.Search search -> SearchScan.estimateNanos(namespace, search);
            case RecallRequest.ListByTags list ->
                (isUnfilteredList(list) ? 0 : ListScan.estimateNanos(namespace, list))
                        + ListScan.estimateRewrittenNanos(namespace, list);
            case RecallRequest.ListByTime list -> RecentScan.estimateNanos(namespace, list);
            case RecallRequest.Count count -> CountScan.estimateNanos(namespace, count);
            default -> 0;
        };
    }
}
