package io.relaymem.consensus.message;

import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.SnapshotDescriptor;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the field types of the peer protocol. */
record MessageWriter(ByteBuffer output) {
    MessageWriter putEnum(Enum<?> value) {
        output.put((byte) value.ordinal());
        return this;
    }

    MessageWriter putBoolean(boolean value) {
        output.put((byte) (value ? 1 : 0));
        return this;
    }

    MessageWriter putInt(int value) {
        output.putInt(value);
        return this;
    }

    MessageWriter putLong(long value) {
        output.putLong(value);
        return this;
    }

    MessageWriter putClockReading(ClockReading reading) {
        return putLong(reading.uptimeMs())
                .putLong(reading.clusterTimeMs())
                .putLong(reading.wallClockMs())
                .putLong(reading.receiverIncarnation())
                .putLong(reading.receiverUptimeMs())
                .putLong(reading.receiverBootTimeMs());
    }

    MessageWriter putPosition(Position position) {
        return putEnum(position.layer()).putLong(position.epoch()).putLong(position.index());
    }

    MessageWriter putFence(Fence fence) {
        return putPosition(fence.position()).putLong(fence.epoch()).putPosition(fence.lastLegacy());
    }

    void putBytes(byte[] bytes) {
        output.putInt(bytes.length).put(bytes);
    }

    void putLongs(long[] values) {
        output.putInt(values.length);
        for (long value : values) {
            output.putLong(value);
        }
    }

    MessageWriter putOptionalPosition(@Nullable Position position) {
        return position == null ? putBoolean(false) : putBoolean(true).putPosition(position);
    }

    void putPositions(List<Position> positions) {
        output.putInt(positions.size());
        for (Position position : positions) {
            putPosition(position);
        }
    }

    void putEntries(EntryBatch batch) {
        int byteCount = batch.getByteCount();
        output.putInt(batch.entryCount()).putInt(byteCount);
        output.put(output.position(), batch.bytes(), 0, byteCount).position(output.position() + byteCount);
    }

    void putSnapshot(SnapshotDescriptor snapshot) {
        snapshot.metadata().encode(output.putLong(snapshot.id()).putLong(snapshot.byteCount()));
        snapshot.metadata().history().encode(output);
    }
}
