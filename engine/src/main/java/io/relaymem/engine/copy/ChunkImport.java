package io.relaymem.engine.copy;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.compat.Version2IdExport;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.move.IncomingMove;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.NamespaceImport;
import io.relaymem.engine.store.RequestIdExport;
import io.relaymem.engine.store.RequestIdImport;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the frames of one chunk, as the writer of its partition. No limit refuses them: the source has accepted the data. */
public final class ChunkImport {
    /** The recalls of other namespaces wait for a shard's lock for this many frames. */
    private static final int FRAMES_PER_LOCK = 32;

    private static final List<ExportFrameType> FRAME_TYPES = List.of(ExportFrameType.values());
    private static final List<RequestIdExport.Kind> ID_KINDS = List.of(RequestIdExport.Kind.values());

    private final EngineState state;
    private final MemoryStore memories;
    private final IncomingMove incoming;
    private final long timestampMs;
    private final RequestIdImport requestIds;
    private ByteBuffer image = Buffers.allocate(0);
    private @Nullable NamespaceImport namespace;
    private boolean isSerial;

    public ChunkImport(EngineState state, MemoryStore memories, IncomingMove incoming, long timestampMs) {
        this.state = state;
        this.memories = memories;
        this.incoming = incoming;
        this.timestampMs = timestampMs;
        this.requestIds = new RequestIdImport(state, memories.getPartition(), timestampMs);
    }

    /** Returns whether {@code chunk} changes what all partitions read, so that no other task may run beside it. */
    public static boolean isSerial(MoveCommand.Chunk chunk) {
        ByteBuffer frames = chunk.frames();
        return frames.hasRemaining() && frames.get(frames.position()) == ExportFrameType.VERSION_2_IDS.ordinal();
    }

    public MoveStatus applyChunk(MoveCommand.Chunk chunk) {
        ByteBuffer input = chunk.frames();
        isSerial = isSerial(chunk);
        try {
            for (int frameCount = 1; input.hasRemaining(); frameCount++) {
                applyFrame(FRAME_TYPES.get(input.get()), input.getInt(), input);
                if (frameCount % FRAMES_PER_LOCK == 0) {
                    memories.publishChanges();
                }
            }
        } catch (IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException _) {
            // The entry is committed, so an exception would stop every replica, also after each restart.
            return MoveStatus.MALFORMED;
        } finally {
            finishNamespace();
        }
        return chunk.digest() == null
                        || chunk.digest()
                                == memories.getSlotTotals()
                                        .sumDigests(incoming.move().slots())
                ? MoveStatus.OK
                : MoveStatus.DIGEST_MISMATCH;
    }

    private void applyFrame(ExportFrameType type, int length, ByteBuffer input) {
        switch (type) {
            case NAMESPACE -> beginNamespace(Buffers.readArray(input, length));
            case RESET -> requireNamespace().deleteAll();
            case DELETION -> requireNamespace().deleteMemory(Buffers.readArray(input, length));
            case RECORD -> requireNamespace().putMemory(readImage(input, length), incoming.timeShiftMs());
            case VERSION_2_IDS -> {
                if (!isSerial) {
                    throw new IllegalArgumentException("a VERSION_2_IDS frame must begin its chunk");
                }
                Version2IdExport.importIds(state, timestampMs, Buffers.readArray(input, length));
            }
            case REQUEST_ID -> {
                RequestIdExport.Kind kind = ID_KINDS.get(input.get());
                byte[] entry = Buffers.readArray(input, kind.getByteCount());
                requireMovingSlot(RequestIdImport.readSlot(entry));
                requestIds.addEntry(kind, entry);
            }
        }
    }

    private ByteBuffer readImage(ByteBuffer input, int length) {
        if (length > input.remaining()) {
            throw new BufferUnderflowException();
        }
        if (length > image.capacity()) {
            image = Buffers.allocate(2 * length);
        }
        image.clear().put(0, input, input.position(), length);
        input.position(input.position() + length);
        return image.limit(length);
    }

    private void beginNamespace(byte[] name) {
        finishNamespace();
        requireMovingSlot(HashSlots.computeSlot(name));
        namespace = new NamespaceImport(state, name, timestampMs);
    }

    private void finishNamespace() {
        if (namespace != null) {
            namespace.finishChanges();
            namespace = null;
        }
    }

    private NamespaceImport requireNamespace() {
        if (namespace == null) {
            throw new IllegalArgumentException("a frame precedes its NAMESPACE frame");
        }
        return namespace;
    }

    private void requireMovingSlot(int slot) {
        if (!incoming.move().slots().get(slot) || EngineState.getPartition(slot) != memories.getPartition()) {
            throw new IllegalArgumentException("slot " + slot + " is not part of the chunk");
        }
    }
}
