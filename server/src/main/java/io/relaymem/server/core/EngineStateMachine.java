package io.relaymem.server.core;

import com.google.common.hash.Hashing;
import io.relaymem.consensus.message.DigestSample;
import io.relaymem.consensus.port.Clock;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.ApplyResult;
import io.relaymem.engine.MemoryDigestSampler;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.WriteStatus;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.store.EngineState;
import io.relaymem.storage.MetadataCodec;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Adapts the engine to the replica's port; neither module depends on the other. */
public final class EngineStateMachine implements StateMachine {
    /** The time for which one poll applies entries on the replica's thread. */
    private static final long TIME_SLICE_NANOS = 1_000_000;

    /** The same on a node with apply threads, whose recalls wait for this thread's barrier rounds and commits. */
    private static final long SHORT_TIME_SLICE_NANOS = 250_000;

    private final MemoryEngine engine;
    private final Clock clock;
    private final @Nullable ApplyWorkers workers;
    private final int maxInlineBytes;
    private int firstPartition;

    /** With the nodes' trap limits, creating a capturing lambda is a native call. See journal/apply-in-runs.md. */
    private record ResultAdapter(Consumer<WriteOutcome.Applied> callback) implements Consumer<ApplyResult> {
        @Override
        public void accept(ApplyResult result) {
            callback.accept(toOutcome(result));
        }
    }

    EngineStateMachine(MemoryEngine engine, NodePorts ports) {
        this.engine = engine;
        this.clock = ports.clock();
        this.maxInlineBytes = ports.applyThreads().maxInlineBytes();
        this.workers = ports.applyThreads().executors().isEmpty()
                ? null
                : new ApplyWorkers(
                        engine, clock, ports.applyThreads(), ports.executors().replica());
    }

    public static WriteOutcome.Applied toOutcome(ApplyResult result) {
        return new WriteOutcome.Applied(result.status(), result.epoch(), result.index(), result.count());
    }

    @Override
    public void submitWrite(
            long epoch,
            long index,
            long timestampMs,
            ByteBuffer buffer,
            int offset,
            int length,
            @Nullable Consumer<WriteOutcome.Applied> callback) {
        // The engine would skip such a command as malformed, although a later release may have acknowledged it.
        if (length > 0 && buffer.get(offset) > Command.FORMAT_VERSION) {
            throw MetadataCodec.createVersionException(
                    buffer.get(offset), Command.FORMAT_VERSION, "the command at index " + index);
        }
        if (workers != null) {
            workers.recordWrite(index, length);
        }
        Consumer<ApplyResult> engineCallback = callback == null ? null : new ResultAdapter(callback);
        engine.submitWrite(epoch, index, timestampMs, buffer, offset, length, engineCallback);
    }

    @Override
    public void submitExpiry(long index, long timestampMs, int[] slots) {
        engine.submitExpiry(index, timestampMs, slots);
    }

    @Override
    public boolean pollEntries() {
        engine.pollEntries();
        if (workers == null) {
            if (engine.getPendingBytes() > 0) {
                var _ = applyForTimeSlice(TIME_SLICE_NANOS);
            }
            return engine.getPendingBytes() > 0;
        }
        workers.publishSubmittedIndex();
        long pendingBytes = engine.getPendingBytes();
        int maxBytes = workers.hasLargeWrite() ? Math.min(maxInlineBytes, MemoryEngine.STEP_BYTES) : maxInlineBytes;
        if (pendingBytes > 0
                && pendingBytes <= maxBytes
                && workers.areAllIdle()
                && applyForTimeSlice(SHORT_TIME_SLICE_NANOS)) {
            return true;
        }
        workers.startWork();
        return false;
    }

    @Override
    public long getPendingBytes() {
        return engine.getPendingBytes();
    }

    @Override
    public boolean isCongested() {
        return engine.isCongested();
    }

    @Override
    public long getAppliedIndex() {
        return engine.getAppliedIndex();
    }

    @Override
    public long getAppliedIndex(int slot) {
        return engine.getAppliedIndex(slot);
    }

    @Override
    public long getLastChangeIndex(int slot) {
        return engine.getLastChangeIndex(slot);
    }

    @Override
    public void applySettings(long index, ByteBuffer buffer, int offset, int length) {
        engine.applySettings(index, buffer, offset, length);
    }

    @Override
    public void applyWallOffset(long index, long timestampMs, long offsetMs) {
        engine.applyWallOffset(index, timestampMs, offsetMs);
    }

    @Override
    public long getWallOffsetMs() {
        return engine.getWallOffsetMs();
    }

    @Override
    public long getStableWallOffsetMs(long timestampMs) {
        return engine.getStableWallOffsetMs(timestampMs);
    }

    @Override
    public void applyControl(long index) {
        engine.applyControl(index);
    }

    @Override
    public byte[] encodeSettings(int clusterVersion) {
        return engine.encodeSettings(clusterVersion);
    }

    @Override
    public int getClusterVersion() {
        return engine.getSettings().clusterVersion();
    }

    @Override
    public boolean isResultStored(int status) {
        return WriteStatus.fromCode(status).isStored();
    }

    @Override
    public byte[] hashCommand(byte[] command) {
        return Hashing.sha256().hashBytes(command).asBytes();
    }

    @Override
    public boolean hasTtl(byte[] command) {
        return Command.hasTtl(command);
    }

    @Override
    public long readRequestTimeMs(byte[] command) {
        return Command.readRequestTimeMs(command);
    }

    @Override
    public byte[] stripRepeatedCommand(byte[] command) {
        return engine.stripRepeatedCommand(command);
    }

    @Override
    public long estimateRewrittenBytes(byte[] command) {
        return engine.estimateRewrittenBytes(command);
    }

    @Override
    public long getNextExpiryMs() {
        return engine.getNextExpiryMs();
    }

    @Override
    public long getNextExpiryMs(int slot) {
        return engine.getNextExpiryMs(slot);
    }

    @Override
    public void setOverdueTimeSource(LongSupplier source) {
        engine.setOverdueTimeSource(source);
    }

    @Override
    public int[] findDueSlots(long timestampMs) {
        return engine.findDueSlots(timestampMs);
    }

    @Override
    public boolean hasGarbage() {
        return workers == null && engine.hasGarbage();
    }

    @Override
    public void freeGarbage() {
        engine.freeGarbage();
    }

    @Override
    public DigestSample getMemorySample() {
        MemoryDigestSampler.Sample sample = engine.getMemorySample();
        return new DigestSample(sample.index(), sample.digest());
    }

    @Override
    public long getDigest() {
        return engine.getDigest();
    }

    /** See {@link NodeCore#tryApplyEntries}. */
    boolean tryApplyEntries(int slot) {
        return workers != null && workers.runStepOnCaller(EngineState.getPartition(slot));
    }

    /**
     * Returns whether the time ran out while entries remain. The slice ends early if only long ones do, so that recalls run between
     * their steps, or if other threads have the remaining partitions.
     */
    private boolean applyForTimeSlice(long sliceNanos) {
        long startNanos = clock.getMonotonicNanos();
        do {
            long previousBytes = engine.getPendingBytes();
            firstPartition = (firstPartition + 1) % EngineState.PARTITION_COUNT;
            var _ = engine.runApplyStep(firstPartition, MemoryEngine.STEP_BYTES);
            if (workers != null) {
                workers.reportProgress();
            }
            engine.pollEntries();
            if (engine.getPendingBytes() == 0 || engine.getPendingBytes() >= previousBytes) {
                return false;
            }
        } while (clock.getMonotonicNanos() - startNanos < sliceNanos);
        return true;
    }
}
