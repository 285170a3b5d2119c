package io.relaymem.server.health;

/**
 * Counters of the process's access to CPUs, or their differences over an interval.
 *
 * @param pausedNanos the time for which the whole process did not run, apart from garbage collection
 * @param processNanos the CPU time of all threads
 * @param waitNanos the time that the replica's thread spent in a run queue
 * @param waitCount how often that thread was scheduled
 */
record CpuSample(long elapsedNanos, long pausedNanos, long processNanos, long waitNanos, long waitCount) {
    CpuSample subtract(CpuSample earlier) {
        return new CpuSample(
                elapsedNanos - earlier.elapsedNanos,
                pausedNanos - earlier.pausedNanos,
                processNanos - earlier.processNanos,
                waitNanos - earlier.waitNanos,
                waitCount - earlier.waitCount);
    }
}
