package io.relaymem.storage.compat;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.log.LeaderHistory;
import io.relaymem.consensus.port.CompactionStore;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.snapshot.SnapshotManifest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class MetadataConverterTest {
    @Test
    void witnessWithoutADiskGenerationGetsZero() {
        assertThat(MetadataConverter.convertWitness(createPayload(1, 2))).isEqualTo(createPayload(1, 2, 0));
        assertThat(MetadataConverter.convertWitness(createPayload(1, 2, 3))).isEqualTo(createPayload(1, 2, 3));
    }

    @Test
    void compactionManifestKeepsItsQuarantineAgeOnlyIfItHasAnUptime() {
        assertThat(MetadataConverter.convertCompactionManifest(createPayload(1, 2)))
                .isEqualTo(createPayload(1, CompactionStore.NO_TIME, 0, 0, 0));
        assertThat(MetadataConverter.convertCompactionManifest(createPayload(1, 2, 3, 4)))
                .isEqualTo(createPayload(1, 2, 3, 4, 0));
        assertThat(MetadataConverter.convertCompactionManifest(createPayload(1, 2, 3, 4, 5)))
                .isEqualTo(createPayload(1, 2, 3, 4, 5));
    }

    @Test
    void snapshotManifestWithoutATagGetsTheInitialHistory() {
        ByteBuffer converted = MetadataConverter.convertSnapshotManifest(createPayload(1, 2));

        assertThat(converted.getLong()).isEqualTo(SnapshotManifest.FORMAT_TAG);
        assertThat(LeaderHistory.decode(converted)).isEqualTo(LeaderHistory.INITIAL);
        assertThat(converted).isEqualTo(createPayload(1, 2));
        assertThat(MetadataConverter.convertSnapshotManifest(createPayload(SnapshotManifest.FORMAT_TAG, 2)))
                .isEqualTo(createPayload(SnapshotManifest.FORMAT_TAG, 2));
    }

    /** A payload follows its file's envelope, so its position is above 0. */
    private static ByteBuffer createPayload(long... fields) {
        ByteBuffer payload = Buffers.allocate(1 + fields.length * Long.BYTES).position(1);
        Arrays.stream(fields).forEach(payload::putLong);
        return payload.position(1);
    }
}
