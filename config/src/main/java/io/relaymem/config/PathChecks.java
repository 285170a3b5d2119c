package io.relaymem.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** Tests of paths whose result decides whether a file is created, replaced or skipped. */
public final class PathChecks {
    private PathChecks() {}

    /** Unlike {@link Files#exists}, this throws {@link ConfigException} on an I/O error or a denied access. */
    public static boolean isPresent(Path path) {
        try {
            Files.readAttributes(path, BasicFileAttributes.class);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw new ConfigException("cannot access %s: %s".formatted(path, e), e);
        }
    }
}
