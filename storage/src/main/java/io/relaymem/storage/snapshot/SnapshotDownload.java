package io.relaymem.storage.snapshot;

import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.file.CorruptionException;
import io.relaymem.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Stores a transfer stream, from a peer or a backup, as part files. */
final class SnapshotDownload {
    private final SnapshotDescriptor descriptor;
    private final PartWriter writer;
    private final List<PartFile> parts = new ArrayList<>();
    private final StreamParser parser;
    private final StagedLoad load;

    /** Creates a download that only writes, on the calling thread. */
    SnapshotDownload(SnapshotDescriptor descriptor, PartWriter writer) {
        this(descriptor, writer, Runnable::run, new StagedLoad(null));
    }

    SnapshotDownload(SnapshotDescriptor descriptor, PartWriter writer, Executor writeExecutor, StagedLoad load) {
        this.load = load;
        this.descriptor = descriptor;
        this.writer = writer;
        this.parser = new StreamParser(descriptor, new FileSink());
        // No commit waits for the WAL of a node that needs a snapshot.
        writer.setWriteMode(OpenMode.DIRECT_WRITE, writeExecutor);
    }

    /** Returns whether this download has received exactly the first {@code offset} bytes of {@code snapshot}. */
    boolean isAt(SnapshotDescriptor snapshot, long offset) {
        return descriptor.equals(snapshot) && parser.getOffset() == offset;
    }

    void writeChunk(ByteBuffer chunk) throws IOException {
        parser.parseBytes(chunk);
    }

    SnapshotManifest createManifest() throws CorruptionException {
        parser.requireComplete();
        load.verifyState();
        return new SnapshotManifest(descriptor.metadata(), parts);
    }

    /** Writes each part to its own file, and passes it to the staged load. */
    private final class FileSink implements StreamParser.PartSink {
        @Override
        public void beginPart(long id) {
            load.beginPart(id);
        }

        @Override
        public void writeBytes(ByteBuffer bytes) throws IOException {
            load.writeBytes(bytes.duplicate());
            while (bytes.hasRemaining()) {
                Buffers.transferBytes(bytes, writer.getBuffer(), bytes.remaining());
                writer.writeBlockIfFull();
            }
        }

        @Override
        public void finishPart(long id) throws IOException {
            parts.add(writer.finishPart(id));
        }
    }
}
