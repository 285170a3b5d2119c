package io.relaymem.server.core;

import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.ApplyResult;
import io.relaymem.engine.MemoryEngine;
import java.nio.ByteBuffer;

/** Adapts the engine to the replica's port; neither module depends on the other. */
public record EngineStateMachine(MemoryEngine engine) implements StateMachine {
    @Override
    public void prefetchWrite(ByteBuffer buffer, int offset, int length) {}

    @Override
    public WriteOutcome.Applied applyWrite(
            long epoch, long index, long timestampMs, ByteBuffer buffer, int offset, int length) {
        ApplyResult result = engine.applyWrite(epoch, index, timestampMs, buffer, offset, length);
        return new WriteOutcome.Applied(result.status(), result.epoch(), result.index(), result.count());
    }

    @Override
    public void applyExpiry(long index, long timestampMs, int[] slots) {
        engine.submitExpiry(index, timestampMs, slots);
        engine.applyPendingEntries();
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

    @Override
    public boolean hasGarbage() {
        return engine.hasGarbage();
    }

    @Override
    public void freeGarbage() {
        engine.freeGarbage();
    }

    @Override
    public long getDigest() {
        return engine.getDigest();
    }
}
