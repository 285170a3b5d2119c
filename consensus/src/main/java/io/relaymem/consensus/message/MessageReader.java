package io.relaymem.consensus.message;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.EntryFormat;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.LeaderHistory;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads the field types of the peer protocol. It never allocates more than the input's size. */
record MessageReader(ByteBuffer input) {
    private static final Layer[] LAYERS = Layer.values();
    private static final DiskStatus[] STATUSES = DiskStatus.values();

    <E> E getEnum(E[] values) {
        return values[input.get()];
    }

    Layer getLayer() {
        return getEnum(LAYERS);
    }

    DiskStatus getStatus() {
        return getEnum(STATUSES);
    }

    RoundKind getKind() {
        return getEnum(RoundKind.values());
    }

    boolean getBoolean() {
        return input.get() != 0;
    }

    int getInt() {
        return input.getInt();
    }

    long getLong() {
        return input.getLong();
    }

    ClockReading getClockReading() {
        return new ClockReading(getLong(), getLong(), getLong(), getLong(), getLong(), getLong());
    }

    Position getPosition() {
        return new Position(getLayer(), getLong(), getLong());
    }

    Fence getFence() {
        return new Fence(getPosition(), getLong(), getPosition());
    }

    byte[] getBytes() {
        byte[] bytes = new byte[getCount(1)];
        input.get(bytes);
        return bytes;
    }

    long[] getLongs() {
        long[] values = new long[getCount(Long.BYTES)];
        for (int index = 0; index < values.length; index++) {
            values[index] = getLong();
        }
        return values;
    }

    List<Position> getPositions() {
        int count = getCount(MessageCodec.POSITION_BYTES);
        List<Position> positions = new ArrayList<>(count);
        while (positions.size() < count) {
            positions.add(getPosition());
        }
        return positions;
    }

    EntryBatch getEntries() {
        int entryCount = getInt();
        int byteCount = getCount(1);
        EntryBatch batch = new EntryBatch(entryCount, input.slice(input.position(), byteCount));
        input.position(input.position() + byteCount);
        EntryFormat.validate(batch);
        return batch;
    }

    SnapshotDescriptor getSnapshot() {
        return new SnapshotDescriptor(
                getLong(), getLong(), SnapshotMetadata.decode(input).withHistory(LeaderHistory.decode(input)));
    }

    private int getCount(int elementBytes) {
        int count = getInt();
        if (count < 0 || count > input.remaining() / elementBytes) {
            throw new IllegalArgumentException(
                    "element count %d exceeds the %d remaining bytes".formatted(count, input.remaining()));
        }
        return count;
    }
}
