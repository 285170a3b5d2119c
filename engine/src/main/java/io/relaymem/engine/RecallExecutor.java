package io.relaymem.engine;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import io.relaymem.engine.query.CountScan;
import io.relaymem.engine.query.GetScan;
import io.relaymem.engine.query.ListCursor;
import io.relaymem.engine.query.ListScan;
import io.relaymem.engine.query.NamespaceScan;
import io.relaymem.engine.query.Scan;
import io.relaymem.engine.query.SearchScan;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.NamespaceTable;
import io.relaymem.engine.store.Pin;
import io.relaymem.engine.store.RecallPrefetch;
import io.relaymem.engine.store.Shard;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * Runs one thread's recalls, and owns their reusable buffers. A short recall runs entirely under its shard's read lock.
 * A long one pins the namespace and releases the lock between steps, so the writer waits for one step at most.
 */
final class RecallExecutor {
    /** A larger result is copied to the sink under a pin instead of the lock. */
    private static final int MAX_LOCKED_RESULT_BYTES = 64 << 10;

    /** About twice the cost of handing a recall to another thread and its result back. */
    private static final double MAX_INLINE_NANOS = 100_000;

    private static final double NANOS_PER_EXPIRED_RECORD = 100;

    private static final ThreadLocal<RecallExecutor> CURRENT = ThreadLocal.withInitial(RecallExecutor::new);

    private final GetScan getScan = new GetScan();
    private final ListScan listScan = new ListScan();
    private final SearchScan searchScan = new SearchScan();
    private final RecallPrefetch prefetch = new RecallPrefetch();
    private final MemoryView view = new MemoryView();

    static RecallExecutor getForCurrentThread() {
        return CURRENT.get();
    }

    static boolean isExpensive(MemoryStore memories, RecallRequest request) {
        if (request instanceof RecallRequest.Get
                || (request instanceof RecallRequest.ListByTags list
                        && list.cursor() == null
                        && isUnfilteredList(list)
                        && NANOS_PER_EXPIRED_RECORD * memories.getExpiredRecordCount() <= MAX_INLINE_NANOS)) {
            return false;
        }
        if (request instanceof RecallRequest.ListNamespaces) {
            return true;
        }
        NamespaceTable namespaces = memories.getNamespaces();
        long nameHash = namespaces.hashName(request.namespace());
        Shard shard = namespaces.getShardByHash(nameHash);
        shard.lockRead();
        try {
            long namespace =
                    memories.isClosed() ? NULL : memories.findUnexpiredNamespace(request.namespace(), nameHash);
            if (namespace == NULL) {
                return false;
            }
            double skipNanos = NANOS_PER_EXPIRED_RECORD * memories.countExpiredRecords(namespace);
            return skipNanos + estimateNanos(namespace, request) > MAX_INLINE_NANOS;
        } finally {
            shard.unlockRead();
        }
    }

    void prefetchRecalls(MemoryStore memories, List<RecallRequest> requests) {
        prefetch.prefetchRecalls(memories, requests);
    }

    void executeRecall(EngineState state, RecallRequest request, RecallSink sink) {
        MemoryStore memories = state.getMemories();
        if (request instanceof RecallRequest.ListNamespaces listing) {
            listNamespaces(memories, listing, sink);
            return;
        }
        Scan scan = beginScan(state, request);
        view.setWallOffsetMs(state.getWallOffset().getOffsetMs());
        long nameHash = memories.getNamespaces().hashName(request.namespace());
        Shard shard = memories.getNamespaces().getShardByHash(nameHash);
        boolean isComplete;
        Pin pin;
        shard.lockRead();
        try {
            long index = getReadableIndex(memories, ListCursor.computeMinIndex(request));
            long namespace = memories.findUnexpiredNamespace(request.namespace(), nameHash);
            if (namespace != NULL) {
                scan.setExpiryTimeMs(memories.getExpiryTimeMs(namespace));
            }
            isComplete = namespace == NULL || scan.runStep(namespace, index);
            if (isComplete && isSmall(scan.getResults())) {
                emitResults(scan, index, sink);
                return;
            }
            pin = memories.pinNamespace(namespace, index);
        } finally {
            shard.unlockRead();
        }
        try {
            if (!isComplete) {
                completeScan(scan, pin, sink);
            }
            emitResults(scan, pin.getIndex(), sink);
        } finally {
            memories.releasePin(pin);
        }
    }

    private static void listNamespaces(MemoryStore memories, RecallRequest.ListNamespaces request, RecallSink sink) {
        try (NamespaceScan scan =
                new NamespaceScan(memories, request, () -> getReadableIndex(memories, request.minIndex()))) {
            long index = scan.selectIndex();
            while (!scan.runStep()) {
                sink.checkDeadline();
            }
            sink.onNamespaces(
                    index, scan.getPage().getNextCursor(), scan.getPage().getNames());
        }
    }

    private Scan beginScan(EngineState state, RecallRequest request) {
        return switch (request) {
            case RecallRequest.Get get -> getScan.begin(get, state.getMemories());
            case RecallRequest.ListByTags list -> listScan.begin(list);
            case RecallRequest.Count count -> new CountScan(count, state.getMemories());
            case RecallRequest.ListNamespaces _ -> throw new IllegalArgumentException("request has no namespace");
            case RecallRequest.Search search -> {
                // The scan reads this many components from native memory, so it cannot rely on the caller's check.
                if (search.vector().length != state.getDimension()) {
                    throw new RequestException(
                            ErrorCode.INVALID_ARGUMENT,
                            "vector has " + search.vector().length + " dimensions, expected " + state.getDimension());
                }
                yield searchScan.begin(search, state.getMemories().getVectorIndex());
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

    private static void completeScan(Scan scan, Pin pin, RecallSink sink) {
        LongArrayList removedRecords = null;
        while (removedRecords == null) {
            sink.checkDeadline();
            pin.getShard().lockRead();
            try {
                if (scan.runPinnedStep(pin)) {
                    removedRecords = pin.getRemovedRecords().clone();
                }
            } finally {
                pin.getShard().unlockRead();
            }
        }
        scan.mergeRemovedRecords(removedRecords);
    }

    private static long getReadableIndex(MemoryStore memories, long minIndex) {
        if (memories.isClosed()) {
            throw new RequestException(ErrorCode.RECOVERING, "this node is loading a snapshot or stopping");
        }
        long index = memories.getAppliedIndex();
        if (index < minIndex) {
            throw new RequestException(
                    ErrorCode.REPLICA_BEHIND, "min_index is " + minIndex + ", but this node has applied only " + index);
        }
        return index;
    }

    private static boolean isSmall(LongArrayList records) {
        long byteCount = 0;
        for (int i = 0; i < records.size() && byteCount <= MAX_LOCKED_RESULT_BYTES; i++) {
            byteCount += MemoryRecord.getLogicalBytes(records.getLong(i));
        }
        return byteCount <= MAX_LOCKED_RESULT_BYTES;
    }

    private static boolean isUnfilteredList(RecallRequest.ListByTags list) {
        return list.tags().isEmpty() && list.filter() == null;
    }

    private static double estimateNanos(long namespace, RecallRequest request) {
        return switch (request) {
            case RecallRequest.Search search -> SearchScan.estimateNanos(namespace, search);
            case RecallRequest.ListByTags list ->
                (isUnfilteredList(list) ? 0 : ListScan.estimateNanos(namespace, list))
                        + ListScan.estimateRewrittenNanos(namespace, list);
            case RecallRequest.Count count -> CountScan.estimateNanos(namespace, count);
            default -> 0;
        };
    }
}
