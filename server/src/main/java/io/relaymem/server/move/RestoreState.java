package io.relaymem.server.move;

import org.jspecify.annotations.Nullable;

/**
 * How far a restored cluster of a fleet has checked its slots, as one node knows it.
 *
 * @param isUnconfirmed whether the node refuses data requests, because other clusters may own its slots by now
 * @param problem on the leader, why the check is being repeated
 * @param isLastWrite whether the entry that confirmed the slots is the last write
 */
public record RestoreState(boolean isUnconfirmed, @Nullable String problem, boolean isLastWrite) {
    public static final RestoreState NONE = new RestoreState(false, null, false);
}
