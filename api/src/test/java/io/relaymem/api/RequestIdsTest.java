package io.relaymem.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the layout and the uniqueness of generated request ids. */
class RequestIdsTest {
    @Test
    void generatesVersion7WithTheTimestamp() {
        UUID id = UUID.fromString(RequestIds.generateId(1_800_000_000_123L, new SplittableRandom(1)));
        assertThat(id.version()).isEqualTo(7);
        assertThat(id.variant()).isEqualTo(2);
        assertThat(id.getMostSignificantBits() >>> 16).isEqualTo(1_800_000_000_123L);
    }

    @Test
    void generatesDistinctIds() {
        assertThat(Stream.generate(RequestIds::generateId)
                        .limit(20_000)
                        .distinct()
                        .count())
                .isEqualTo(20_000);
    }
}
