package io.relaymem.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PauseAnnouncerTest {
    @ParameterizedTest
    @CsvSource({"true, set pause cleared", "false, pause"})
    void onlyALeaderAnnouncesItsPause(boolean isLeader, String expectedSteps) {
        List<String> steps = new ArrayList<>();

        new PauseAnnouncer(() -> isLeader, isSet -> steps.add(isSet ? "set" : "cleared"))
                .execute(() -> steps.add("pause"));

        assertThat(steps).containsExactly(expectedSteps.split(" "));
    }
}
