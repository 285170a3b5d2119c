package io.relaymem.server.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.config.FleetMembership;
import io.relaymem.config.SlotRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Edits the fleet file of a running node. */
class FleetFileReaderTest {
    @TempDir
    private Path directory;

    private int writeCount;

    @Test
    void adoptsNewAddressesButNeitherMovedSlotsNorAnInvalidFile() throws IOException {
        FleetFileReader reader = createReader(writeFleetFile(99, "127.0.0.2"));
        assertThat(reader.readIfModified()).isEmpty();

        writeFleetFile(50, "127.0.0.2");
        assertThat(reader.readIfModified()).isEmpty();
        writeFleetFile(99, "not a host");
        assertThat(reader.readIfModified()).isEmpty();
        writeFleetFile(99, "127.0.0.3");
        assertThat(reader.readIfModified()
                        .map(map -> map.clusters().getLast().getNode(1).host()))
                .contains("127.0.0.3");
    }

    @Test
    void adoptsAFileThatBecomesReadableWithoutANewModificationTime() throws IOException {
        FleetFileReader reader = createReader(writeFleetFile(99, "127.0.0.2"));
        FileTime modificationTime = Files.getLastModifiedTime(writeFleetFile(99, "not a host"));
        assertThat(reader.readIfModified()).isEmpty();

        Files.setLastModifiedTime(writeFleetFile(99, "127.0.0.3"), modificationTime);

        assertThat(reader.readIfModified()).isPresent();
    }

    @Test
    void refusesToStartWithMovedSlots() {
        assertThatThrownBy(() -> createReader(writeFleetFile(50, "127.0.0.2")))
                .hasMessageContaining("gives cluster c1 the slots [0-50], but fleet.slots is [0-99]");
    }

    private static FleetFileReader createReader(Path file) {
        return new FleetFileReader("c1", new FleetMembership(file, List.of(new SlotRange(0, 99))));
    }

    private Path writeFleetFile(int lastOwnSlot, String otherHost) throws IOException {
        Path file = Files.writeString(
                directory.resolve("fleet.json"), """
                {"clusters": [
                  {"name": "c1", "slots": [[0, %d]],
                   "nodes": [{"id": 1, "host": "127.0.0.1", "resp_port": 1, "http_port": 2, "peer_port": 3}]},
                  {"name": "c2", "slots": [[%d, 16383]],
                   "nodes": [{"id": 1, "host": "%s", "resp_port": 1, "http_port": 2, "peer_port": 3}]}]}
                """.formatted(lastOwnSlot, lastOwnSlot + 1, otherHost));
        return Files.setLastModifiedTime(file, FileTime.from(++writeCount, TimeUnit.SECONDS));
    }
}
