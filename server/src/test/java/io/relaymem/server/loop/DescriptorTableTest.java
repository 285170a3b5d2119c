package io.relaymem.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class DescriptorTableTest {
    @Test
    void growsTheKernelTable() throws IOException {
        DescriptorTable.reserveDescriptors(4_000);

        assertThat(Files.readAllLines(Path.of("/proc/self/status")))
                .filteredOn(line -> line.startsWith("FDSize:"))
                .singleElement()
                .matches(line -> Integer.parseInt(line.replaceAll("\\D", "")) >= 4_000);
    }
}
