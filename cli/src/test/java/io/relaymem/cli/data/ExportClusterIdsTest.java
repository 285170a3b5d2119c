package io.relaymem.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportClusterIdsTest {
    @Test
    void oneRestoredClusterMakesAFleetAnother(@TempDir Path directory) throws IOException {
        Path file = Files.createFile(directory.resolve("export.jsonl"));
        ExportClusterIds.recordIds(file, Map.of(0, "first", 8192, "second"));

        assertThat(ExportClusterIds.namesAnotherCluster(file, slot -> slot == 0 ? "restored" : "second"))
                .isTrue();
        assertThat(ExportClusterIds.namesAnotherCluster(file, slot -> slot == 0 ? "first" : "second"))
                .isFalse();
    }

    @Test
    void clusterThatIsStartingIsComparedOnceItAnswers(@TempDir Path directory) throws IOException {
        Path file = Files.createFile(directory.resolve("export.jsonl"));
        ExportClusterIds.recordIds(file, Map.of(0, "first", 8192, "second"));
        AtomicBoolean hasStarted = new AtomicBoolean();
        ClusterIds clusterIds = new ClusterIds(_ -> 0, slot -> {
            if (slot != 0 && !hasStarted.getAndSet(true)) {
                throw new RequestException(ErrorCode.NO_QUORUM, "starting");
            }
            return slot == 0 ? "first" : "restored";
        });

        assertThat(ExportClusterIds.namesAnotherCluster(file, clusterIds::getId))
                .isTrue();
    }
}
