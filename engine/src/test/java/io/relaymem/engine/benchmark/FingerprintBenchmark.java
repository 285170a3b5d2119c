package io.relaymem.engine.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.relaymem.api.Operation;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.EngineRestore;
import io.relaymem.engine.EngineSnapshot;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.SnapshotPart;
import io.relaymem.engine.WriteCodec;
import io.relaymem.engine.archive.StoredPart;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Applies forgets with UUIDv4 ids at a simulated 350 writes/s, and keeps the snapshots in a new directory. It prints what a write
 * with either kind of id then costs, also after GNU dd has dropped the files from the page cache. It is a program, not a test.
 */
final class FingerprintBenchmark {
    private static final int WRITE_COUNT = Integer.getInteger("writes", 30_000_000);
    private static final int WRITES_PER_SNAPSHOT = 50_000;
    private static final int BATCH_SIZE = 50;

    private final Path directory = Path.of(System.getProperty("directory"));
    private final MemoryEngine engine = new MemoryEngine(EngineOptions.of(2, 200 << 20));
    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteBuffer block = ByteBuffer.allocateDirect(1 << 20);
    private List<Long> partIds = List.of();
    private long readCount;
    private long writtenBytes;

    static void main() throws IOException, InterruptedException {
        new FingerprintBenchmark().run();
    }

    private void run() throws IOException, InterruptedException {
        Files.createDirectory(directory);
        byte[] settings = engine.encodeSettings(2);
        engine.applySettings(1, ByteBuffer.wrap(settings), 0, settings.length);
        long snapshotNanos = 0;
        for (int count = 0; count < WRITE_COUNT; count += WRITES_PER_SNAPSHOT) {
            applyWrites(WRITES_PER_SNAPSHOT, /* hasTime= */ false);
            snapshotNanos -= System.nanoTime();
            writeSnapshot();
            snapshotNanos += System.nanoTime();
        }
        System.out.printf(
                "snapshots: %d bytes and %d ns for each write; %d parts; native %d MB%n",
                writtenBytes / WRITE_COUNT,
                snapshotNanos / WRITE_COUNT,
                partIds.size(),
                engine.getStatistics().offHeapBytes() >> 20);
        loadSnapshot();
        for (int round = 0; round < 3; round++) {
            printCost("UUIDv7", 50_000, true);
            printCost("UUIDv4", 50_000, false);
        }
        for (long partId : partIds) {
            new ProcessBuilder("sync", getPath(partId).toString()).start().waitFor();
            new ProcessBuilder("dd", "if=" + getPath(partId), "iflag=nocache", "count=0")
                    .start()
                    .waitFor();
        }
        printCost("UUIDv4, not cached", 500, false);
    }

    private void printCost(String name, int count, boolean hasTime) {
        readCount = 0;
        double nanos = (double) applyWrites(count, hasTime);
        System.out.printf("%s: %.1f us and %.1f reads%n", name, nanos / count / 1e3, (double) readCount / count);
    }

    /** Returns the time of applying, in ns. */
    private long applyWrites(int count, boolean hasTime) {
        long nanos = 0;
        for (int done = 0; done < count; done += BATCH_SIZE) {
            long nowMs = engine.getSubmittedIndex() * 1_000 / 350;
            for (int i = 0; i < BATCH_SIZE; i++) {
                String requestId = hasTime
                        ? RequestIds.generateId(nowMs, random)
                        : new UUID((random.nextLong() & ~0xF000L) | 0x4000, random.nextLong()).toString();
                byte[] name = ("n" + random.nextInt(37_500)).getBytes(UTF_8);
                byte[] command = WriteCodec.encode(new WriteRequest(
                        name, requestId.getBytes(UTF_8), List.of(new Operation.Forget(name, Operation.ANY_VERSION))));
                engine.submitWrite(
                        1, engine.getSubmittedIndex() + 1, nowMs, ByteBuffer.wrap(command), 0, command.length, null);
            }
            nanos -= System.nanoTime();
            engine.applyPendingEntries();
            nanos += System.nanoTime();
        }
        return nanos;
    }

    private void writeSnapshot() throws IOException {
        EngineSnapshot snapshot = engine.beginSnapshot();
        for (SnapshotPart part : snapshot.getParts()) {
            if (!part.retained()) {
                try (FileChannel file = FileChannel.open(getPath(part.id()), CREATE, WRITE)) {
                    while (snapshot.read(block.clear()) >= 0) {
                        writtenBytes += file.write(block.flip());
                    }
                }
            }
        }
        snapshot.setPartSource(this::openPart);
        snapshot.commit();
        List<Long> previousIds = partIds;
        partIds = snapshot.getParts().stream().map(SnapshotPart::id).toList();
        for (long partId : previousIds) {
            if (!partIds.contains(partId)) {
                Files.delete(getPath(partId));
            }
        }
    }

    private void loadSnapshot() throws IOException {
        long byteCount = 0;
        long startNanos = System.nanoTime();
        EngineRestore restore = engine.beginRestore(1);
        for (long partId : partIds) {
            restore.beginPart(partId);
            try (FileChannel file = FileChannel.open(getPath(partId))) {
                while (file.read(block.clear()) >= 0) {
                    byteCount += block.position();
                    restore.write(block.flip());
                }
            }
        }
        restore.setPartSource(this::openPart);
        restore.finish();
        System.out.printf("load: %d MB in %d ms%n", byteCount >> 20, (System.nanoTime() - startNanos) / 1_000_000);
    }

    private StoredPart openPart(long partId) throws IOException {
        FileChannel file = FileChannel.open(getPath(partId));
        return new StoredPart() {
            @Override
            public void read(ByteBuffer target, long offset) throws IOException {
                readCount++;
                file.read(target, offset);
            }

            @Override
            public void close() throws IOException {
                file.close();
            }
        };
    }

    private Path getPath(long partId) {
        return directory.resolve(Long.toString(partId));
    }
}
