package io.relaymem.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuClaimsTest {
    private static final BitSet THREE_CPUS = BitSet.valueOf(new long[] {0b111});

    @TempDir
    private Path directory;

    @Test
    void claimExcludesOtherProcessesUntilItExpires() throws IOException {
        CpuClaims first = new CpuClaims(directory.resolve("claims"));
        CpuClaims second = new CpuClaims(directory.resolve("claims"));

        assertThat(first.tryClaim(1, 1)).isTrue();
        first.renewClaim(1, 100);

        assertThat(second.findFreeCpus(THREE_CPUS, CpuClaims.CLAIM_NANOS).stream())
                .containsExactly(0, 2);
        assertThat(second.tryClaim(1, CpuClaims.CLAIM_NANOS + 99)).isFalse();
        assertThat(second.tryClaim(1, CpuClaims.CLAIM_NANOS + 100)).isTrue();
    }

    @Test
    void concurrentClaimsHaveOneWinnerPerCpu() throws IOException {
        CpuClaims claims = new CpuClaims(directory.resolve("claims"));

        assertThat(IntStream.range(0, 100_000)
                        .parallel()
                        .filter(attempt -> claims.tryClaim(attempt % 1_000, 1))
                        .count())
                .isEqualTo(1_000);
    }

    @Test
    void refusesAFileThatOtherUsersCanWrite() throws IOException {
        Path file = Files.createFile(directory.resolve("claims"));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw-rw-"));

        assertThatThrownBy(() -> new CpuClaims(file)).hasMessageContaining("mode 600");
        assertThat(file).isEmptyFile();
    }
}
