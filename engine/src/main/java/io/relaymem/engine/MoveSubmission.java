package io.relaymem.engine;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.copy.ChunkImport;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.move.EntryPosition;
import io.relaymem.engine.move.IncomingMove;
import io.relaymem.engine.move.MoveCodec;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveRules;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.move.SlotState;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.NamespaceImport;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Submits one move command: it changes the slot table at once, and leaves the changes of memories to the partitions. */
record MoveSubmission(
        EntryDispatcher dispatcher,
        EngineState state,
        EntryPosition position,
        ByteBuffer encodedCommand,
        @Nullable Consumer<ApplyResult> callback) {
    void submitCommand() {
        MoveCommand command = MoveCodec.decode(encodedCommand);
        if (command == null) {
            submitResult(MoveStatus.MALFORMED);
            return;
        }
        SlotTable previous = state.getSlots().getTable();
        MoveRules rules =
                new MoveRules(previous, position, state.getWallOffset().getOffsetMs());
        MoveStatus status = rules.applyCommand(command);
        SlotTable table = rules.getTable();
        state.getSlots().setTable(table.isInitialized() ? table : previous);
        switch (command) {
            case MoveCommand.Chunk chunk when status == MoveStatus.OK -> submitChunk(chunk, table);
            case MoveCommand.Purge purge when status == MoveStatus.OK -> submitPurge(purge, table);
            case MoveCommand.Fence fence
            when status == MoveStatus.FENCED
                    && previous.findIncoming(fence.move().id()) != null -> submitFence(fence);
            default -> submitResult(status);
        }
    }

    private void submitChunk(MoveCommand.Chunk chunk, SlotTable table) {
        IncomingMove incoming = Objects.requireNonNull(table.findIncoming(chunk.moveId()));
        MoveTask task = createTask(
                chunk.partition(),
                memories -> new ChunkImport(state, memories, incoming, position.timestampMs()).applyChunk(chunk));
        task.isSerial = ChunkImport.isSerial(chunk);
        dispatcher.submitMoveTask(task, incoming.move().slots());
    }

    private void submitPurge(MoveCommand.Purge purge, SlotTable table) {
        BitSet slots = table.entries().selectSlots(SlotState.PURGING);
        MoveTask task = createTask(purge.partition(), memories -> {
            for (ByteBuffer encodedName : purge.names()) {
                byte[] name = Buffers.readArray(encodedName, encodedName.remaining());
                int slot = HashSlots.computeSlot(name);
                if (slots.get(slot) && EngineState.getPartition(slot) == memories.getPartition()) {
                    new NamespaceImport(state, name, position.timestampMs()).deleteAll();
                    memories.publishChanges();
                }
            }
            return MoveStatus.OK;
        });
        dispatcher.submitMoveTask(task, slots);
    }

    private void submitFence(MoveCommand.Fence fence) {
        dispatcher.raiseLatestRequestTime(fence.latestRequestTimeMs());
        BitSet slots = fence.move().slots();
        for (int partition = 0; partition < EngineState.PARTITION_COUNT; partition++) {
            dispatcher.submitMoveTask(
                    new MoveTask(partition, position, 0, memories -> activateSlots(memories, fence), null), slots);
        }
        submitResult(MoveStatus.FENCED);
    }

    private MoveStatus activateSlots(MemoryStore memories, MoveCommand.Fence fence) {
        // The source may have expired these memories already.
        int[] dueSlots = fence.move().slots().stream()
                .filter(slot -> EngineState.getPartition(slot) == memories.getPartition()
                        && memories.getExpirer().getNextExpiryMs(slot) <= position.timestampMs())
                .toArray();
        memories.getExpirer().expireSlots(position.timestampMs(), dueSlots);
        memories.getDroppedVersions().raiseBaseIndex(fence.seal().index());
        return MoveStatus.FENCED;
    }

    private void submitResult(MoveStatus status) {
        dispatcher.submitMoveTask(new MoveTask(0, position, 0, _ -> status, callback), new BitSet());
    }

    private MoveTask createTask(int partition, Function<MemoryStore, MoveStatus> action) {
        return new MoveTask(partition, position, encodedCommand.remaining(), action, callback);
    }
}
