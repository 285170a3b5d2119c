package io.relaymem.bench.spi;

import java.util.List;
import java.util.function.ToIntFunction;

/**
 * How a target of several clusters divides the namespaces.
 *
 * @param clusterIndexFunction maps a namespace to the index of its cluster in {@code clusterNames}
 */
public record Sharding(List<String> clusterNames, ToIntFunction<byte[]> clusterIndexFunction) {}
