package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowNamespacesTest {
    private static final long LOSS_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    @ParameterizedTest
    @CsvSource({"-60, false", "10, false", "300, true"})
    void aScanThatMayHaveWaitedForAnElectionMakesNoNamespaceSlow(long msSinceLoss, boolean expected) {
        SlowNamespaces namespaces = new SlowNamespaces(List.of(), new HedgePolicy(), 0);
        RecallRequest count = new RecallRequest.Count(new byte[] {'u'}, List.of(), null, RecallRequest.LINEARIZABLE);
        Call call = new Call(count, 0, null, 0, /* probes= */ false);
        long sentNanos = LOSS_NANOS + TimeUnit.MILLISECONDS.toNanos(msSinceLoss);

        namespaces.recordConnectionLoss(LOSS_NANOS);
        namespaces.recordAttempt(
                new Attempt(call, sentNanos), LATENCY_NANOS, /* served= */ true, sentNanos + LATENCY_NANOS);

        assertThat(namespaces.isSlow(call)).isEqualTo(expected);
    }
}
