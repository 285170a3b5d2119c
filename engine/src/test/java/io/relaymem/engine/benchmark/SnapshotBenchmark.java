package io.relaymem.engine.benchmark;

import io.relaymem.api.WriteRequest;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.EngineRestore;
import io.relaymem.engine.EngineSnapshot;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.SnapshotPart;
import io.relaymem.engine.WriteCodec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Measures the CPU time of snapshots of a {@link WriteWorkload}. With {@code -Dmode=write}, it writes a base and some deltas to
 * the new {@code -Ddirectory}. With {@code -Dmode=load}, a fresh JVM loads them, and then again with compiled code. It is a program, not a test.
 */
final class SnapshotBenchmark {
    private static final Path DIRECTORY = Path.of(System.getProperty("directory"));
    private static final Path PART_LIST = DIRECTORY.resolve("parts");
    private static final int DELTA_COUNT = Integer.getInteger("deltas", 0);
    private static final int WRITES_PER_DELTA = Integer.getInteger("writes", 300_000);
    private static final int THREAD_COUNT = Integer.getInteger("threads", 1);
    private static final long NOW_MS = 1_800_000_000_000L;

    private static final com.sun.management.OperatingSystemMXBean SYSTEM =
            (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    private final MemoryEngine engine = new MemoryEngine(EngineOptions.of(WriteWorkload.DIMENSION, 1L << 40));
    private final ByteBuffer block = ByteBuffer.allocateDirect(1 << 20);

    static void main() throws IOException {
        if (System.getProperty("mode").equals("write")) {
            new SnapshotBenchmark().writeSnapshots();
        } else {
            SnapshotBenchmark benchmark = new SnapshotBenchmark();
            benchmark.loadSnapshot();
            benchmark.loadSnapshot();
        }
    }

    private void writeSnapshots() throws IOException {
        Files.createDirectory(DIRECTORY);
        WriteWorkload workload = new WriteWorkload();
        for (int key = 0; key < WriteWorkload.NAMESPACE_COUNT * WriteWorkload.MEMORY_COUNT; key++) {
            applyWrite(workload.createInitialWrite(key, NOW_MS));
        }
        writeSnapshot();
        for (int delta = 0; delta < DELTA_COUNT; delta++) {
            for (int count = 0; count < WRITES_PER_DELTA; count++) {
                applyWrite(workload.createNextWrite(NOW_MS));
            }
            writeSnapshot();
        }
    }

    private void applyWrite(WriteRequest write) {
        byte[] command = WriteCodec.encode(write);
        engine.applyWrite(1, engine.getAppliedIndex() + 1, NOW_MS, ByteBuffer.wrap(command), 0, command.length);
    }

    private void writeSnapshot() throws IOException {
        long startNanos = System.nanoTime();
        EngineSnapshot snapshot = engine.beginSnapshot();
        long captureNanos = System.nanoTime() - startNanos;
        long encodingNanos = 0;
        long byteCount = 0;
        for (SnapshotPart part : snapshot.getParts()) {
            if (!part.retained()) {
                encodingNanos += writePart(snapshot, part);
                byteCount += Files.size(DIRECTORY.resolve(Long.toString(part.id())));
            }
        }
        snapshot.commit();
        Files.write(
                PART_LIST,
                snapshot.getParts().stream()
                        .map(part -> Long.toString(part.id()))
                        .toList());
        System.out.printf(
                "%d request ids, %d parts: capture %.1f ms, encoding %d MB in %d ms%n",
                engine.getStatistics().requestIdCount(),
                snapshot.getParts().size(),
                captureNanos / 1e6,
                byteCount / 1_000_000,
                encodingNanos / 1_000_000);
    }

    /** Returns the CPU time without that of the file. */
    private long writePart(EngineSnapshot snapshot, SnapshotPart part) throws IOException {
        long encodingNanos = 0;
        try (FileChannel file = FileChannel.open(
                DIRECTORY.resolve(Long.toString(part.id())), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (int length = 0; length >= 0; file.write(block.flip())) {
                encodingNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                length = snapshot.read(block.clear());
                encodingNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            }
        }
        return encodingNanos;
    }

    private void loadSnapshot() throws IOException {
        List<String> partIds = Files.readAllLines(PART_LIST);
        long startNanos = System.nanoTime();
        long startCpuNanos = SYSTEM.getProcessCpuTime();
        long byteCount = 0;
        EngineRestore restore = engine.beginRestore(THREAD_COUNT);
        for (String partId : partIds) {
            restore.beginPart(Long.parseLong(partId));
            try (FileChannel file = FileChannel.open(DIRECTORY.resolve(partId))) {
                while (file.read(block.clear()) > 0) {
                    restore.write(block.flip());
                }
                byteCount += file.size();
            }
        }
        restore.finish();
        System.out.printf(
                "loaded %d MB in %d ms, with %d ms of CPU time; digest %x%n",
                byteCount / 1_000_000,
                (System.nanoTime() - startNanos) / 1_000_000,
                (SYSTEM.getProcessCpuTime() - startCpuNanos) / 1_000_000,
                engine.getDigest());
    }
}
