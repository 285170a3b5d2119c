package io.relaymem.simulator.request;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.relaymem.simulator.random.RandomConnections;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs random clients through the request path. The property {@code connections.seeds} sets the number of seeds. */
class RandomConnectionsTest {
    @Test
    void fixedSeedsPass() {
        LongStream.rangeClosed(1, Long.getLong("connections.seeds", 10))
                .forEach(seed -> assertThatCode(() -> RandomConnections.runSeed(seed, _ -> {}))
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }
}
