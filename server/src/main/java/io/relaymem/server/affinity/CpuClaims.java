package io.relaymem.server.affinity;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.BitSet;
import java.util.Set;

/**
 * The CPUs to which the processes of one user have pinned a thread. The shared file holds, for each CPU, the monotonic
 * time at which its claim expires, so a killed or paused process gives up its CPUs.
 */
final class CpuClaims {
    static final Path DEFAULT_FILE = Path.of("/dev/shm", "relaymem-cpus-v1-" + System.getProperty("user.name"));
    static final long CLAIM_NANOS = 300_000_000;

    private static final Set<PosixFilePermission> PERMISSIONS = PosixFilePermissions.fromString("rw-------");
    private static final VarHandle EXPIRY =
            MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final ByteBuffer table;

    CpuClaims(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(
                file,
                Set.of(
                        StandardOpenOption.CREATE,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        LinkOption.NOFOLLOW_LINKS),
                PosixFilePermissions.asFileAttribute(PERMISSIONS))) {
            requirePrivateFile(file);
            table = channel.map(FileChannel.MapMode.READ_WRITE, 0, (long) SchedulerCalls.MAX_CPU_COUNT * Long.BYTES);
        }
    }

    BitSet findFreeCpus(BitSet allowedCpus, long nowNanos) {
        BitSet freeCpus = new BitSet();
        allowedCpus.stream().filter(cpu -> isExpired(readExpiry(cpu), nowNanos)).forEach(freeCpus::set);
        return freeCpus;
    }

    boolean tryClaim(int cpu, long nowNanos) {
        long expiryNanos = readExpiry(cpu);
        return isExpired(expiryNanos, nowNanos)
                && EXPIRY.compareAndSet(table, cpu * Long.BYTES, expiryNanos, nowNanos + CLAIM_NANOS);
    }

    void renewClaim(int cpu, long nowNanos) {
        EXPIRY.setVolatile(table, cpu * Long.BYTES, nowNanos + CLAIM_NANOS);
    }

    /** The directory is shared. Another user who could write the file could steer the threads, or truncate the mapping. */
    private static void requirePrivateFile(Path file) throws IOException {
        PosixFileAttributes attributes =
                Files.readAttributes(file, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        if (!attributes.owner().equals(Files.getOwner(Path.of("/proc/self")))
                || !attributes.permissions().equals(PERMISSIONS)) {
            throw new IOException(file + " must belong to this user and have mode 600");
        }
    }

    private long readExpiry(int cpu) {
        return (long) EXPIRY.getVolatile(table, cpu * Long.BYTES);
    }

    /** A time far in the future comes from another clock, or from a damaged file. */
    private static boolean isExpired(long expiryNanos, long nowNanos) {
        return expiryNanos - nowNanos <= 0 || expiryNanos - nowNanos > 2 * CLAIM_NANOS;
    }
}
