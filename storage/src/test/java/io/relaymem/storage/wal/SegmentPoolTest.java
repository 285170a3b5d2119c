package io.relaymem.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.relaymem.storage.ClusterParameters;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.StorageContext;
import io.relaymem.storage.StorageExecutors;
import io.relaymem.storage.StorageLimits;
import io.relaymem.storage.file.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentPoolTest {
    private static final ClusterParameters PARAMETERS = new ClusterParameters(5, 64, "0-16383");
    private static final StorageLimits LIMITS = StorageLimits.DEFAULT.limitSegmentBytes(1);

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long firstRetainedNumber = 1;

    @Test
    void poolShrinksOnlyAfterTwoSmallReleases(@TempDir Path directory) throws IOException {
        StorageContext context = new StorageContext(
                new StorageConfig(directory.resolve("data"), directory, "cluster", 1, PARAMETERS, LIMITS),
                new LocalDisk(),
                new StorageExecutors(tasks::add, tasks::add, tasks::add, tasks::add),
                error -> fail(error));
        Files.createDirectory(directory.resolve("data"));
        SegmentPool pool = new SegmentPool(context, firstRetainedNumber, _ -> {}, _ -> {});

        assertThat(releaseAndCountSegments(context.getDirectory(), pool, 8)).isEqualTo(8);
        assertThat(releaseAndCountSegments(context.getDirectory(), pool, 1)).isEqualTo(9);
        assertThat(releaseAndCountSegments(context.getDirectory(), pool, 1)).isEqualTo(2);
    }

    /** Creates and releases {@code releasedCount} full segments, and returns the number of segment files that remain. */
    private int releaseAndCountSegments(DataDirectory directory, SegmentPool pool, int releasedCount)
            throws IOException {
        for (int count = 0; count < releasedCount; count++) {
            Files.write(
                    directory.resolve(Segment.getFileName(firstRetainedNumber++)), new byte[LIMITS.maxSegmentBytes()]);
        }
        pool.releaseSegments(new WalManifest(firstRetainedNumber, BatchId.ORIGIN, 0, 1, PARAMETERS), releasedCount);
        pool.reuseSegmentsBefore(firstRetainedNumber);
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        return directory.listNumbers(DataDirectory.Series.WAL_SEGMENT).size();
    }
}
