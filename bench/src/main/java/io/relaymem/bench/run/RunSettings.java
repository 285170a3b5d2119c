package io.relaymem.bench.run;

import io.relaymem.bench.spi.CpuAssignment;
import io.relaymem.bench.spi.TargetFactory;
import io.relaymem.bench.workload.Workload;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What all runs of one command have in common.
 *
 * @param delayed whether loopback traffic has an added round trip
 * @param startTime when the timed part must start, or null for as soon as possible
 * @param progress receives a line for each step
 */
public record RunSettings(
        TargetFactory targetFactory,
        Workload workload,
        long seed,
        int threadCount,
        CpuAssignment cpus,
        boolean delayed,
        @Nullable Instant startTime,
        Consumer<String> progress) {}
