package io.relaymem.storage.file;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks which users can change a path. */
final class WriteAccess {
    private static final int ROOT_UID = 0;
    private static final int GROUP_AND_OTHER_WRITE_BITS = 0b000_010_010;
    private static final int STICKY_BIT = 1 << 9;
    private static final Pattern EFFECTIVE_UID = Pattern.compile("\nUid:\t\\d+\t(\\d+)");

    private WriteAccess() {}

    /**
     * Throws unless only this process's user and root can change {@code absolutePath} and its ancestors below the mount point.
     * The mount point is the administrator's, and a user namespace may hide its owner.
     */
    static void requireExclusive(Path absolutePath) throws IOException {
        Path parent = absolutePath.getParent();
        if (parent == null || !readAttribute(absolutePath, "dev").equals(Files.getAttribute(parent, "unix:dev"))) {
            return;
        }
        int ownerUid = (int) readAttribute(absolutePath, "uid");
        int mode = (int) readAttribute(absolutePath, "mode");
        // In a sticky directory, other users cannot replace this user's entries.
        boolean isWritableByOthers = (mode & GROUP_AND_OTHER_WRITE_BITS) != 0
                && (mode & STICKY_BIT) == 0
                && !Files.isSymbolicLink(absolutePath);
        if (isWritableByOthers || (ownerUid != ROOT_UID && ownerUid != readProcessUid())) {
            throw new IOException(
                    "another user can change %s (uid=%d, mode=%o); delete it, or choose a path that only this user can write"
                            .formatted(absolutePath, ownerUid, mode & (STICKY_BIT - 1)));
        }
        requireExclusive(parent);
    }

    private static Object readAttribute(Path path, String name) throws IOException {
        return Files.getAttribute(path, "unix:" + name, LinkOption.NOFOLLOW_LINKS);
    }

    private static int readProcessUid() throws IOException {
        Matcher uid =
                EFFECTIVE_UID.matcher(Files.readString(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1));
        if (!uid.find()) {
            throw new IOException("/proc/self/status has no Uid line");
        }
        return Integer.parseUnsignedInt(uid.group(1));
    }
}
