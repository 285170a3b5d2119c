package io.relaymem.bench.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.bench.workload.Workloads;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyStatesTest {
    @ParameterizedTest
    @ValueSource(longs = {1, (1L << 37) - 2, 443_000_000_000_000L, (1L << 53) - 10})
    void indexesOfAnyWidthAreExact(long firstIndex) {
        KeyStates states = Dataset.create(Workloads.loadWorkload("steady", Map.of(), null), 1, "test-")
                .states();
        for (int key = 0; key < 2; key++) {
            states.tryBeginWrite(key, 0, true);
            states.commitWrite(0, key, firstIndex + 5L * key);
        }

        assertThat(KeyStates.getIndex(states.getState(0), states.getAcknowledgedIndex(0)))
                .isEqualTo(firstIndex);
        assertThat(KeyStates.getIndex(states.getState(1), states.getAcknowledgedIndex(0)))
                .isEqualTo(firstIndex + 5);
        assertThat(KeyStates.getIndex(states.getState(2), states.getAcknowledgedIndex(0)))
                .isZero();
    }
}
