package io.relaymem.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.server.testing.TestConfigs;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the limits on large replies that are encoded at the same time. */
class ReplyReservationTest {
    private final ClientBudget budget;
    private final int halfBudgetBytes;

    ReplyReservationTest(@TempDir Path directory) {
        budget = new ClientBudget(
                TestConfigs.createConfigs(directory, 1, 1).getFirst().settings());
        halfBudgetBytes = Math.toIntExact(-budget.getExcessBufferedBytes() / 2);
    }

    @Test
    void exactlyOneOfTwoGrowingRepliesExceedsTheBudget() {
        ReplyReservation first = createReservation();
        ReplyReservation second = createReservation();
        assertThat(first.tryReserveBytes(halfBudgetBytes - 1)).isTrue();
        assertThat(second.tryReserveBytes(halfBudgetBytes)).isTrue();

        assertThat(first.tryReserveBytes(halfBudgetBytes)).isFalse();
        assertThat(second.tryReserveBytes(3 * halfBudgetBytes)).isTrue();

        first.releaseBytes();
        assertThat(createReservation().tryReserveBytes(1)).isFalse();
        second.releaseBytes();
        assertThat(createReservation().tryReserveBytes(1)).isTrue();
    }

    @Test
    void unsentRepliesCountToo() {
        budget.addBufferedBytes(halfBudgetBytes);

        assertThat(createReservation().tryReserveBytes(1)).isFalse();
    }

    private ReplyReservation createReservation() {
        return new ReplyReservation(budget);
    }
}
