package io.relaymem.bench.measure;

import io.relaymem.bench.delay.PacketCounts;

/**
 * Resource counters at one time, or their increase over an interval.
 *
 * @param machineCpuSeconds the time of all CPUs, idle or not
 * @param busyCpuSeconds the CPU time of all processes and the kernel
 * @param targetResidentBytes the sum over the target's processes; for an interval, the value at its end
 * @param gcPauseCount the generator's garbage collection pauses
 */
public record ResourceUsage(
        double targetCpuSeconds,
        double generatorCpuSeconds,
        double machineCpuSeconds,
        double busyCpuSeconds,
        double stolenCpuSeconds,
        long targetResidentBytes,
        long generatorResidentBytes,
        long gcPauseCount,
        long gcPauseMs,
        PacketCounts packets) {
    public ResourceUsage subtractUsage(ResourceUsage earlier) {
        return new ResourceUsage(
                targetCpuSeconds - earlier.targetCpuSeconds,
                generatorCpuSeconds - earlier.generatorCpuSeconds,
                machineCpuSeconds - earlier.machineCpuSeconds,
                busyCpuSeconds - earlier.busyCpuSeconds,
                stolenCpuSeconds - earlier.stolenCpuSeconds,
                targetResidentBytes,
                generatorResidentBytes,
                gcPauseCount - earlier.gcPauseCount,
                gcPauseMs - earlier.gcPauseMs,
                packets.subtractCounts(earlier.packets));
    }

    public double computeStealPercent() {
        return 100 * stolenCpuSeconds / machineCpuSeconds;
    }

    /** Returns the share of the machine that neither the target nor the generator used, and that was not idle. */
    public double computeOtherCpuPercent() {
        return 100 * Math.max(0, busyCpuSeconds - targetCpuSeconds - generatorCpuSeconds) / machineCpuSeconds;
    }
}
