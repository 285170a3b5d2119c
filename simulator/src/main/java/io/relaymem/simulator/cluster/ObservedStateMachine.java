package io.relaymem.simulator.cluster;

import io.relaymem.consensus.log.Entry;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.ExpirySlots;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.state.AppliedState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes every entry to the engine and reports it to the cluster. */
record ObservedStateMachine(SimulatedNode node, StateMachine engine) implements StateMachine {
    @Override
    public void prefetchWrite(ByteBuffer buffer, int offset, int length) {
        engine.prefetchWrite(buffer, offset, length - WriteAttempt.TRAILER_BYTES);
    }

    @Override
    public WriteOutcome.Applied applyWrite(
            long epoch, long index, long timestampMs, ByteBuffer buffer, int offset, int length) {
        int commandLength = length - WriteAttempt.TRAILER_BYTES;
        WriteOutcome.Applied result = engine.applyWrite(epoch, index, timestampMs, buffer, offset, commandLength);
        WriteAttempt attempt = node.getCluster().getWriteAttempt(buffer.getInt(offset + commandLength));
        reportEntry(index, new AppliedEntry.Write(attempt, result));
        return result;
    }

    @Override
    public void applyExpiry(long index, long timestampMs, int[] slots) {
        engine.applyExpiry(index, timestampMs, slots);
        reportEntry(index, null);
    }

    @Override
    public void applySettings(long index, ByteBuffer buffer, int offset, int length) {
        engine.applySettings(index, buffer, offset, length);
        reportEntry(index, null);
    }

    @Override
    public void applyWallOffset(long index, long timestampMs, long offsetMs) {
        engine.applyWallOffset(index, timestampMs, offsetMs);
        reportEntry(index, null);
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
        reportEntry(index, null);
    }

    @Override
    public byte[] encodeSettings() {
        return engine.encodeSettings();
    }

    @Override
    public long getNextExpiryMs() {
        return engine.getNextExpiryMs();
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
    public long getDigest() {
        return engine.getDigest() ^ (node.isDigestDiverged() ? node.getNodeId() : 0);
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
                                engine.getDigest()));
    }
}
