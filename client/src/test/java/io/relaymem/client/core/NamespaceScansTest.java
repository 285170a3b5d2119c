package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamespaceScansTest {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final NamespaceScans scans = new NamespaceScans(0, 0);

    private static Call createCall(long deadlineNanos) {
        RecallRequest count = new RecallRequest.Count(new byte[] {'u'}, List.of(), null, RecallRequest.LINEARIZABLE);
        return new Call(count, 0, null, deadlineNanos, /* probes= */ false);
    }

    /** The nodes finish {@code scansPerSecond} in the order of arrival, and the client always has more. */
    @ParameterizedTest
    @ValueSource(ints = {10, 40, 200})
    void theLimitKeepsTheNodesQueueShortAndNotEmpty(int scansPerSecond) {
        Call call = createCall(Long.MAX_VALUE);
        scans.waitingCalls.add(call);
        ArrayDeque<Long> sendTimes = new ArrayDeque<>();

        for (long nowNanos = 0; nowNanos < 120 * SECOND_NANOS; nowNanos += SECOND_NANOS / scansPerSecond) {
            if (!sendTimes.isEmpty()) {
                long sentNanos = sendTimes.removeFirst();
                scans.removeAttempt();
                scans.recordScan(/* served= */ true, sentNanos, 2, nowNanos);
                if (nowNanos > 60 * SECOND_NANOS) {
                    assertThat(nowNanos - sentNanos).isBetween(SECOND_NANOS / 4, SECOND_NANOS);
                }
            }
            while (scans.canStart(call, nowNanos)) {
                scans.addAttempt();
                sendTimes.add(nowNanos);
            }
        }
    }

    @Test
    void aScanThatWouldMissItsDeadlineStartsOnlyAlone() {
        scans.recordScan(/* served= */ true, 0, 2, SECOND_NANOS / 2);
        Call urgent = createCall(SECOND_NANOS + SECOND_NANOS / 4);
        assertThat(scans.canStart(urgent, SECOND_NANOS)).isTrue();

        scans.addAttempt();

        assertThat(scans.canStart(urgent, SECOND_NANOS)).isFalse();
        assertThat(scans.canStart(createCall(2 * SECOND_NANOS), SECOND_NANOS)).isTrue();
    }
}
