package io.relaymem.bench.run;

import io.relaymem.bench.spi.TargetFactory;
import io.relaymem.bench.workload.Workload;
import java.util.function.Consumer;

/** What all runs of one command have in common; {@code progress} receives a line for each step. */
public record RunSettings(
        TargetFactory targetFactory, Workload workload, long seed, int threadCount, Consumer<String> progress) {}
