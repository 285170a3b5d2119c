package io.relaymem.storage.snapshot;

import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.file.CorruptionException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Splits a peer's transfer stream into part files, and verifies it against the snapshot's id. */
final class SnapshotDownload {
    private final SnapshotDescriptor descriptor;
    private final PartWriter writer;
    private final Deque<PartSummary> expectedParts = new ArrayDeque<>();
    private final List<PartFile> parts = new ArrayList<>();
    private ByteBuffer header = Buffers.allocate(StreamHeader.PREFIX_BYTES);
    private long receivedBytes;

    SnapshotDownload(SnapshotDescriptor descriptor, PartWriter writer) {
        this.descriptor = descriptor;
        this.writer = writer;
    }

    /** Returns whether this download has received exactly the first {@code offset} bytes of {@code snapshot}. */
    boolean isAt(SnapshotDescriptor snapshot, long offset) {
        return descriptor.equals(snapshot) && receivedBytes == offset;
    }

    void writeChunk(byte[] chunk) throws IOException {
        receivedBytes += chunk.length;
        ByteBuffer input = ByteBuffer.wrap(chunk);
        while (header.hasRemaining() && input.hasRemaining()) {
            readHeader(input);
        }
        writeParts(input);
        if (input.hasRemaining() || receivedBytes > descriptor.byteCount()) {
            throw new CorruptionException("the snapshot stream is longer than declared: " + receivedBytes + " bytes");
        }
    }

    SnapshotManifest createManifest() throws CorruptionException {
        SnapshotManifest manifest = new SnapshotManifest(descriptor.metadata(), parts);
        if (!manifest.getDescriptor().equals(descriptor)) {
            throw new CorruptionException("expected " + descriptor + ", received " + manifest.getDescriptor());
        }
        return manifest;
    }

    private void readHeader(ByteBuffer input) throws CorruptionException {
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
    }

    private void writeParts(ByteBuffer input) throws IOException {
        while (!expectedParts.isEmpty()) {
            long missingBytes = expectedParts.getFirst().byteCount() - writer.getByteCount();
            if (missingBytes <= 0) {
                finishPart(expectedParts.removeFirst());
            } else if (input.hasRemaining()) {
                Buffers.transferBytes(input, writer.getBuffer(), missingBytes);
                writer.writeBlockIfFull();
            } else {
                return;
            }
        }
    }

    private void finishPart(PartSummary expected) throws IOException {
        PartFile part = writer.finishPart(expected.id());
        if (!part.summary().equals(expected)) {
            throw new CorruptionException("part " + expected.id() + " of the snapshot stream has a wrong checksum");
        }
        parts.add(part);
    }
}
