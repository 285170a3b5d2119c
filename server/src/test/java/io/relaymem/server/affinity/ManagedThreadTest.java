package io.relaymem.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every thread of a starting node runs on the free CPUs, and afterwards on those of its role. */
final class ManagedThreadTest {
    private final BitSet allowedCpus = SchedulerCalls.getCpus(SchedulerCalls.FIRST_THREAD_ID);
    private final BitSet freeCpus = allowedCpus.get(0, allowedCpus.nextSetBit(0) + 1);

    @ParameterizedTest
    @CsvSource({"replica, false", "wal-1, false", "overflow-1, true"})
    void threadUsesFreeCpusWhileStarting(String threadName, boolean staysOnFreeCpus, @TempDir Path directory)
            throws Exception {
        CpuClaims claims = new CpuClaims(directory.resolve("claims"));
        FutureTask<BitSet> cpusAfterStart = new FutureTask<>(() -> runStart(claims));
        Thread.ofPlatform().name(threadName).start(cpusAfterStart);

        assertThat(cpusAfterStart.get()).isEqualTo(staysOnFreeCpus ? freeCpus : allowedCpus);
    }

    private BitSet runStart(CpuClaims claims) throws IOException {
        int threadId = Integer.parseInt(Files.readSymbolicLink(Path.of("/proc/thread-self"))
                .getFileName()
                .toString());
        ManagedThread thread = new ManagedThread(threadId, claims);
        thread.updateAffinity(createCpus(/* starting= */ true));
        assertThat(SchedulerCalls.getCpus(threadId)).isEqualTo(freeCpus);
        thread.updateAffinity(createCpus(/* starting= */ false));
        return SchedulerCalls.getCpus(threadId);
    }

    private ManagedThread.Cpus createCpus(boolean starting) {
        return new ManagedThread.Cpus(
                allowedCpus, freeCpus, new BitSet(), /* oversubscribed= */ true, /* hasBacklog= */ false, starting);
    }
}
