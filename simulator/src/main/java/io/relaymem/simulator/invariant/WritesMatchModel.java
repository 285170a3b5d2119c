package io.relaymem.simulator.invariant;

import io.relaymem.consensus.log.EntryType;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.MemoryModel;

/** Feeds the history to the model. Each executed write has the status and count that the model computes. */
final class WritesMatchModel extends Invariant {
    private final MemoryModel model;

    WritesMatchModel(MemoryModel model) {
        this.model = model;
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        if (entry.type() == EntryType.EXPIRE) {
            model.expireSlots(entry.index(), entry.timestampMs(), entry.expirySlots());
        }
        if (entry.type() == EntryType.WALL_OFFSET) {
            model.applyWallOffset(entry.index(), entry.key());
        }
        AppliedEntry.Write write = entry.write();
        if (write != null) {
            String namespace = Memory.toText(write.attempt().getRequest().namespace());
            model.expireNamespace(entry.index(), entry.timestampMs(), namespace);
        }
        // The model skips repeats and capacity refusals, so a later recall shows if one of them had an effect.
        if (write == null || write.result().index() != entry.index() || !ExactlyOnce.isExecuted(write.getStatus())) {
            return;
        }
        MemoryModel.Result expected = model.applyWrite(
                entry.index(), entry.timestampMs(), write.attempt().getRequest());
        if (expected.status() != write.getStatus()
                || expected.count() != write.result().count()) {
            throw createViolation(entry + " should have " + expected);
        }
    }
}
