package io.relaymem.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThrottledFileTest {
    private static final int FILE_BYTES = (3 << 20) + 5;

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 100, 1 << 20, FILE_BYTES - 1, FILE_BYTES, FILE_BYTES + 1})
    void truncationInStepsKeepsExactlyTheRequestedPrefix(int size, @TempDir Path directory) throws IOException {
        byte[] content = new byte[FILE_BYTES];
        new SplittableRandom(1).nextBytes(content);
        Path path = Files.write(directory.resolve("part"), content);

        try (DiskFile file = new LocalDisk().openFile(path, OpenMode.BULK)) {
            file.truncate(size);
        }

        assertThat(path).hasBinaryContent(Arrays.copyOf(content, Math.min(size, FILE_BYTES)));
    }
}
