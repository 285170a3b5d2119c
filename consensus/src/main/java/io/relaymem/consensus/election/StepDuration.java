package io.relaymem.consensus.election;

import io.relaymem.consensus.state.RoundTrips;
import io.relaymem.consensus.state.SyncQueue;

/**
 * The measured duration of the steps of an election, by which its fixed timeouts are extended.
 *
 * @param maxNanos the limit of each estimate, so that one stall does not delay later elections
 */
public record StepDuration(RoundTrips roundTrips, SyncQueue syncQueue, long maxNanos) {
    /** A round needs two fsyncs and two round trips. Its timeout allows twice that. */
    private static final int TIMEOUT_STEP_COUNT = 4;

    /** Returns the time for a request and a majority's replies. */
    long getRoundTripNanos() {
        return Math.min(roundTrips.getMajorityNanos(), maxNanos);
    }

    /** Returns that time if the replies wait for an fsync. This node's disk stands for those of its peers. */
    long getDurableRoundTripNanos() {
        return Math.min(roundTrips.getMajorityNanos() + syncQueue.getSyncDurationNanos(), maxNanos);
    }

    /** Returns the time that a timeout adds for one {@link QuorumRound}. */
    long getRoundAllowanceNanos() {
        return TIMEOUT_STEP_COUNT * getDurableRoundTripNanos();
    }
}
