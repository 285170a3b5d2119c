package io.relaymem.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Writes and checks files that other users must not access. Every failure is a {@link ConfigException}. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /**
     * Creates {@code file}, which only its owner can read, or replaces it; both atomically and durably. If it is a symbolic
     * link, its target is replaced, which other nodes may use.
     */
    public static void writeText(Path file, String text) {
        try {
            replaceFile(PathChecks.isPresent(file) ? file.toRealPath() : file.toAbsolutePath(), text);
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

    private static void replaceFile(Path file, String text) throws IOException {
        Path directory = Files.createDirectories(file.resolveSibling(""));
        Path temporaryFile = Files.createTempFile(
                directory,
                null,
                null,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            if (PathChecks.isPresent(file)) {
                copyAccessRights(file, temporaryFile);
            }
            Files.writeString(temporaryFile, text, StandardOpenOption.SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        syncDirectory(directory);
    }

    /** Makes the creation or the renaming of a file in {@code directory} durable. */
    public static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    /** A node must still be able to read, as its owner or through its group, a file that root has edited. */
    private static void copyAccessRights(Path source, Path target) throws IOException {
        PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
        Files.setOwner(target, attributes.owner());
        if (attributes.permissions().contains(PosixFilePermission.GROUP_READ)) {
            Files.setAttribute(target, "posix:group", attributes.group());
            Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-r-----"));
        }
    }
}
