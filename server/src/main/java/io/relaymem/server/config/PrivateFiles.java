package io.relaymem.server.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Writes and checks files that other users must not access. Every failure is a {@link ConfigException}. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Creates or replaces {@code file} atomically and durably. Only its owner can read it. */
    public static void writeText(Path file, String text) {
        Path directory = file.toAbsolutePath().resolveSibling("");
        try (FileChannel directoryChannel = FileChannel.open(Files.createDirectories(directory))) {
            Path temporaryFile = Files.createTempFile(
                    directory,
                    null,
                    null,
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.writeString(temporaryFile, text, StandardOpenOption.SYNC);
            if (Files.exists(file)) {
                // The node's user must still be able to read a file that root has edited.
                Files.setOwner(temporaryFile, Files.getOwner(file));
            }
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            directoryChannel.force(true);
        } catch (IOException e) {
            throw new ConfigException("cannot write %s: %s".formatted(file, e), e);
        }
    }

    /** Refuses a {@code file}, named by the configuration's {@code key}, that users outside its group can access. */
    public static void requirePrivate(String key, Path file) {
        try {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
            if (permissions.contains(PosixFilePermission.OTHERS_READ)
                    || permissions.contains(PosixFilePermission.OTHERS_WRITE)) {
                throw new ConfigException("%s %s is accessible to other users (%s); restrict it with chmod 600"
                        .formatted(key, file, PosixFilePermissions.toString(permissions)));
            }
        } catch (IOException e) {
            throw new ConfigException("cannot read %s: %s".formatted(key, e), e);
        }
    }
}
