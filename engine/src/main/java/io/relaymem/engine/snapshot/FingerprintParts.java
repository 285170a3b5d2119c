package io.relaymem.engine.snapshot;

import io.relaymem.engine.archive.FingerprintBlock;
import io.relaymem.engine.archive.FingerprintRun;
import io.relaymem.engine.archive.RunMerge;
import io.relaymem.engine.archive.StoredPart;
import io.relaymem.engine.offheap.ByteLog;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.FingerprintArchive;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * The archived fingerprints of one snapshot that is written or loaded. Each run is a part. The fingerprints that are too
 * few for a run follow the summary, in its part.
 */
final class FingerprintParts {
    /** A run is merged with the newer ones unless it has this many times their entries, so a partition has about five. */
    private static final int SIZE_RATIO = 8;

    /** A partition writes a run once its pending fingerprints take about a thousandth of max-memory in RAM. */
    private static final int MAX_MEMORY_BYTES_PER_PENDING_ENTRY = 25_000;

    private static final int MAX_UNWRITTEN_COUNT = 16_384;

    /** Sorting this many pending fingerprints takes 8 MiB of heap. More become several runs. */
    private static final int MAX_SORTED_BYTES = (1 << 19) * RunMerge.PENDING_ENTRY_BYTES;

    /** One snapshot merges this many entries or an eighth of all, and at most one partition's runs beyond that. */
    private static final long MIN_MERGE_BUDGET = 16 << 20;

    private record PendingRange(int partition, ByteLog.Range range) {}

    private final List<FingerprintArchive> archives;

    /** By partition, oldest first. */
    private final List<List<FingerprintRun>> runs = Stream.<List<FingerprintRun>>generate(ArrayList::new)
            .limit(EngineState.PARTITION_COUNT)
            .toList();

    private final Queue<PendingRange> pendingRanges = new ArrayDeque<>();
    private final FingerprintBlock loadedBlock = new FingerprintBlock();
    private long nextPartId;

    /** The number of entries that further merges of this snapshot may read. */
    private long mergeBudget;

    FingerprintParts(EngineState state) {
        archives = state.getRequestIds().getArchives();
    }

    List<Long> getPartIds() {
        return runs.stream()
                .flatMap(List::stream)
                .map(FingerprintRun::getPartId)
                .toList();
    }

    /**
     * Decides on the runs of a new snapshot, and adds the encoders of the new ones, in the order of {@link #getPartIds}. The
     * caller is the writer of all partitions.
     */
    void planParts(long firstPartId, long maxMemoryBytes, List<PartEncoder> encoders, List<Runnable> checks) {
        nextPartId = firstPartId;
        mergeBudget = Math.max(
                MIN_MERGE_BUDGET,
                archives.stream().mapToLong(FingerprintArchive::getEntryCount).sum() / 8);
        int minRunCount = Math.clamp(maxMemoryBytes / MAX_MEMORY_BYTES_PER_PENDING_ENTRY, 1, MAX_UNWRITTEN_COUNT);
        for (int partition = 0; partition < archives.size(); partition++) {
            FingerprintArchive archive = archives.get(partition);
            ByteLog pending = archive.getPending().getEntries();
            long startOffset = archive.getUnstoredOffset();
            checks.add(archive.getPending().createDigestCheck(startOffset));
            long endOffset = pending.getTailOffset();
            if (endOffset - startOffset < (long) minRunCount * RunMerge.PENDING_ENTRY_BYTES) {
                for (ByteLog.Range range : pending.pinRanges(startOffset)) {
                    pendingRanges.add(new PendingRange(partition, range));
                }
                endOffset = startOffset;
            }
            planRuns(partition, startOffset, endOffset, encoders);
        }
    }

    /** Returns the encoder of the first part, which runs after {@link #planParts}. */
    PartEncoder createSummaryEncoder(byte[] summary) {
        Queue<byte[]> summaries = new ArrayDeque<>(List.of(summary));
        return output -> {
            if (summaries.isEmpty()) {
                PendingRange next = pendingRanges.remove();
                byte[] partition = {(byte) next.partition};
                output.addFrame(FrameType.PENDING_FINGERPRINTS, partition, next.range.address(), next.range.length());
            } else {
                output.addFrame(FrameType.SUMMARY, summaries.remove());
            }
            return !pendingRanges.isEmpty();
        };
    }

    void loadPendingFrame(ByteBuffer payload) {
        archives.get(requirePartition(Byte.toUnsignedInt(payload.get()))).restorePending(payload);
    }

    void loadBlockFrame(long partId, ByteBuffer payload) {
        loadedBlock.decode(payload);
        int partition = requirePartition(loadedBlock.getPartition());
        List<FingerprintRun> loadedRuns = runs.get(partition);
        if (loadedRuns.isEmpty() || loadedRuns.getLast().getPartId() != partId) {
            loadedRuns.add(new FingerprintRun(partId, 0));
        }
        loadedRuns.getLast().addBlock(loadedBlock);
        archives.get(partition).restoreBlock(loadedBlock);
    }

    /** Makes the state read these runs, once their parts are durable. */
    void installRuns(StoredPart.Source source) {
        for (int partition = 0; partition < archives.size(); partition++) {
            archives.get(partition).getRuns().replaceRuns(runs.get(partition), source);
        }
    }

    /** The new runs hold the pending entries between the offsets. */
    private void planRuns(int partition, long startOffset, long endOffset, List<PartEncoder> encoders) {
        FingerprintArchive archive = archives.get(partition);
        List<FingerprintRun> nextRuns = runs.get(partition);
        nextRuns.addAll(archive.getRuns().getRuns());
        nextRuns.removeIf(run -> run.getLastDay() < archive.getFirstDay());
        long addedCount = Math.min(endOffset - startOffset, MAX_SORTED_BYTES) / RunMerge.PENDING_ENTRY_BYTES;
        List<FingerprintRun> mergedRuns = removeMergedRuns(nextRuns, addedCount, archive.getEntryCount());
        for (long offset = startOffset; offset < endOffset || !mergedRuns.isEmpty(); offset += MAX_SORTED_BYTES) {
            List<ByteLog.Range> ranges =
                    archive.getPending().getEntries().pinRanges(offset, Math.min(endOffset, offset + MAX_SORTED_BYTES));
            RunMerge merge = new RunMerge(nextPartId++, partition, mergedRuns, ranges, archive.getFirstDay());
            nextRuns.add(merge.getResult());
            encoders.add(output -> {
                output.addFrame(FrameType.FINGERPRINT_BLOCK, merge.encodeNextBlock());
                return !merge.isComplete();
            });
            mergedRuns = List.of();
        }
    }

    /** Removes and returns the newest runs that are merged with {@code addedCount} entries: all, if a fifth has expired. */
    private List<FingerprintRun> removeMergedRuns(List<FingerprintRun> candidates, long addedCount, long liveCount) {
        long storedCount =
                candidates.stream().mapToLong(FingerprintRun::getEntryCount).sum();
        boolean mergesAll = storedCount > liveCount + liveCount / 4;
        int firstIndex = candidates.size();
        long newerCount = addedCount;
        for (int index = candidates.size() - 1; index >= 0; index--) {
            long count = candidates.get(index).getEntryCount();
            if (mergeBudget > 0 && (mergesAll || count < SIZE_RATIO * newerCount)) {
                firstIndex = index;
            }
            newerCount += count;
        }
        List<FingerprintRun> newestRuns = candidates.subList(firstIndex, candidates.size());
        List<FingerprintRun> mergedRuns = List.copyOf(newestRuns);
        newestRuns.clear();
        mergeBudget -=
                mergedRuns.stream().mapToLong(FingerprintRun::getEntryCount).sum();
        return mergedRuns;
    }

    private static int requirePartition(int partition) {
        if (partition >= EngineState.PARTITION_COUNT) {
            throw new IllegalArgumentException("the partition of fingerprints is " + partition + ", expected below "
                    + EngineState.PARTITION_COUNT);
        }
        return partition;
    }
}
