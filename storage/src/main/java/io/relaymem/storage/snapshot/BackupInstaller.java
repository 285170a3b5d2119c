package io.relaymem.storage.snapshot;

import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.storage.DataDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Makes the snapshot of a backup the start of a new history. */
public final class BackupInstaller {
    /** Receives consecutive bytes of a snapshot's stream. */
    public interface ChunkSink {
        void writeChunk(ByteBuffer chunk) throws IOException;
    }

    /** A snapshot's whole stream. */
    public interface SnapshotStream {
        void copyTo(ChunkSink sink) throws IOException;
    }

    private BackupInstaller() {}

    /** Verifies {@code stream}, and makes it the snapshot of a {@code directory} that has no data files. */
    public static void installSnapshot(DataDirectory directory, SnapshotDescriptor snapshot, SnapshotStream stream)
            throws IOException {
        try (PartWriter writer = new PartWriter(directory, 0)) {
            SnapshotDownload download = new SnapshotDownload(snapshot, writer);
            stream.copyTo(download::writeChunk);
            SnapshotManifest manifest = new SnapshotManifest(
                    snapshot.metadata().toRestored(snapshot.id()),
                    download.createManifest().getParts());
            directory.stageManifest(DataDirectory.SNAPSHOT_MANIFEST, manifest.encode());
            directory.commitManifest(DataDirectory.SNAPSHOT_MANIFEST);
        }
    }
}
