package io.relaymem.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Checks the time slices of deferred tasks on a simulated clock. */
class DeferredTasksTest {
    private static final long TASK_NANOS = 100_000;

    private long nowNanos;
    private int finishedCount;
    private final DeferredTasks tasks = new DeferredTasks(() -> nowNanos);

    @Test
    void givesABacklogAThirdOfTheTimeAndIgnoresIdleTimeAndSinglePauses() {
        assertThat(tasks.runSlice()).isFalse();
        nowNanos += 1_000 * TASK_NANOS;
        for (int count = 0; count < 800; count++) {
            tasks.addTask(() -> {
                nowNanos += TASK_NANOS;
                finishedCount++;
            });
        }

        assertThat(tasks.runSlice()).isTrue();
        assertThat(finishedCount).isEqualTo(2);

        nowNanos += 20 * TASK_NANOS;
        assertThat(tasks.runSlice()).isTrue();
        assertThat(finishedCount).isEqualTo(2 + 2);

        nowNanos += 20 * TASK_NANOS;
        assertThat(tasks.runSlice()).isTrue();
        assertThat(finishedCount).isEqualTo(2 + 2 + 10);
    }
}
