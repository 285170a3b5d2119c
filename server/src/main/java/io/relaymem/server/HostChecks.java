package io.relaymem.server;

import com.google.common.base.Throwables;
import io.netty.channel.epoll.Epoll;
import io.relaymem.config.NodeConfig;
import io.relaymem.engine.vector.Species;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adapts to the restrictions of a host, and logs those that make the node slower. */
final class HostChecks {
    private static final Logger LOGGER = LoggerFactory.getLogger(HostChecks.class);

    private static final String NATIVE_DIRECTORY_PROPERTY = "io.netty.native.workdir";
    private static final int AVX2_BITS = 256;

    private HostChecks() {}

    /** Netty extracts its native libraries to a directory that must permit execution. It must not have loaded one yet. */
    static void selectNativeDirectory(NodeConfig config) {
        if (System.getProperty(NATIVE_DIRECTORY_PROPERTY) == null) {
            Stream.of(
                            Path.of(System.getProperty("java.io.tmpdir")),
                            config.dataDir().toAbsolutePath().resolveSibling(""),
                            config.dataDir(),
                            Path.of("/dev/shm"))
                    .filter(HostChecks::permitsExecution)
                    .findFirst()
                    .ifPresent(directory -> System.setProperty(NATIVE_DIRECTORY_PROPERTY, directory.toString()));
        }
    }

    static void logLimitations() {
        if (!Epoll.isAvailable()) {
            LOGGER.warn(
                    "The epoll transport is unavailable, so this node uses NIO: {}",
                    Throwables.getRootCause(Epoll.unavailabilityCause()).toString());
        }
        if (System.getProperty("os.arch").equals("amd64") && Species.getBitCount() < AVX2_BITS) {
            LOGGER.warn(
                    "The CPU lacks AVX2, so vector searches are many times slower; give a virtual machine its host's CPU type");
        }
    }

    private static boolean permitsExecution(Path directory) {
        try {
            Path file = Files.createTempFile(
                    directory,
                    "relaymem-",
                    null,
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            boolean isExecutable = Files.isExecutable(file);
            Files.delete(file);
            return isExecutable;
        } catch (IOException _) {
            return false;
        }
    }
}
