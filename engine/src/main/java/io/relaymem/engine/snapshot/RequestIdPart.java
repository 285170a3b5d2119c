package io.relaymem.engine.snapshot;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.offheap.ByteLog;
import io.relaymem.engine.store.IndexedLog;
import io.relaymem.engine.store.RequestIdTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/**
 * A snapshot part that continues some logs of the {@link RequestIdTable} from where earlier parts end. It holds either
 * results or evicted ids, because the latter live much longer.
 */
final class RequestIdPart {
    private record LogRange(int logIndex, ByteLog.Range range) {}

    private final long id;
    private final boolean holdsResults;

    /** By the index of each log that has entries in this part. */
    private final Map<Integer, Long> endOffsets = new TreeMap<>();

    private long byteCount;

    RequestIdPart(long id, boolean holdsResults) {
        this.id = id;
        this.holdsResults = holdsResults;
    }

    long getId() {
        return id;
    }

    void addRange(int logIndex, long offset, int length) {
        endOffsets.put(logIndex, offset + length);
        byteCount += length;
    }

    /**
     * Fills this empty part with the entries that the retained parts lack. Returns the next snapshot's parts of this
     * kind. If they include this one, its encoder is added to {@code encoders}. The checks of the logs of this kind are added to {@code checks}.
     */
    List<RequestIdPart> planParts(
            List<RequestIdPart> previousParts,
            List<IndexedLog> logs,
            List<PartEncoder> encoders,
            List<Runnable> checks) {
        List<RequestIdPart> parts = selectRetainedParts(previousParts, logs);
        long[] startOffsets = new long[logs.size()];
        parts.forEach(part -> part.endOffsets.forEach((logIndex, endOffset) -> startOffsets[logIndex] = endOffset));
        Queue<LogRange> ranges = new ArrayDeque<>();
        for (int logIndex = 0; logIndex < logs.size(); logIndex++) {
            if (RequestIdTable.isResultLog(logIndex) == holdsResults) {
                checks.add(logs.get(logIndex).createDigestCheck(startOffsets[logIndex]));
                for (ByteLog.Range range : logs.get(logIndex).getEntries().pinRanges(startOffsets[logIndex])) {
                    ranges.add(new LogRange(logIndex, range));
                    addRange(logIndex, range.offset(), range.length());
                }
            }
        }
        if (!ranges.isEmpty()) {
            parts.add(this);
            encoders.add(output -> {
                encodeRange(ranges.remove(), output);
                return !ranges.isEmpty();
            });
        }
        return parts;
    }

    /** Returns the parts of this kind that hold a live entry, or none if they are too many or exceed twice the live size. */
    private List<RequestIdPart> selectRetainedParts(List<RequestIdPart> previousParts, List<IndexedLog> logs) {
        List<RequestIdPart> parts = new ArrayList<>(previousParts);
        parts.removeIf(part -> part.holdsResults != holdsResults || !part.hasLiveEntry(logs));
        long liveBytes = 0;
        for (int logIndex = 0; logIndex < logs.size(); logIndex++) {
            if (RequestIdTable.isResultLog(logIndex) == holdsResults) {
                liveBytes += logs.get(logIndex).getEntries().getByteCount();
            }
        }
        long storedBytes = parts.stream().mapToLong(part -> part.byteCount).sum();
        if (parts.size() >= SnapshotPlanner.MAX_PARTS_PER_KIND || storedBytes > 2 * liveBytes) {
            parts.clear();
        }
        return parts;
    }

    private boolean hasLiveEntry(List<IndexedLog> logs) {
        return endOffsets.entrySet().stream()
                .anyMatch(end ->
                        end.getValue() > logs.get(end.getKey()).getEntries().getHeadOffset());
    }

    private static void encodeRange(LogRange logRange, FrameQueue output) {
        ByteLog.Range range = logRange.range;
        byte[] header = Buffers.allocate(1 + Long.BYTES)
                .put((byte) logRange.logIndex)
                .putLong(range.offset())
                .array();
        output.addFrame(FrameType.REQUEST_ID_LOG, header, range.address(), range.length());
    }
}
