package io.relaymem.storage.wal;

import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.EntryFormat;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.WalRecordSink;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.file.CorruptionException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the entries after one index from a {@link BatchRange}, for one message. */
final class EntryCollector implements WalRecordSink {
    private final Layer layer;
    private final long previousIndex;
    private final long lastIndex;
    private final int maxBytes;
    private ByteBuffer output = Buffers.allocate(0);
    private @Nullable Position previous;
    private int entryCount;

    /** Collects entries through at most {@code lastIndex} and {@code maxBytes}; a larger first entry is collected alone. */
    EntryCollector(Layer layer, long previousIndex, long lastIndex, int maxBytes) {
        this.layer = layer;
        this.previousIndex = previousIndex;
        this.lastIndex = lastIndex;
        this.maxBytes = maxBytes;
    }

    /** Blocks. Throws {@link CorruptionException} if a batch is invalid, or if {@code range} lacks the first entry. */
    void readRange(DataDirectory directory, BatchRange range) throws IOException {
        output = Buffers.allocate(Math.toIntExact(range.getByteCount()));
        try (SegmentReader reader =
                new SegmentReader(directory, range.segmentNumber(), BatchHeader.createHasher(directory.config()))) {
            for (long offset = range.startOffset(); offset < range.endOffset(); ) {
                BatchHeader header = reader.readHeader(offset);
                ByteBuffer records = header == null ? null : reader.readRecords(offset, header);
                if (header == null || records == null) {
                    throw new CorruptionException("the WAL batch at offset " + offset + " of " + range + " is invalid");
                }
                RecordCodec.decodeRecords(records, this);
                offset += directory.config().limits().roundUpToSector(header.byteCount());
            }
        }
        if (entryCount == 0) {
            throw new CorruptionException(range + " lacks the " + layer + " entry after index " + previousIndex);
        }
    }

    Position getPrevious() {
        return Objects.requireNonNull(previous);
    }

    EntryBatch getEntries() {
        return new EntryBatch(entryCount, output.slice(0, output.position()));
    }

    @Override
    public void appendHardState(HardState hardState) {}

    @Override
    public void appendEntries(Position recordPrevious, long commitIndex, EntryBatch entries) {
        if (recordPrevious.layer() != layer) {
            return;
        }
        // The first batch of a range can begin with superseded records, whose entries a later record replaces.
        if (recordPrevious.index() <= previousIndex) {
            previous = recordPrevious;
            output.clear();
            entryCount = 0;
        }
        ByteBuffer bytes = entries.bytes();
        long index = recordPrevious.index() + 1;
        for (int offset = 0; offset < bytes.limit(); offset += EntryFormat.getSize(bytes, offset), index++) {
            int size = EntryFormat.getSize(bytes, offset);
            if (index == previousIndex) {
                previous = new Position(layer, EntryFormat.getEpoch(bytes, offset), index);
            } else if (isNextEntry(index, size)) {
                output.put(output.position(), bytes, offset, size).position(output.position() + size);
                entryCount++;
            }
        }
    }

    private boolean isNextEntry(long index, int size) {
        return index == previousIndex + entryCount + 1
                && index <= lastIndex
                && (entryCount == 0 || output.position() + size <= maxBytes);
    }
}
