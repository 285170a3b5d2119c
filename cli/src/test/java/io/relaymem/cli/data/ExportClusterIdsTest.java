package io.relaymem.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportClusterIdsTest {
    @Test
    void oneRestoredClusterMakesAFleetAnother(@TempDir Path directory) throws IOException {
        Path file = Files.createFile(directory.resolve("export.jsonl"));
        ExportClusterIds.recordIds(file, Map.of("c1", "first", "c2", "second"));

        assertThat(ExportClusterIds.namesAnotherCluster(file, Map.of("c1", "restored", "c2", "second")))
                .isTrue();
        assertThat(ExportClusterIds.namesAnotherCluster(file, Map.of("c2", "second")))
                .isFalse();
    }
}
