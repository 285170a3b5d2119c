package io.relaymem.server.move;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.move.EntryPosition;
import io.relaymem.engine.move.InheritedIndexes;
import io.relaymem.engine.move.Move;
import io.relaymem.engine.move.MoveCodec;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.store.EngineState;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * Moves slots out of an empty scratch engine and back, so that the classes and call sites of the seal and the fence are linked
 * before clients wait for them. See journal/slot-moves.md.
 */
final class MoveWarmup {
    private MoveWarmup() {}

    /** Returns the status of the fence. */
    static MoveStatus runMoves() {
        BitSet slots = new BitSet();
        slots.set(0, HashSlots.SLOT_COUNT);
        Move outgoing = new Move(1, 1, "own", "other", slots);
        Move incoming = new Move(2, 2, "other", "own", slots);
        EntryPosition seal = new EntryPosition(0, 0, 0);
        List<MoveCommand> commands = List.of(
                new MoveCommand.Initialize("own", slots),
                new MoveCommand.Start(outgoing, 0),
                new MoveCommand.Seal(outgoing.id()),
                new MoveCommand.Release(outgoing.id()),
                new MoveCommand.Purge(0, List.of()),
                new MoveCommand.FinishPurge(Long.MAX_VALUE),
                new MoveCommand.Begin(incoming, seal, 0, 0),
                new MoveCommand.Fence(
                        incoming,
                        Collections.nCopies(EngineState.PARTITION_COUNT, 0L),
                        seal,
                        /* hasExpiringMemories= */ true,
                        0,
                        List.of(new MoveCommand.Inheritance(slots, InheritedIndexes.NONE.extendTo(0, List.of())))));
        EngineOptions options = EngineOptions.of(1, 1 << 20);
        try (MemoryEngine engine = new MemoryEngine(options)) {
            byte[] settings = options.toSettings().withClusterVersion(2).encode();
            engine.applySettings(1, Buffers.wrap(settings), 0, settings.length);
            int statusCode = 0;
            for (MoveCommand command : commands) {
                byte[] encoded = MoveCodec.encode(command);
                statusCode = engine.applyWrite(
                                1, engine.getAppliedIndex() + 1, 0, ByteBuffer.wrap(encoded), 0, encoded.length)
                        .count();
            }
            return MoveStatus.fromCode(statusCode);
        }
    }
}
