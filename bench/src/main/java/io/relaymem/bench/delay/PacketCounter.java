package io.relaymem.bench.delay;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.relaymem.admin.ClusterException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The counters of one forwarder thread, in a memory-mapped file that the processes in the network read. */
public final class PacketCounter {
    static final String FILE_VARIABLE = "RELAYMEM_PACKET_COUNTS_FILE";

    /** Each thread has a cache line. */
    private static final long ROW_BYTES = 64;

    private static final int TOTAL_COLUMN = 0;
    private static final int CLIENT_COLUMN = 1;
    private static final int CROSS_ZONE_COLUMN = 2;
    private static final int CROSS_ZONE_BYTES_COLUMN = 3;
    private static final int LATE_COLUMN = 4;

    private final MemorySegment row;

    PacketCounter(Path file, int threadIndex) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            row = channel.map(FileChannel.MapMode.READ_WRITE, threadIndex * ROW_BYTES, ROW_BYTES, Arena.global());
        }
    }

    void countPacket(int source, int destination, boolean crossesZones, int length) {
        if (ZoneAddresses.isMeter(source)) {
            return;
        }
        addToColumn(TOTAL_COLUMN, 1);
        if (ZoneAddresses.isClient(source) || ZoneAddresses.isClient(destination)) {
            addToColumn(CLIENT_COLUMN, 1);
        }
        if (crossesZones) {
            addToColumn(CROSS_ZONE_COLUMN, 1);
            addToColumn(CROSS_ZONE_BYTES_COLUMN, length);
        }
    }

    void countLatePacket() {
        addToColumn(LATE_COLUMN, 1);
    }

    private void addToColumn(int column, long amount) {
        row.setAtIndex(JAVA_LONG, column, row.getAtIndex(JAVA_LONG, column) + amount);
    }

    /** Returns the packets since the network was created, or zeros outside a delayed network. */
    public static PacketCounts readCounts() {
        String file = System.getenv(FILE_VARIABLE);
        if (file == null) {
            return PacketCounts.ZERO;
        }
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = FileChannel.open(Path.of(file))) {
            MemorySegment rows = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            return new PacketCounts(
                    sumColumn(rows, TOTAL_COLUMN),
                    sumColumn(rows, CLIENT_COLUMN),
                    sumColumn(rows, CROSS_ZONE_COLUMN),
                    sumColumn(rows, CROSS_ZONE_BYTES_COLUMN),
                    sumColumn(rows, LATE_COLUMN));
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("read the packet counts in " + file, e);
        }
    }

    private static long sumColumn(MemorySegment rows, int column) {
        return rows.elements(MemoryLayout.sequenceLayout(ROW_BYTES / Long.BYTES, JAVA_LONG))
                .mapToLong(threadRow -> threadRow.getAtIndex(JAVA_LONG, column))
                .sum();
    }
}
