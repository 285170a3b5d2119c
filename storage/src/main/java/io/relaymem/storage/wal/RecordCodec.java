package io.relaymem.storage.wal;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.DiskGenerations;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.DigestVerdict;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.WalRecordSink;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.storage.compat.HardStateVersion1;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The encoding of the records in a WAL batch: a type byte followed by the fields of that type. */
final class RecordCodec {

    static final int ENTRIES_HEADER_BYTES = 2 + 3 * Long.BYTES + 2 * Integer.BYTES;

    private static final byte ENTRIES = 2;
    private static final byte HARD_STATE = 3;

    /** Like {@link #HARD_STATE}, followed by the length and the bytes of {@link HardState#knownVerdicts}. */
    private static final byte HARD_STATE_WITH_VERDICTS = 4;

    /** Like {@link #HARD_STATE_WITH_VERDICTS}, followed by {@link HardState#diskVersion}. */
    private static final byte MARKED_HARD_STATE = 5;

    private static final int HARD_STATE_BYTES = 5 + 4 * Long.BYTES + Integer.BYTES;

    private RecordCodec() {}

    static int getEncodedSize(HardState state) {
        return HARD_STATE_BYTES
                + state.generations().getEncodedSize()
                + state.diskGenerations().getEncodedSize()
                + (selectType(state) == HARD_STATE
                        ? 0
                        : Integer.BYTES + state.knownVerdicts().remaining())
                + (selectType(state) == MARKED_HARD_STATE ? 1 : 0);
    }

    private static byte selectType(HardState state) {
        if (state.diskVersion() > NodeVersions.FIRST_VERSION) {
            return MARKED_HARD_STATE;
        }
        return state.knownVerdicts().hasRemaining() ? HARD_STATE_WITH_VERDICTS : HARD_STATE;
    }

    static void encodeHardState(HardState state, ByteBuffer output) {
        ByteBuffer verdicts = state.knownVerdicts().duplicate();
        byte type = selectType(state);
        output.put(type);
        output.putLong(state.legacyEpoch()).putLong(state.raftTerm());
        output.putInt(state.votedFor()).putLong(state.votedIncarnation());
        output.put((byte) (state.sealed() ? 1 : 0));
        output.put((byte) state.legacyStatus().ordinal());
        output.put((byte) state.raftStatus().ordinal());
        state.generations().encode(output);
        state.diskGenerations().encode(output);
        output.putLong(state.digestVerdict().index());
        output.put((byte) (state.digestVerdict().different() ? 1 : 0));
        if (type != HARD_STATE) {
            output.putInt(verdicts.remaining()).put(verdicts);
        }
        if (type == MARKED_HARD_STATE) {
            output.put((byte) state.diskVersion());
        }
    }

    static void encodeEntries(Position previous, long commitIndex, EntryBatch entries, ByteBuffer output) {
        int byteCount = entries.getByteCount();
        output.put(ENTRIES).put((byte) previous.layer().ordinal());
        output.putLong(previous.epoch()).putLong(previous.index()).putLong(commitIndex);
        output.putInt(entries.entryCount()).putInt(byteCount);
        output.put(output.position(), entries.bytes(), 0, byteCount).position(output.position() + byteCount);
    }

    /** Passes all remaining records of {@code input} to {@code sink}. */
    static void decodeRecords(ByteBuffer input, WalRecordSink sink) {
        while (input.hasRemaining()) {
            byte type = input.get();
            switch (type) {
                case MARKED_HARD_STATE, HARD_STATE, HARD_STATE_WITH_VERDICTS ->
                    sink.appendHardState(decodeHardState(input, type));
                case ENTRIES -> decodeEntries(input, sink);
                case HardStateVersion1.RECORD_TYPE -> sink.appendHardState(HardStateVersion1.decode(input));
                default -> throw new IllegalArgumentException("unknown record type " + type);
            }
        }
    }

    private static HardState decodeHardState(ByteBuffer input, byte type) {
        DiskStatus[] statuses = DiskStatus.values();
        return new HardState(
                input.getLong(),
                input.getLong(),
                input.getInt(),
                input.getLong(),
                input.get() != 0,
                statuses[input.get()],
                statuses[input.get()],
                Generations.decode(input),
                DiskGenerations.decode(input),
                new DigestVerdict(input.getLong(), input.get() != 0),
                copyBytes(input, type >= HARD_STATE_WITH_VERDICTS ? input.getInt() : 0),
                type == MARKED_HARD_STATE ? input.get() : NodeVersions.FIRST_VERSION);
    }

    private static ByteBuffer copyBytes(ByteBuffer input, int length) {
        byte[] bytes = new byte[length];
        input.get(bytes);
        return ByteBuffer.wrap(bytes);
    }

    private static void decodeEntries(ByteBuffer input, WalRecordSink sink) {
        Position previous = new Position(Layer.values()[input.get()], input.getLong(), input.getLong());
        long commitIndex = input.getLong();
        int entryCount = input.getInt();
        int byteCount = input.getInt();
        ByteBuffer bytes = input.slice(input.position(), byteCount).order(ByteOrder.LITTLE_ENDIAN);
        input.position(input.position() + byteCount);
        sink.appendEntries(previous, commitIndex, new EntryBatch(entryCount, bytes));
    }
}
