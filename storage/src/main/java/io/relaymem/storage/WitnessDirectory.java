package io.relaymem.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses a witness directory that survives a reboot: restored with an old disk, it would make that disk current. */
public final class WitnessDirectory {
    private static final Set<String> VOLATILE_FILE_SYSTEMS = Set.of("tmpfs", "ramfs", "devtmpfs");

    private WitnessDirectory() {}

    /** Throws {@link StorageException} unless {@code directory}, which need not exist yet, is in memory. */
    public static void requireVolatile(Path directory) {
        Path existing = directory.toAbsolutePath();
        while (!Files.exists(existing)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        try {
            String type = findFileSystemType(
                    (long) Files.getAttribute(existing, "unix:dev"),
                    Files.readString(Path.of("/proc/self/mountinfo"), StandardCharsets.ISO_8859_1));
            if (!VOLATILE_FILE_SYSTEMS.contains(type)) {
                throw new StorageException(("witness_dir %s is on a file system of type %s, which survives a reboot;"
                                + " use a directory on tmpfs, such as one in /dev/shm")
                        .formatted(directory, type));
            }
        } catch (IOException error) {
            throw new StorageException("cannot determine the file system of witness_dir " + directory, error);
        }
    }

    /** Selects the mount by {@code device}. {@link Files#getFileStore} selects by path, and finds the lowest of stacked mounts. */
    static String findFileSystemType(long device, String mountInfo) {
        // The encoding of dev_t on Linux.
        long major = (device >> 8) & 0xfff;
        long minor = (device & 0xff) | ((device >> 12) & 0xfff00);
        Matcher mount = Pattern.compile("(?m)^\\d+ \\d+ " + major + ":" + minor + " .*? - (\\S+)")
                .matcher(mountInfo);
        return mount.find() ? mount.group(1) : "unknown";
    }
}
