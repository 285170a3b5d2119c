package io.relaymem.server.connection;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Only the time in which the node runs counts towards a client's timeouts. */
class StallDetectorTest {
    @Test
    void excludesAPauseOfTheNode() {
        StallDetector stalls = new StallDetector(0);
        for (int second = 60; second <= 70; second++) {
            long nowNanos = SECONDS.toNanos(second);
            stalls.beginCheck(nowNanos);

            assertThat(stalls.isInputStalled(nowNanos)).isEqualTo(second == 70);
            assertThat(stalls.isOutputStalled(nowNanos)).isEqualTo(second == 70);
        }
    }
}
