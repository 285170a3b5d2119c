package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProbeBackoffTest {
    @ParameterizedTest
    @CsvSource({"50, false, false", "20, false, true", "20, true, false", "5, true, true"})
    void suspendsProbesTemporarilyAboveAFailureRate(int failurePeriod, boolean isNetworkSlow, boolean expected) {
        ProbeBackoff backoff = new ProbeBackoff(0);

        for (int index = 0; index < 3 * ProbeBackoff.WINDOW_SIZE; index++) {
            backoff.recordResult(index % failurePeriod != 0, isNetworkSlow, 0);
        }

        assertThat(backoff.isSuspended(ProbeBackoff.SUSPENSION_NANOS - 1)).isEqualTo(expected);
        assertThat(backoff.isSuspended(ProbeBackoff.SUSPENSION_NANOS)).isFalse();
    }
}
