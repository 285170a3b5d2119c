package io.relaymem.server.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.engine.move.MoveStatus;
import org.junit.jupiter.api.Test;

class MoveWarmupTest {
    @Test
    void warmupReachesTheFence() {
        assertThat(MoveWarmup.runMoves()).isEqualTo(MoveStatus.FENCED);
    }
}
