package io.relaymem.client;

import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.ClusterLayout.SlotRange;
import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's answer to a request across namespaces.
 *
 * @param slots those that the answer covers; null if the cluster has never taken part in a move
 */
record ClusterResult(Object result, @Nullable List<SlotRange> slots, InetSocketAddress source) {
    /** {@code cluster} is the one that was asked. */
    BitSet getCoveredSlots(ClusterLayout cluster) {
        return SlotRange.toBitSet(Objects.requireNonNullElse(slots, cluster.slots()));
    }
}
