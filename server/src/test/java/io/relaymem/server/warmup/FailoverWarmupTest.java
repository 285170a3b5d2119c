package io.relaymem.server.warmup;

import static io.relaymem.server.warmup.FailoverWarmupTrigger.MIN_ENTRIES_PER_SECOND;
import static io.relaymem.server.warmup.FailoverWarmupTrigger.START_DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.config.NodeConfig;
import io.relaymem.server.request.RequestCounters;
import io.relaymem.server.status.StatusSource;
import io.relaymem.server.testing.TestConfigs;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FailoverWarmupTest {
    /** The warm-up throws unless the handoff and the election succeed. */
    @Test
    void commitsEnoughWritesForTheOptimizingCompilerWithoutUsingTheNode(@TempDir Path directory) throws Exception {
        NodeConfig config = TestConfigs.createConfigs(directory, 1, 10).getFirst();
        StatusSource statusSource = Reflection.newProxy(StatusSource.class, (_, method, _) -> {
            assertThat(method.getName()).isEqualTo("getConfig");
            return config;
        });

        RequestCounters counters = FailoverWarmup.runWarmup(statusSource);

        assertThat(counters.getSuccessCount(RequestKind.REMEMBER)).isGreaterThan(15_000);
        assertThat(counters.getSuccessCount(RequestKind.FORGET)).isGreaterThan(15_000);
        assertThat(config.dataDir()).doesNotExist();
    }

    @Test
    void startsOnceAfterTheDelayAndOnlyUnderManyWrites() {
        assertThat(listStartSeconds(MIN_ENTRIES_PER_SECOND))
                .containsExactly(TimeUnit.NANOSECONDS.toSeconds(START_DELAY_NANOS));
        assertThat(listStartSeconds(MIN_ENTRIES_PER_SECOND - 1)).isEmpty();
    }

    private static List<Long> listStartSeconds(long entriesPerSecond) {
        List<Long> startSeconds = new ArrayList<>();
        long[] second = {0};
        FailoverWarmupTrigger trigger = new FailoverWarmupTrigger(() -> startSeconds.add(second[0]), 0);
        for (; second[0] < 60; second[0]++) {
            trigger.recordAppliedIndex(1_000_000 + second[0] * entriesPerSecond, TimeUnit.SECONDS.toNanos(second[0]));
        }
        return startSeconds;
    }
}
