package io.relaymem.verification.model;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Reply;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.stream.IntStream;

/** Every acknowledgement of a history, over all namespaces, in primitive arrays. */
public final class Acknowledgements {
    /** One acknowledgement; {@code callHash} identifies the request id and contents. */
    public record Row(long index, long epoch, long callHash) {}

    private final long[] indexes;
    private final long[] epochs;
    private final long[] callHashes;
    private final RunningMaximum highestIndex;
    private final RunningMaximum highestEpoch;

    private Acknowledgements(Builder builder) {
        highestIndex = new RunningMaximum(builder.endTimes.toLongArray(), builder.indexes.toLongArray());
        highestEpoch = new RunningMaximum(builder.endTimes.toLongArray(), builder.epochs.toLongArray());
        indexes = builder.indexes.toLongArray();
        epochs = builder.epochs.toLongArray();
        callHashes = builder.callHashes.toLongArray();
        LongArrays.radixSort(new long[][] {indexes, epochs, callHashes});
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

    /** Collects acknowledgements in any order. */
    static final class Builder {
        private final LongArrayList indexes = new LongArrayList();
        private final LongArrayList epochs = new LongArrayList();
        private final LongArrayList callHashes = new LongArrayList();
        private final LongArrayList endTimes = new LongArrayList();

        void addAttempt(Attempt attempt) {
            if (attempt.reply() instanceof Reply.Acknowledged result) {
                indexes.add(result.index());
                epochs.add(result.epoch());
                callHashes.add(attempt.call().hashCode());
                endTimes.add(attempt.end());
            }
        }

        Acknowledgements build() {
            return new Acknowledgements(this);
        }
    }
}
