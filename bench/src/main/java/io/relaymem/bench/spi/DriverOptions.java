package io.relaymem.bench.spi;

/**
 * The settings of one generator thread's driver.
 *
 * @param connectionCount the thread's share of the connections
 * @param pipelineDepth the maximum number of unanswered requests on one connection
 * @param probes whether relaymem's Java client may confirm recalls by probes
 */
public record DriverOptions(int connectionCount, int pipelineDepth, boolean probes) {}
