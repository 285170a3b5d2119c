package io.relaymem.cluster.fault;

import io.relaymem.admin.ClusterException;
import io.relaymem.cluster.ClusterStatus;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.IORunnable;

/** Injects disk faults into one stopped node. */
public final class NodeDisk {
    /** Prewritten files end in unused space, where damage would have no effect. */
    private static final int CORRUPTED_PREFIX_BYTES = 8 << 10;

    private static final int MAX_BIT_FLIP_DISTANCE_BYTES = 32;

    private final File dataDirectory;
    private final File copyDirectory;
    private final Path witnessFile;
    private final Supplier<ClusterStatus.ProcessState> processState;

    public NodeDisk(Path dataDirectory, Path witnessFile, Supplier<ClusterStatus.ProcessState> processState) {
        this.dataDirectory = dataDirectory.toFile();
        this.copyDirectory = dataDirectory.resolveSibling("data-copy").toFile();
        this.witnessFile = witnessFile;
        this.processState = processState;
    }

    /** Leaves an empty data directory, as a new disk does. */
    public void wipe() {
        changeStoppedDisk("wipe", () -> {
            FileUtils.deleteDirectory(dataDirectory);
            FileUtils.forceMkdir(dataDirectory);
        });
    }

    /** Copies the data directory for {@link #restoreCopy}. The node may be paused instead of stopped. */
    public void saveCopy() {
        accessDisk(
                "copy",
                processState.get() != ClusterStatus.ProcessState.RUNNING,
                () -> replaceDirectory(copyDirectory, dataDirectory));
    }

    public boolean hasCopy() {
        return copyDirectory.isDirectory();
    }

    /** Replaces the data directory by the saved copy, which is valid but old. */
    public void restoreCopy() {
        if (!hasCopy()) {
            throw new ClusterException("cannot restore " + dataDirectory + ": no copy was saved");
        }
        changeStoppedDisk("restore", () -> replaceDirectory(dataDirectory, copyDirectory));
    }

    /** Flips bits throughout the start of every file. */
    public void corrupt(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        changeStoppedDisk("corrupt", () -> {
            for (File file : FileUtils.listFiles(dataDirectory, null, true).stream()
                    .sorted()
                    .toList()) {
                flipBits(file, random);
            }
        });
    }

    /** Deletes the witness, as a reboot does. */
    public void removeWitness() {
        changeStoppedDisk("remove the witness of", () -> Files.deleteIfExists(witnessFile));
    }

    private void changeStoppedDisk(String verb, IORunnable change) {
        accessDisk(verb, processState.get() == ClusterStatus.ProcessState.STOPPED, change);
    }

    private void accessDisk(String verb, boolean isPermitted, IORunnable access) {
        if (!isPermitted) {
            throw new ClusterException("cannot " + verb + " " + dataDirectory + ": its node is running");
        }
        try {
            access.run();
        } catch (IOException e) {
            throw ClusterException.fromIoFailure(verb + " " + dataDirectory, e);
        }
    }

    private static void replaceDirectory(File target, File source) throws IOException {
        FileUtils.deleteDirectory(target);
        FileUtils.copyDirectory(source, target);
    }

    private static void flipBits(File file, RandomGenerator random) throws IOException {
        try (RandomAccessFile contents = new RandomAccessFile(file, "rw")) {
            byte[] prefix = new byte[(int) Math.min(contents.length(), CORRUPTED_PREFIX_BYTES)];
            contents.readFully(prefix);
            for (int offset = random.nextInt(MAX_BIT_FLIP_DISTANCE_BYTES);
                    offset < prefix.length;
                    offset += 1 + random.nextInt(MAX_BIT_FLIP_DISTANCE_BYTES)) {
                prefix[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            }
            contents.seek(0);
            contents.write(prefix);
        }
    }
}
