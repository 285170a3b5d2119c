package io.relaymem.engine.move;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.move.MoveCommand.Abort;
import io.relaymem.engine.move.MoveCommand.Admit;
import io.relaymem.engine.move.MoveCommand.Begin;
import io.relaymem.engine.move.MoveCommand.Chunk;
import io.relaymem.engine.move.MoveCommand.ConfirmRestore;
import io.relaymem.engine.move.MoveCommand.ExcludeTarget;
import io.relaymem.engine.move.MoveCommand.Fence;
import io.relaymem.engine.move.MoveCommand.FinishPurge;
import io.relaymem.engine.move.MoveCommand.Inheritance;
import io.relaymem.engine.move.MoveCommand.Initialize;
import io.relaymem.engine.move.MoveCommand.Purge;
import io.relaymem.engine.move.MoveCommand.Reclaim;
import io.relaymem.engine.move.MoveCommand.Release;
import io.relaymem.engine.move.MoveCommand.RequestAbort;
import io.relaymem.engine.move.MoveCommand.Resume;
import io.relaymem.engine.move.MoveCommand.Retire;
import io.relaymem.engine.move.MoveCommand.Seal;
import io.relaymem.engine.move.MoveCommand.SetOwner;
import io.relaymem.engine.move.MoveCommand.Start;
import io.relaymem.engine.store.EngineState;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Encodes a {@link MoveCommand} as {@link Command#MOVE_MARKER}, its kind, its fields, and a checksum. */
public final class MoveCodec {
    /** The ordinals are stored in logs. */
    private enum Kind {
        INITIALIZE,
        ADMIT,
        SET_OWNER,
        START,
        REQUEST_ABORT,
        SEAL,
        RELEASE,
        RESUME,
        PURGE,
        FINISH_PURGE,
        BEGIN,
        CHUNK,
        FENCE,
        ABORT,
        RETIRE,
        EXCLUDE_TARGET,
        CONFIRM_RESTORE,
        RECLAIM
    }

    private MoveCodec() {}

    public static byte[] encode(MoveCommand command) {
        FieldWriter output = switch (command) {
            case Initialize(var clusterName, var slots) ->
                beginCommand(Kind.INITIALIZE).putText(clusterName).putSlots(slots);
            case Admit(var key) ->
                beginCommand(Kind.ADMIT).putText(key.cluster()).putText(key.keyHash());
            case SetOwner(var slots, var owner, boolean overridesOwnership) -> {
                FieldWriter fields = beginCommand(Kind.SET_OWNER).putSlots(slots);
                owner.encode(fields);
                yield fields.putFlag(overridesOwnership);
            }
            case Start(var move, long maxBytesPerSecond) ->
                beginCommand(Kind.START, move).putLong(maxBytesPerSecond);
            case RequestAbort(long version) -> beginCommand(Kind.REQUEST_ABORT).putLong(version);
            case Seal(long moveId) -> beginCommand(Kind.SEAL).putLong(moveId);
            case Release(long moveId) -> beginCommand(Kind.RELEASE).putLong(moveId);
            case Resume(long moveId, boolean isFenceExcluded, long nextMoveId, var failure) ->
                beginCommand(Kind.RESUME)
                        .putLong(moveId)
                        .putFlag(isFenceExcluded)
                        .putLong(nextMoveId)
                        .putText(failure);
            case Purge(int partition, var names) ->
                beginCommand(Kind.PURGE).putInt(partition).putList(names, (name, writer) -> writer.putBytes(name));
            case FinishPurge(long index) -> beginCommand(Kind.FINISH_PURGE).putLong(index);
            case Begin(var move, var source, long wallOffsetMs, long clockToleranceMs) -> {
                FieldWriter fields = beginCommand(Kind.BEGIN, move);
                source.encode(fields);
                yield fields.putLong(wallOffsetMs).putLong(clockToleranceMs);
            }
            case Retire _ -> beginCommand(Kind.RETIRE);
            case ExcludeTarget(var target) -> beginCommand(Kind.EXCLUDE_TARGET).putText(target);
            case ConfirmRestore(Initialize(var clusterName, var slots), long backupIndex, var findings) -> {
                FieldWriter fields =
                        beginCommand(Kind.CONFIRM_RESTORE).putText(clusterName).putSlots(slots);
                findings.encode(fields.putLong(backupIndex));
                yield fields;
            }
            case Reclaim(long moveId, long minIndex, var findings) -> {
                FieldWriter fields = beginCommand(Kind.RECLAIM).putLong(moveId).putLong(minIndex);
                findings.encode(fields);
                yield fields;
            }
            case Chunk chunk -> encodeChunk(chunk);
            case Fence fence -> encodeFence(fence);
            case Abort(var move) -> beginCommand(Kind.ABORT, move);
        };
        byte[] encoded = output.putInt(0).toArray();
        Buffers.wrap(encoded).putInt(encoded.length - Integer.BYTES, computeChecksum(encoded));
        return encoded;
    }

    /** Returns whether a command has arrived from another cluster as it was encoded. A log has checksums of its own. */
    public static boolean hasValidChecksum(byte[] encoded) {
        return encoded.length >= Integer.BYTES
                && Buffers.wrap(encoded).getInt(encoded.length - Integer.BYTES) == computeChecksum(encoded);
    }

    /** Returns null if the remaining {@code bytes} are malformed. The result may hold views of them. */
    public static @Nullable MoveCommand decode(ByteBuffer bytes) {
        try {
            FieldReader input = new FieldReader(bytes);
            return input.getByte() == Command.MOVE_MARKER ? decodeFields(Kind.values()[input.getByte()], input) : null;
        } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
            return null;
        }
    }

    private static FieldWriter encodeChunk(Chunk chunk) {
        return beginCommand(Kind.CHUNK)
                .putLong(chunk.moveId())
                .putInt(chunk.partition())
                .putLong(chunk.sequence())
                .putLong(chunk.sourceIndex())
                .putOptional(chunk.digest(), (digest, writer) -> writer.putLong(digest))
                .putBytes(chunk.frames());
    }

    private static FieldWriter encodeFence(Fence fence) {
        FieldWriter output = beginCommand(Kind.FENCE, fence.move())
                .putList(fence.chunkCounts(), (count, writer) -> writer.putLong(count));
        fence.seal().encode(output);
        return output.putFlag(fence.hasExpiringMemories())
                .putLong(fence.latestRequestTimeMs())
                .putList(
                        fence.inheritances(),
                        (inheritance, writer) -> inheritance.indexes().encode(writer.putSlots(inheritance.slots())));
    }

    private static MoveCommand decodeFields(Kind kind, FieldReader input) {
        return switch (kind) {
            case INITIALIZE -> new Initialize(input.getText(), input.getSlots());
            case ADMIT -> new Admit(new SlotTable.SourceKey(input.getText(), input.getText()));
            case SET_OWNER -> new SetOwner(input.getSlots(), OwnerHint.decode(input), input.getFlag());
            case START -> new Start(Move.decode(input), input.getLong());
            case REQUEST_ABORT -> new RequestAbort(input.getLong());
            case SEAL -> new Seal(input.getLong());
            case RELEASE -> new Release(input.getLong());
            case RESUME -> new Resume(input.getLong(), input.getFlag(), input.getLong(), input.getText());
            case PURGE -> new Purge(decodePartition(input), input.getList(FieldReader::getBytes));
            case FINISH_PURGE -> new FinishPurge(input.getLong());
            case BEGIN -> new Begin(Move.decode(input), EntryPosition.decode(input), input.getLong(), input.getLong());
            case CHUNK ->
                new Chunk(
                        input.getLong(),
                        decodePartition(input),
                        input.getLong(),
                        input.getLong(),
                        input.getOptional(FieldReader::getLong),
                        input.getBytes());
            case FENCE ->
                new Fence(
                        Move.decode(input),
                        input.getList(FieldReader::getLong),
                        EntryPosition.decode(input),
                        input.getFlag(),
                        input.getLong(),
                        input.getList(reader -> new Inheritance(reader.getSlots(), InheritedIndexes.decode(reader))));
            case RETIRE -> new Retire();
            case EXCLUDE_TARGET -> new ExcludeTarget(input.getText());
            case CONFIRM_RESTORE ->
                new ConfirmRestore(
                        new Initialize(input.getText(), input.getSlots()),
                        input.getLong(),
                        OwnerCheckResult.decode(input));
            case RECLAIM -> new Reclaim(input.getLong(), input.getLong(), OwnerCheckResult.decode(input));
            case ABORT -> new Abort(Move.decode(input));
        };
    }

    private static int computeChecksum(byte[] encoded) {
        CRC32C checksum = new CRC32C();
        checksum.update(encoded, 0, encoded.length - Integer.BYTES);
        return (int) checksum.getValue();
    }

    private static int decodePartition(FieldReader input) {
        return Objects.checkIndex(input.getInt(), EngineState.PARTITION_COUNT);
    }

    private static FieldWriter beginCommand(Kind kind) {
        return new FieldWriter().putByte(Command.MOVE_MARKER).putByte(kind.ordinal());
    }

    private static FieldWriter beginCommand(Kind kind, Move move) {
        FieldWriter output = beginCommand(kind);
        move.encode(output);
        return output;
    }
}
