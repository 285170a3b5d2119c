package io.relaymem.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.server.testing.Conditions;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Checks that nothing runs on a loop after an exception has left its state undefined. */
class IoLoopTest {
    @Test
    void reportsAFailedTaskAndRunsNoLaterOne() throws InterruptedException {
        BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
        AtomicInteger laterTaskCount = new AtomicInteger();
        IoLoop loop = new IoLoop("test", fatalErrors::add);
        loop.execute(() -> {
            throw new IllegalStateException("injected failure");
        });
        loop.execute(laterTaskCount::incrementAndGet);
        loop.start(() -> Long.MAX_VALUE);

        assertThat(Conditions.takeNext(fatalErrors)).hasMessage("injected failure");
        loop.stop();
        assertThat(laterTaskCount).hasValue(0);
    }
}
