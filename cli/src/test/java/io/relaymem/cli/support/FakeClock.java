package io.relaymem.cli.support;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;

/** A wall clock that libfaketime gives to the processes with {@link #getEnvironment}. It can be stepped while they run. */
public final class FakeClock {
    private final Path offsetFile;

    public FakeClock(Path offsetFile, Duration initialOffset) {
        this.offsetFile = offsetFile.toAbsolutePath();
        setOffset(initialOffset);
    }

    /** Sets the difference from the machine's wall clock, in whole seconds. */
    public void setOffset(Duration offset) {
        try {
            Path newFile = offsetFile.resolveSibling(offsetFile.getFileName() + ".new");
            Files.writeString(newFile, "%+d".formatted(offset.toSeconds()));
            Files.move(newFile, offsetFile, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Returns the variables for a command; the nodes that it starts inherit them. */
    public Map<String, String> getEnvironment() {
        return Map.of(
                // The dynamic linker expands $LIB to the directory of this architecture.
                "LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1",
                "FAKETIME_TIMESTAMP_FILE", offsetFile.toString(),
                "FAKETIME_NO_CACHE", "1",
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                // Unless this is disabled, each timed wait of a JVM returns at once.
                "FAKETIME_FORCE_MONOTONIC_FIX", "0");
    }
}
