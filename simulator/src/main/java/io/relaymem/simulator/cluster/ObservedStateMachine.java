package io.relaymem.simulator.cluster;

import io.relaymem.consensus.log.Entry;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.ExpirySlots;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.DigestSample;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.state.AppliedState;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.format.Command;
import io.relaymem.server.core.EngineStateMachine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes every entry to the engine and reports it to the cluster, with its result and the digest after it. On a node with
 * apply threads, those come from {@code sequentialEngine}, which the engine must match. Any other node applies at once.
 */
record ObservedStateMachine(
        SimulatedNode node, StateMachine engine, @Nullable MemoryEngine sequentialEngine) implements StateMachine {
    @Override
    public void submitWrite(
            long epoch,
            long index,
            long timestampMs,
            ByteBuffer buffer,
            int offset,
            int length,
            @Nullable Consumer<WriteOutcome.Applied> callback) {
        boolean isMove = buffer.get(offset) == Command.MOVE_MARKER;
        int commandLength = isMove ? length : length - WriteAttempt.TRAILER_BYTES;
        WriteAttempt attempt = isMove ? null : node.getCluster().getWriteAttempt(buffer.getInt(offset + commandLength));
        Consumer<WriteOutcome.Applied> observer =
                result -> reportEntry(index, attempt == null ? null : new AppliedEntry.Write(attempt, result));
        if (sequentialEngine == null) {
            List<WriteOutcome.Applied> results = new ArrayList<>(1);
            engine.submitWrite(epoch, index, timestampMs, buffer, offset, commandLength, results::add);
            applyPendingEntries();
            results.forEach(callback == null ? observer : observer.andThen(callback));
            return;
        }
        WriteOutcome.Applied expected = EngineStateMachine.toOutcome(
                sequentialEngine.applyWrite(epoch, index, timestampMs, buffer, offset, commandLength));
        Consumer<WriteOutcome.Applied> check = result -> requireSequentialValue("result", index, result, expected);
        engine.submitWrite(
                epoch,
                index,
                timestampMs,
                buffer,
                offset,
                commandLength,
                callback == null ? check : check.andThen(callback));
        observer.accept(expected);
    }

    @Override
    public void submitExpiry(long index, long timestampMs, int[] slots) {
        engine.submitExpiry(index, timestampMs, slots);
        applyAndReport(index, sequential -> sequential.submitExpiry(index, timestampMs, slots));
    }

    @Override
    public boolean pollEntries() {
        boolean wasIdle = engine.getPendingBytes() == 0;
        boolean hasBacklog = engine.pollEntries();
        if (sequentialEngine != null && !wasIdle && engine.getPendingBytes() == 0) {
            requireSequentialValue(
                    "digest", engine.getAppliedIndex(), engine.getDigest(), sequentialEngine.getDigest());
        }
        return hasBacklog;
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
        applyAndReport(index, sequential -> sequential.applySettings(index, buffer, offset, length));
    }

    @Override
    public void applyWallOffset(long index, long timestampMs, long offsetMs) {
        engine.applyWallOffset(index, timestampMs, offsetMs);
        applyAndReport(index, sequential -> sequential.applyWallOffset(index, timestampMs, offsetMs));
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
        applyAndReport(index, sequential -> sequential.applyControl(index));
    }

    @Override
    public byte[] encodeSettings(int clusterVersion) {
        return engine.encodeSettings(clusterVersion);
    }

    @Override
    public int getClusterVersion() {
        return engine.getClusterVersion();
    }

    @Override
    public boolean isResultStored(int status) {
        return engine.isResultStored(status);
    }

    @Override
    public byte[] hashCommand(byte[] command) {
        return engine.hashCommand(command);
    }

    @Override
    public boolean hasTtl(byte[] command) {
        return engine.hasTtl(command);
    }

    @Override
    public long readRequestTimeMs(byte[] command) {
        return engine.readRequestTimeMs(command);
    }

    @Override
    public byte[] stripRepeatedCommand(byte[] command) {
        if (command[0] == Command.MOVE_MARKER) {
            return engine.stripRepeatedCommand(command);
        }
        int commandLength = command.length - WriteAttempt.TRAILER_BYTES;
        byte[] stripped = engine.stripRepeatedCommand(Arrays.copyOf(command, commandLength));
        return ByteBuffer.allocate(stripped.length + WriteAttempt.TRAILER_BYTES)
                .put(stripped)
                .put(command, commandLength, WriteAttempt.TRAILER_BYTES)
                .array();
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

    /** Nodes with an even id free only as part of entries, so that the replicas store different expired records. */
    @Override
    public boolean hasGarbage() {
        return node.getId() % 2 == 1 && engine.hasGarbage();
    }

    @Override
    public void freeGarbage() {
        engine.freeGarbage();
    }

    @Override
    public DigestSample getMemorySample() {
        DigestSample sample = engine.getMemorySample();
        return new DigestSample(sample.index(), sample.digest() ^ (node.isDigestDiverged() ? node.getNodeId() : 0));
    }

    @Override
    public long getDigest() {
        return engine.getDigest() ^ (node.isDigestDiverged() ? node.getNodeId() : 0);
    }

    private void applyAndReport(long index, Consumer<MemoryEngine> submission) {
        if (sequentialEngine == null) {
            applyPendingEntries();
        } else {
            submission.accept(sequentialEngine);
            sequentialEngine.applyPendingEntries();
        }
        reportEntry(index, null);
    }

    private void applyPendingEntries() {
        while (engine.getPendingBytes() > 0) {
            var _ = engine.pollEntries();
        }
    }

    private void requireSequentialValue(String name, long index, Object actual, Object expected) {
        if (!actual.equals(expected)) {
            throw new AssertionError("%s has the %s %s at index %d, but applying in order gives %s"
                    .formatted(node, name, actual, index, expected));
        }
    }

    private void reportEntry(long index, AppliedEntry.@Nullable Write write) {
        AppliedState applied = node.getState().getApplied();
        Position position = applied.getPosition();
        Entry entry = node.getState().getLog(position.layer()).getEntry(position.index());
        node.getCluster()
                .recordApplied(
                        node,
                        new AppliedEntry(
                                index,
                                applied.getHistoryIndex(),
                                applied.getClientEpoch(),
                                position,
                                entry.getType(),
                                entry.getKey(),
                                applied.getTimestampMs(),
                                write,
                                entry.getType() == EntryType.EXPIRE
                                        ? Arrays.stream(ExpirySlots.decodeSlots(entry))
                                                .boxed()
                                                .toList()
                                        : List.of(),
                                sequentialEngine == null ? engine.getDigest() : sequentialEngine.getDigest()));
    }
}
