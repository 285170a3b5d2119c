package io.relaymem.bench.spi;

import io.relaymem.bench.workload.Workload;

/** Starts the system under test. A rate search calls it once for each run whose events change the system. */
public interface TargetFactory {
    /** Returns a system that serves requests and has room for the data of {@code workload}, on {@code cpus}. */
    Target start(Workload workload, CpuAssignment cpus);
}
