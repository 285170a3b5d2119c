package io.relaymem.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Drives the controller with a simulated clock and 50,000 requests of one namespace in flight. */
class AdmissionControllerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long BUSY_NAMESPACE = 1;
    private static final long QUIET_NAMESPACE = 2;

    private final AdmissionController controller = new AdmissionController(0);
    private long nowNanos;

    @BeforeEach
    void fillQueue() {
        IntStream.range(0, 50_000).forEach(index -> controller.addRequest(BUSY_NAMESPACE));
    }

    @Test
    void admitsEverythingThroughAnElectionAndItsBurst() {
        serveRequests(1_000, 1);
        nowNanos += 500 * MILLISECOND;
        for (int delayMs = 500; delayMs > 0; delayMs -= 2) {
            serveRequests(1, delayMs);
            assertThat(admitRequest(BUSY_NAMESPACE, 2_000)).isTrue();
        }
    }

    @Test
    void refusesBusyConnectionsAndNamespacesFirst() {
        serveRequests(600, 150);
        assertThat(admitRequest(BUSY_NAMESPACE, 0)).isFalse();
        assertThat(admitRequest(QUIET_NAMESPACE, 2_000)).isFalse();
        assertThat(admitRequest(QUIET_NAMESPACE, 3)).isTrue();
    }

    @Test
    void shedsWhileEveryRequestTimesOut() {
        IntStream.range(0, 49_000).forEach(index -> controller.removeRequest(BUSY_NAMESPACE));
        controller.recordTimeout(1_400 * MILLISECOND, nowNanos);
        assertThat(admitRequest(BUSY_NAMESPACE, 2_000)).isTrue();
        nowNanos += 500 * MILLISECOND;
        controller.recordTimeout(1_400 * MILLISECOND, nowNanos);
        assertThat(admitRequest(BUSY_NAMESPACE, 2_000)).isFalse();

        serveRequests(1, 150);
        assertThat(admitRequest(BUSY_NAMESPACE, 2_000)).isTrue();
    }

    @Test
    void keepsEnoughRequestsInFlightForFullThroughput() {
        serveRequests(600, 150);
        IntStream.range(0, 40_000).forEach(index -> controller.removeRequest(BUSY_NAMESPACE));
        assertThat(admitRequest(BUSY_NAMESPACE, 2_000)).isTrue();
    }

    @Test
    void stopsSheddingAfterTheOverload() {
        serveRequests(600, 150);
        serveRequests(600, 1);
        assertThat(admitRequest(BUSY_NAMESPACE, 2_000)).isTrue();
    }

    private boolean admitRequest(long namespaceHash, int connectionInFlightCount) {
        return controller.admitRequest(namespaceHash, connectionInFlightCount, 64, nowNanos);
    }

    /** Serves 280,000 requests a second. */
    private void serveRequests(int durationMs, int delayMs) {
        for (int count = 0; count < 280 * durationMs; count++) {
            nowNanos += MILLISECOND / 280;
            controller.recordDelay(delayMs * MILLISECOND, nowNanos);
        }
    }
}
