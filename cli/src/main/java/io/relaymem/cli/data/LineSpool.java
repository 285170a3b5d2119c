package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.client.Memory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** Holds the lines of one namespace in an unlinked temporary file, because they may exceed the heap. */
final class LineSpool implements AutoCloseable {
    private record Location(long version, long offset, int length) {}

    /** Lines of one version arrive in list order, which is the reverse of the output order. */
    private static final Comparator<Location> OLDEST_FIRST =
            Comparator.comparingLong(Location::version).thenComparingLong(location -> -location.offset());

    private final Map<String, Location> locationsById = new HashMap<>();
    private final RandomAccessFile file;
    private long endOffset;

    LineSpool() throws IOException {
        Path path = Files.createTempFile("relaymem-export-", ".spool");
        file = new RandomAccessFile(path.toFile(), "rw");
        Files.delete(path);
    }

    /** Replaces an earlier line of the same memory. */
    void addLine(Memory memory, String line) throws IOException {
        byte[] bytes = line.getBytes(UTF_8);
        file.write(bytes);
        locationsById.put(memory.id(), new Location(memory.version(), endOffset, bytes.length));
        endOffset += bytes.length;
    }

    void writeOldestFirst(LineSink output) throws IOException {
        for (Location location :
                locationsById.values().stream().sorted(OLDEST_FIRST).toList()) {
            byte[] bytes = new byte[location.length()];
            file.seek(location.offset());
            file.readFully(bytes);
            output.writeLine(new String(bytes, UTF_8));
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
