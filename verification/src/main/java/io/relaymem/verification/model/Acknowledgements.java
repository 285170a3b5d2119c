package io.relaymem.verification.model;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Reply;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.IntStream;

/** Every acknowledgement of a history, over all namespaces, in primitive arrays. */
public final class Acknowledgements {
    private static final long PROGRESS_INTERVAL_MICROS = 250_000;

    /** One acknowledgement; {@code callHash} identifies the request id and contents. */
    public record Row(long index, long epoch, long callHash) {}

    private final long[] indexes;
    private final long[] epochs;
    private final long[] callHashes;
    private final RunningMaximum highestIndex;
    private final RunningMaximum highestEpoch;
    private final LongSet intervalsWithProgress;

    private Acknowledgements(Builder builder) {
        highestIndex = new RunningMaximum(builder.endTimes.toLongArray(), builder.indexes.toLongArray());
        highestEpoch = new RunningMaximum(builder.endTimes.toLongArray(), builder.epochs.toLongArray());
        indexes = builder.indexes.toLongArray();
        epochs = builder.epochs.toLongArray();
        callHashes = builder.callHashes.toLongArray();
        LongArrays.radixSort(new long[][] {indexes, epochs, callHashes});
        intervalsWithProgress = builder.intervalsWithProgress;
    }

    /** Returns the distinct acknowledgements by index. */
    public Iterable<Row> getRows() {
        return () -> IntStream.range(0, indexes.length)
                .filter(i -> i == 0 || !getRow(i).equals(getRow(i - 1)))
                .mapToObj(this::getRow)
                .iterator();
    }

    private Row getRow(int position) {
        return new Row(indexes[position], epochs[position], callHashes[position]);
    }

    public long getHighestIndexBefore(long time) {
        return highestIndex.getMaximumBefore(time);
    }

    public long getHighestEpochBefore(long time) {
        return highestEpoch.getMaximumBefore(time);
    }

    /** Returns whether one leader received and acknowledged a write in every 250 ms from {@code start} to {@code end}. */
    public boolean hadLeaderThroughout(long start, long end) {
        for (long interval = start / PROGRESS_INTERVAL_MICROS; interval <= end / PROGRESS_INTERVAL_MICROS; interval++) {
            if (!intervalsWithProgress.contains(interval)) {
                return false;
            }
        }
        return getHighestEpochBefore(start) == getHighestEpochBefore(end);
    }

    /** Collects acknowledgements in any order. */
    static final class Builder {
        private final LongArrayList indexes = new LongArrayList();
        private final LongArrayList epochs = new LongArrayList();
        private final LongArrayList callHashes = new LongArrayList();
        private final LongArrayList endTimes = new LongArrayList();
        private final LongSet intervalsWithProgress = new LongOpenHashSet();

        void addAttempt(Attempt attempt) {
            if (attempt.reply() instanceof Reply.Acknowledged result) {
                indexes.add(result.index());
                epochs.add(result.epoch());
                callHashes.add(attempt.call().hashCode());
                endTimes.add(attempt.end());
                if (attempt.start() / PROGRESS_INTERVAL_MICROS == attempt.end() / PROGRESS_INTERVAL_MICROS) {
                    intervalsWithProgress.add(attempt.end() / PROGRESS_INTERVAL_MICROS);
                }
            }
        }

        Acknowledgements build() {
            return new Acknowledgements(this);
        }
    }
}
