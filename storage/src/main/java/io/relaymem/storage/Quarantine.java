package io.relaymem.storage;

import io.relaymem.storage.file.Disk;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.OpenMode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps damaged files until the node has recovered from its peers. It holds at most two sets: the first, which has the
 * data from before the damage, and the latest.
 */
final class Quarantine {

    /** Written and deleted last, so it also marks a set as complete. An interrupted move continues into the same directory. */
    private static final String REASON_FILE = "reason.txt";

    /** Marks a set that an operator's override left without a replacement from a peer. */
    private static final String RETAINED_FILE = "retained";

    private final DataDirectory directory;
    private final Disk disk;
    private final Path first;
    private final Path latest;
    private volatile @Nullable Path newestDirectory;

    Quarantine(DataDirectory directory) throws IOException {
        this.directory = directory;
        this.disk = directory.disk();
        this.first = directory.resolve("quarantine-1");
        this.latest = directory.resolve("quarantine-2");
        this.newestDirectory = findNewestDirectory();
    }

    /** Moves all WAL and snapshot files out of the data directory. */
    void moveDataFiles(String reason) throws IOException {
        Path target = isComplete(first) ? latest : first;
        if (isComplete(target)) {
            deleteDirectory(target);
        }
        disk.createDirectory(target);
        // A directory without a WAL manifest is stale. Moving it first keeps a crash from leaving a valid subset.
        if (directory.listDataFiles().contains(DataDirectory.WAL_MANIFEST)) {
            moveFiles(List.of(DataDirectory.WAL_MANIFEST), target);
        }
        moveFiles(directory.listDataFiles(), target);
        writeReason(target, reason);
    }

    /** Completes each set whose process died after it had moved the last file. Must follow any {@link #moveDataFiles}. */
    void completeInterruptedMoves() throws IOException {
        for (Path set : List.of(first, latest)) {
            if (!isComplete(set) && !disk.listFiles(set).isEmpty()) {
                writeReason(set, "the data directory is damaged; the node stopped before it stored the details");
            }
        }
    }

    private void writeReason(Path target, String reason) throws IOException {
        try (DiskFile file = disk.openFile(target.resolve(REASON_FILE), OpenMode.READ_WRITE)) {
            file.write(StandardCharsets.UTF_8.encode(reason + "\n"), 0);
            file.sync();
        }
        disk.syncDirectory(target);
        newestDirectory = findNewestDirectory();
    }

    /** Returns the directory of the newest set, or null if there is none. Any thread may call this. */
    @Nullable
    Path getNewestDirectory() {
        return newestDirectory;
    }

    /** Durably exempts the present sets from {@link #deleteUnretainedSets}. */
    void markRetained() throws IOException {
        for (Path set : List.of(first, latest)) {
            if (isComplete(set)) {
                disk.openFile(set.resolve(RETAINED_FILE), OpenMode.READ_WRITE).close();
                disk.syncDirectory(set);
            }
        }
    }

    void deleteUnretainedSets() throws IOException {
        for (Path set : List.of(latest, first)) {
            if (!disk.listFiles(set).contains(RETAINED_FILE)) {
                deleteDirectory(set);
            }
        }
        newestDirectory = findNewestDirectory();
    }

    void deleteAll() throws IOException {
        deleteDirectory(latest);
        deleteDirectory(first);
        newestDirectory = null;
    }

    private @Nullable Path findNewestDirectory() throws IOException {
        if (isComplete(latest)) {
            return latest;
        }
        return isComplete(first) ? first : null;
    }

    private boolean isComplete(Path set) throws IOException {
        return disk.listFiles(set).contains(REASON_FILE);
    }

    private void moveFiles(List<String> names, Path target) throws IOException {
        for (String name : names) {
            disk.renameFile(directory.resolve(name), target.resolve(name));
        }
        disk.syncDirectory(target);
        directory.sync();
    }

    private void deleteDirectory(Path set) throws IOException {
        for (String name : disk.listFiles(set)) {
            if (!name.equals(REASON_FILE)) {
                disk.deleteIfExists(set.resolve(name));
            }
        }
        if (isComplete(set)) {
            // Files that outlive the marker would never be found again, and they may hold forgotten memories.
            disk.syncDirectory(set);
            disk.deleteIfExists(set.resolve(REASON_FILE));
        }
        disk.deleteIfExists(set);
    }
}
