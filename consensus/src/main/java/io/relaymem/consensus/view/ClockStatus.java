package io.relaymem.consensus.view;

/**
 * How this node's wall clock relates to the cluster's time.
 *
 * @param offsetMs this node's wall clock minus the cluster time, or {@code clusterOffsetMs} while it has no anchor
 * @param clusterOffsetMs the replicated wall offset: the median wall clock minus the cluster time
 */
public record ClockStatus(long offsetMs, long clusterOffsetMs, boolean hasAnchor) {
    public static final ClockStatus INITIAL = new ClockStatus(0, 0, false);
}
