package io.relaymem.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotStore;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retained parts, and the transfer of a snapshot between two stores. */
class SnapshotTransferTest {
    private static final long SNAPSHOT_INDEX = 1000;

    private final StorageFixture sourceNode = StorageFixture.createPopulated(1);
    private final StorageProcess source = sourceNode.process;
    private final SnapshotDescriptor snapshot = createSourceSnapshot();
    private final byte[] stream = readStream(source, snapshot);
    private final StorageFixture targetNode = StorageFixture.createPopulated(2);
    private final StorageProcess target = targetNode.process;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void downloadInAnyChunkSizeYieldsTheSameStateAndStream(boolean stagedLoadFails) {
        for (int chunkBytes : new int[] {1, 7, 512, stream.length}) {
            StorageProcess receiver = StorageFixture.createPopulated(chunkBytes + 1L).process;
            receiver.content.refusesStagedBytes = stagedLoadFails;
            receiver.content.unstagedRestoreCount = 0;

            assertThat(downloadStream(receiver, stream, chunkBytes)).isTrue();
            receiver.<Boolean>awaitResult(
                    callback -> receiver.storage.getSnapshots().loadSnapshot(() -> callback.accept(true)));

            assertThat(receiver.content.parts).containsExactlyEntriesOf(source.content.parts);
            assertThat(receiver.content.unstagedRestoreCount).isEqualTo(stagedLoadFails ? 1 : 0);
            assertThat(readStream(receiver, snapshot)).isEqualTo(stream);
        }
    }

    @Test
    void intactStreamThatDoesNotMatchItsDigestIsNotInstalled() throws IOException {
        List<String> expectedFiles = targetNode.directory.listDataFiles();
        target.content.hasDigestMismatch = true;

        assertThat(downloadStream(target, stream, 300)).isFalse();

        assertThat(targetNode.directory.listDataFiles()).isEqualTo(expectedFiles);
        assertThat(target.content.openStagedRestores).isEmpty();
        target.content.hasDigestMismatch = false;
        assertThat(downloadStream(target, stream, 300)).isTrue();
    }

    @Test
    void nodeWithStateKeepsItsSnapshotIfADownloadDoesNotMatchItsDigest() throws IOException {
        List<String> expectedFiles = targetNode.directory.listDataFiles();
        target.content.supportsStagedRestore = false;
        target.content.hasDigestMismatch = true;

        downloadStream(target, stream, 300);

        assertThat(targetNode.directory.listDataFiles()).isEqualTo(expectedFiles);
    }

    @Test
    void nodeThatFreedItsStateForAnUnloadableDownloadStopsAndRecoversFromItsDisk() {
        target.content.supportsStagedRestore = false;
        target.content.hasDigestMismatch = true;
        assertThat(downloadStream(target, stream, 300)).isFalse();

        assertThatThrownBy(() -> target.<Boolean>awaitResult(
                        callback -> target.storage.getSnapshots().cancelLoad(() -> callback.accept(true))))
                .isInstanceOf(StorageException.class)
                .hasMessageContainingAll("this disk is unchanged", "does not match its digest");

        target.content.hasDigestMismatch = false;
        targetNode.workload.verifyAndResume(targetNode.restartProcess());
    }

    @Test
    void damagedStreamIsRefusedAndChangesNothing() throws IOException {
        List<String> expectedFiles = targetNode.directory.listDataFiles();
        for (int offset = 0; offset < stream.length; offset++) {
            byte[] damaged = stream.clone();
            damaged[offset] = (byte) (damaged[offset] ^ (1 << targetNode.random.nextInt(Byte.SIZE)));

            assertThat(downloadStream(target, damaged, 300)).isFalse();
            assertThat(downloadStream(target, Arrays.copyOf(stream, offset), 300))
                    .isFalse();
        }
        assertThat(downloadStream(target, Arrays.copyOf(stream, stream.length + 1), 300))
                .isFalse();
        assertThat(targetNode.directory.listDataFiles()).isEqualTo(expectedFiles);
        assertThat(target.content.openStagedRestores).isEmpty();
        targetNode.workload.verifyAndResume(targetNode.restartProcess());
    }

    @Test
    void crashAtEveryOperationOfADownloadLeavesTheOldOrTheNewSnapshot() {
        boolean crashed = true;
        for (int operationCount = 0; crashed; operationCount++) {
            StorageFixture node = StorageFixture.createPopulated(2);
            crashed = node.runUntilCrash(operationCount, receiver -> downloadStream(receiver, stream, 300));
            node.disk.losePowerKeepingWitness();

            StorageProcess recovered = node.restartProcess();

            assertThat(recovered.getStatus()).isEqualTo(DiskStatus.CURRENT);
            boolean isOld = crashed && recovered.getSnapshotIndex() != SNAPSHOT_INDEX;
            assertThat(recovered.content.parts).isEqualTo((isOld ? target : source).content.parts);
        }
    }

    @Test
    void retainedPartsAreNotRewrittenEvenAfterADownloadThatIsNotLoaded() throws IOException {
        List<String> expectedFiles = targetNode.directory.listDataFiles();
        assertThat(downloadStream(target, stream, 300)).isTrue();

        assertThat(target.createSnapshot(SNAPSHOT_INDEX + 1)).isNotNull();

        assertThat(targetNode.directory.listDataFiles()).isEqualTo(expectedFiles);
        assertThat(target.content.openStagedRestores).isEmpty();
        assertThat(targetNode.restartProcess().content.parts).isNotEmpty().isEqualTo(target.content.parts);
    }

    @Test
    void chunkOutsideTheLatestSnapshotIsNull() {
        assertThat(readChunk(source, snapshot, -1)).isNull();
        assertThat(readChunk(source, snapshot, snapshot.byteCount())).isNull();
        source.createSnapshot(SNAPSHOT_INDEX + 1);
        assertThat(readChunk(source, snapshot, 0)).isNull();
    }

    @Test
    void sourceStopsWhenItReadsDamage() throws IOException {
        // The verified blocks of the parts that were read already may still be in the read-ahead buffers.
        source.content.parts.put(3L, "relay".repeat(250));
        SnapshotDescriptor unreadSnapshot = source.createSnapshot(SNAPSHOT_INDEX + 1);
        DataDirectory.Series parts = DataDirectory.Series.SNAPSHOT_PART;
        sourceNode.flipBit(
                parts.getFileName(sourceNode.directory.listNumbers(parts).getLast()), 600);

        assertThatThrownBy(() -> readStream(source, unreadSnapshot))
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("wrong checksum in the block at offset 512");
    }

    private SnapshotDescriptor createSourceSnapshot() {
        source.content.parts.put(1L, "");
        source.content.parts.put(2L, "relay".repeat(250));
        return source.createSnapshot(SNAPSHOT_INDEX);
    }

    private boolean downloadStream(StorageProcess receiver, byte[] bytes, int chunkBytes) {
        SnapshotStore store = receiver.storage.getSnapshots();
        for (int start = 0; start < bytes.length; start += chunkBytes) {
            int offset = start;
            byte[] chunk = Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + chunkBytes));
            if (!receiver.<Boolean>awaitResult(callback -> store.writeChunk(snapshot, offset, chunk, callback))) {
                return false;
            }
        }
        return receiver.<Boolean>awaitResult(callback -> store.commitDownload(snapshot, callback));
    }

    private static byte[] readStream(StorageProcess process, SnapshotDescriptor snapshot) {
        byte[] bytes = new byte[(int) snapshot.byteCount()];
        for (ByteBuffer output = ByteBuffer.wrap(bytes); output.hasRemaining(); ) {
            output.put(readChunk(process, snapshot, output.position()));
        }
        return bytes;
    }

    private static byte[] readChunk(StorageProcess process, SnapshotDescriptor snapshot, long offset) {
        return process.awaitResult(
                callback -> process.storage.getSnapshots().readChunk(snapshot.id(), offset, 200, callback));
    }
}
