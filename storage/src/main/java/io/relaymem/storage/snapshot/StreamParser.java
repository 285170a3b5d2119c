package io.relaymem.storage.snapshot;

import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.file.CorruptionException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.zip.CRC32C;

/** Splits a snapshot's transfer stream into its parts, and verifies them against the snapshot's id. */
final class StreamParser {
    /** Receives the parts in order. */
    interface PartSink {
        default void beginPart(long id) {}

        /** Consumes the next bytes of the current part, which are not verified yet. */
        default void writeBytes(ByteBuffer bytes) throws IOException {}

        /** Ends the current part, which is now verified. */
        default void finishPart(long id) throws IOException {}
    }

    private final SnapshotDescriptor descriptor;
    private final PartSink sink;
    private final Deque<PartSummary> expectedParts = new ArrayDeque<>();
    private final CRC32C partChecksum = new CRC32C();
    private ByteBuffer header = Buffers.allocate(StreamHeader.PREFIX_BYTES);
    private long partBytes;
    private long offset;

    StreamParser(SnapshotDescriptor descriptor, PartSink sink) {
        this.descriptor = descriptor;
        this.sink = sink;
    }

    long getOffset() {
        return offset;
    }

    /** Consumes the remainder of {@code input}, which may end anywhere. */
    public void parseBytes(ByteBuffer input) throws IOException {
        offset += input.remaining();
        while (header.hasRemaining() && input.hasRemaining()) {
            parseHeader(input);
        }
        parseParts(input);
        if (input.hasRemaining() || offset > descriptor.byteCount()) {
            throw new CorruptionException("the snapshot stream is longer than declared: " + offset + " bytes");
        }
    }

    public void requireComplete() throws CorruptionException {
        if (header.hasRemaining() || !expectedParts.isEmpty() || offset != descriptor.byteCount()) {
            throw new CorruptionException(
                    "the snapshot stream is incomplete after " + offset + " of " + descriptor.byteCount() + " bytes");
        }
    }

    private void parseHeader(ByteBuffer input) throws CorruptionException {
        Buffers.transferBytes(input, header, header.remaining());
        if (header.hasRemaining()) {
            return;
        }
        int headerBytes = StreamHeader.decodeSize(header);
        if (headerBytes > header.capacity()) {
            header = Buffers.allocate(headerBytes).put(header.flip());
            return;
        }
        if (StreamHeader.computeSnapshotId(descriptor.metadata(), header.flip()) != descriptor.id()) {
            throw new CorruptionException("the stream's header does not match snapshot id " + descriptor.id());
        }
        header.position(StreamHeader.PREFIX_BYTES);
        while (header.hasRemaining()) {
            expectedParts.add(PartSummary.decode(header));
        }
        beginNextPart();
    }

    private void beginNextPart() {
        if (!expectedParts.isEmpty()) {
            sink.beginPart(expectedParts.getFirst().id());
        }
    }

    private void parseParts(ByteBuffer input) throws IOException {
        while (!expectedParts.isEmpty()) {
            long missingBytes = expectedParts.getFirst().byteCount() - partBytes;
            if (missingBytes <= 0) {
                finishPart(expectedParts.removeFirst());
            } else if (input.hasRemaining()) {
                int byteCount = (int) Math.min(missingBytes, input.remaining());
                partChecksum.update(input.slice(input.position(), byteCount));
                sink.writeBytes(input.slice(input.position(), byteCount));
                input.position(input.position() + byteCount);
                partBytes += byteCount;
            } else {
                return;
            }
        }
    }

    private void finishPart(PartSummary expected) throws IOException {
        if (!expected.equals(new PartSummary(expected.id(), partBytes, (int) partChecksum.getValue()))) {
            throw new CorruptionException("part " + expected.id() + " of the snapshot stream has a wrong checksum");
        }
        sink.finishPart(expected.id());
        partChecksum.reset();
        partBytes = 0;
        beginNextPart();
    }
}
