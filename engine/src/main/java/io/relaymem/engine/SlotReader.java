package io.relaymem.engine;

import io.relaymem.engine.copy.ExportInterruptedException;
import io.relaymem.engine.copy.ExportedChunk;
import io.relaymem.engine.copy.NameScan;
import io.relaymem.engine.copy.PartitionExport;
import io.relaymem.engine.store.DamagedStateException;
import io.relaymem.engine.store.EngineState;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the stored content of some slots for a move, in short steps during which the caller is the writer of one partition. Any
 * thread may run a step. Afterwards it must have the engine polled, because the apply threads may have skipped the partition.
 *
 * <p>A step returns null if the partition is busy or has not applied {@code minIndex}. It throws {@link
 * ExportInterruptedException} once the engine has loaded a snapshot.
 */
public final class SlotReader implements AutoCloseable {
    private final Partitions partitions;
    private final BitSet slots;
    private final List<NameScan> scans;
    private final @Nullable PartitionExport[] exports = new PartitionExport[EngineState.PARTITION_COUNT];
    private boolean isClosed;

    SlotReader(Partitions partitions, BitSet slots) {
        this.partitions = partitions;
        this.slots = slots;
        this.scans = IntStream.range(0, EngineState.PARTITION_COUNT)
                .mapToObj(partition ->
                        new NameScan(partitions.getState().getStores().get(partition), slots))
                .toList();
    }

    /** Returns the next changes of the copy. The first call for a partition ends any other reader's export of it. */
    public @Nullable ExportedChunk exportChunk(int partition, long minIndex, int budgetBytes) {
        return runStep(
                partition,
                minIndex,
                () -> findOrBeginExport(partition)
                        .exportChunk(budgetBytes, partitions.getProgress().getPublishedIndex()));
    }

    /** Returns the names among the partition's next {@code maxCount} namespaces that are in the slots. */
    public @Nullable List<byte[]> scanNames(int partition, long minIndex, int maxCount) {
        return runStep(partition, minIndex, () -> scans.get(partition).scanNames(maxCount));
    }

    public boolean isScanComplete(int partition) {
        return scans.get(partition).isComplete();
    }

    /** Returns at least the time in each UUIDv7 request id of the published entries. */
    public long getLatestRequestTimeMs() {
        return partitions.getProgress().getLatestRequestTimeMs();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        for (PartitionExport export : exports) {
            if (export != null) {
                export.close();
            }
        }
    }

    private synchronized PartitionExport findOrBeginExport(int partition) {
        if (isClosed) {
            throw new ExportInterruptedException("the export is closed");
        }
        PartitionExport export = exports[partition];
        if (export == null) {
            export = new PartitionExport(partitions.getState(), partition, slots);
            exports[partition] = export;
        }
        return export;
    }

    private <T> @Nullable T runStep(int partition, long minIndex, Supplier<T> step) {
        if (partitions.isClosed()) {
            throw new ExportInterruptedException("the node has loaded a snapshot or is stopping");
        }
        if (partitions.getState().getAppliedIndex() < minIndex) {
            return null;
        }
        try {
            return partitions.getApplier(partition).tryRunBetweenEntries(step);
        } catch (DamagedStateException error) {
            partitions.getState().getSignals().reportDamage(error);
            throw new ExportInterruptedException("this node is stopping, because " + error.getMessage());
        }
    }
}
