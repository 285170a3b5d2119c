package io.relaymem.storage;

import io.relaymem.consensus.port.ClockAnchorStore;
import io.relaymem.storage.file.Disk;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.OpenMode;
import io.relaymem.storage.wal.Witness;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the clock anchor beside the witness, on tmpfs: it belongs to one boot of one machine, and not to the disk. */
public final class ClockAnchorFile implements ClockAnchorStore {
    private static final Logger LOG = LoggerFactory.getLogger(ClockAnchorFile.class);

    private final Disk disk;
    private final Path directory;
    private final Path path;
    private final MetadataCodec codec;
    private @Nullable Anchor anchor;
    private boolean hasWriteFailed;

    private ClockAnchorFile(Disk disk, StorageConfig config) {
        this.disk = disk;
        this.directory = config.witnessDirectory();
        this.path = getPath(config);
        this.codec = new MetadataCodec(config);
    }

    public static Path getPath(StorageConfig config) {
        return config.witnessDirectory().resolve("node-" + config.nodeId() + ".clock");
    }

    /**
     * Loads the anchor, or deletes it if it is damaged or from an earlier boot: the witness is missing, or the anchor's uptime
     * is above {@code uptimeMs}. Must precede {@link NodeStorage#open}, which creates a witness.
     */
    public static ClockAnchorFile open(Disk disk, StorageConfig config, long uptimeMs) {
        ClockAnchorFile store = new ClockAnchorFile(disk, config);
        try {
            boolean hasWitness = Witness.exists(disk, config);
            Anchor stored = hasWitness ? store.decodeFile() : null;
            if (stored != null && stored.uptimeMs() <= uptimeMs) {
                store.anchor = stored;
            } else {
                disk.deleteIfExists(store.path);
            }
        } catch (IOException error) {
            LOG.warn("Cannot load the clock anchor {}: {}", store.path, error.toString());
        }
        return store;
    }

    @Override
    public synchronized @Nullable Anchor readAnchor() {
        return anchor;
    }

    /** One write within a page, which the death of the process cannot tear. */
    @Override
    public synchronized void writeAnchor(Anchor newAnchor) {
        anchor = newAnchor;
        ByteBuffer payload =
                Buffers.allocate(2 * Long.BYTES).putLong(newAnchor.uptimeMs()).putLong(newAnchor.clusterTimeMs());
        try (DiskFile file = disk.openFile(path, OpenMode.READ_WRITE)) {
            file.write(codec.encode(payload.flip()), 0);
            hasWriteFailed = false;
        } catch (IOException error) {
            if (!hasWriteFailed) {
                LOG.warn("Cannot write the clock anchor {}: {}", path, error.toString());
            }
            hasWriteFailed = true;
        }
    }

    /** Writes the anchor again if its file was deleted. Any thread may call this. */
    public synchronized void restoreFile() {
        try {
            if (anchor != null
                    && !disk.listFiles(directory).contains(path.getFileName().toString())) {
                disk.requireExclusiveWriteAccess(directory);
                writeAnchor(anchor);
            }
        } catch (IOException | StorageException error) {
            // WitnessRestorer creates the directory, and reports its problems.
            LOG.debug("Cannot restore the clock anchor {}: {}", path, error.toString());
        }
    }

    private @Nullable Anchor decodeFile() {
        try (DiskFile file = disk.openFile(path, OpenMode.READ)) {
            disk.requireExclusiveWriteAccess(path);
            return codec.readFile(file, path, input -> new Anchor(input.getLong(), input.getLong()));
        } catch (NoSuchFileException absent) {
            return null;
        } catch (IOException | StorageException error) {
            LOG.warn("Discarding the clock anchor {}: {}", path, error.toString());
            return null;
        }
    }
}
