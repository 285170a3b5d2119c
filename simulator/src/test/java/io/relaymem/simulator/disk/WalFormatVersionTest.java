package io.relaymem.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.port.HardState;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.StorageConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The releases f513f7e and c1a6d1b write WAL batches of version 1, and 1da26b19 of version 2. Each refuses a later one. */
class WalFormatVersionTest {
    private static final int PREVIOUS_HASH_OFFSET = 24;
    private static final int BYTE_COUNT_OFFSET = 32;
    private static final int VERSION_OFFSET = 36;

    private final StorageFixture fixture = new StorageFixture(1);
    private long previousHash;

    @BeforeEach
    void appendBatches() {
        fixture.disk.wipe();
        fixture.disk.removeWitness();
        NodeStorage.formatDirectory(fixture.disk, StorageProcess.CONFIG, HardState.INITIAL, _ -> {});
        fixture.workload.appendBatches(fixture.restartProcess(), 5);
    }

    @Test
    void everyBatchHasAVersionThatEarlierReleasesRefuse() throws IOException {
        assertThat(readVersions()).hasSizeGreaterThan(5).containsOnly(2);
    }

    @Test
    void batchesFromTheMarkOnHaveAVersionThatTheLastReleaseRefuses() throws IOException {
        StorageProcess process = fixture.restartProcess();
        int unmarkedCount = readVersions().size();
        process.storage.getWal().appendHardState(HardState.FORMATTED);
        process.syncWal();
        assertThat(fixture.restartProcess().hardState.diskVersion()).isEqualTo(2);

        assertThat(readVersions().subList(unmarkedCount - 1, unmarkedCount + 2)).containsExactly(2, 3, 3);
    }

    @Test
    void laterVersionStopsTheNodeAndChangesNoFile() throws IOException {
        rewriteVersions(4);
        DiskImage expected = fixture.disk.copyImage();

        assertThatThrownBy(fixture::restartProcess).hasMessageContaining("has format version 4");
        assertThat(fixture.disk.copyImage()).usingRecursiveComparison().isEqualTo(expected);
    }

    @Test
    void version1OpensWholeAfterACrashAtEveryOperationOfTheFirstStart() throws IOException {
        var expected = fixture.restartProcess().entries;
        assertThat(expected).isNotEmpty();
        rewriteVersions(1);
        DiskImage released = fixture.disk.copyImage();
        boolean hasCrashed = true;
        for (int operationCount = 0; hasCrashed; operationCount++) {
            fixture.disk.restoreImage(released);
            fixture.disk.removeWitness();
            hasCrashed = fixture.runUntilCrash(operationCount, _ -> {});
            fixture.disk.losePower();

            StorageProcess recovered = fixture.restartProcess();

            assertThat(recovered.getStatus()).isEqualTo(DiskStatus.UNVERIFIED);
            assertThat(recovered.entries).isEqualTo(expected);
            assertThat(readVersions()).startsWith(1).endsWith(2);
        }
    }

    private List<Integer> readVersions() throws IOException {
        List<Integer> versions = new ArrayList<>();
        for (String segment : fixture.listSegments()) {
            visitBatches(fixture.readFile(segment), batch -> versions.add(batch.getInt(VERSION_OFFSET)));
        }
        return versions;
    }

    /** Also recomputes the hash chain, and removes the witness, which names a previous hash. */
    private void rewriteVersions(int version) throws IOException {
        StorageConfig config = StorageProcess.CONFIG;
        Hasher64 hasher =
                Hashing.komihash5_0(Hashing.komihash5_0(config.nodeId()).hashCharsToLong(config.clusterId()));
        fixture.disk.losePower();
        for (String segment : fixture.listSegments()) {
            byte[] content = fixture.readFile(segment);
            visitBatches(content, batch -> {
                batch.putLong(PREVIOUS_HASH_OFFSET, previousHash).putInt(VERSION_OFFSET, version);
                previousHash =
                        hasher.hashBytesToLong(content, batch.arrayOffset() + Long.BYTES, batch.limit() - Long.BYTES);
                batch.putLong(0, previousHash);
            });
            fixture.replaceFile(segment, content);
        }
    }

    private static void visitBatches(byte[] segment, Consumer<ByteBuffer> visitor) {
        ByteBuffer input = ByteBuffer.wrap(segment).order(ByteOrder.LITTLE_ENDIAN);
        for (int offset = 0; offset < segment.length && input.getInt(offset + BYTE_COUNT_OFFSET) > 0; ) {
            int byteCount = input.getInt(offset + BYTE_COUNT_OFFSET);
            visitor.accept(input.slice(offset, byteCount).order(ByteOrder.LITTLE_ENDIAN));
            offset += StorageProcess.CONFIG.limits().roundUpToSector(byteCount);
        }
    }
}
