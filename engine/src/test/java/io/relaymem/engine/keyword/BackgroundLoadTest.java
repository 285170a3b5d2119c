package io.relaymem.engine.keyword;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackgroundLoadTest {
    @Test
    void deadlineEndsTheWaitButNotTheLoad() {
        CompletableFuture<String> value = new CompletableFuture<>();
        AtomicInteger loadCount = new AtomicInteger();
        BackgroundLoad<String> load = new BackgroundLoad<>("test-load", () -> {
            loadCount.incrementAndGet();
            return value.join();
        });

        assertThatThrownBy(() -> load.waitForValue(() -> {
                    throw new IllegalStateException("deadline");
                }))
                .hasMessage("deadline");
        assertThat(load.isLoaded()).isFalse();
        value.complete("tables");

        assertThat(load.waitForValue(() -> {})).isEqualTo("tables");
        assertThat(loadCount).hasValue(1);
    }
}
