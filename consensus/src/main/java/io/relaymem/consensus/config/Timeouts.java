package io.relaymem.consensus.config;

/**
 * When the protocol tries something. No value affects safety.
 *
 * @param heartbeatNanos the interval between a leader's heartbeats, and between retransmissions
 * @param electionNanos the silence after which a Raft follower campaigns, until it has measured its leader
 * @param leaseNanos the duration of a legacy lease
 * @param holdNanos how long a write waits for a leader, and a recall for its barrier
 * @param unverifiedDelayNanos how long an unverified node acts as stale after its start
 * @param migrationNanos how long a migration step may take
 * @param exclusionNanos the silence after which the leader excludes a voter; longer than a restart, because each change delays recalls
 */
public record Timeouts(
        long heartbeatNanos,
        long electionNanos,
        long leaseNanos,
        long holdNanos,
        long unverifiedDelayNanos,
        long migrationNanos,
        long exclusionNanos) {
    private static final long MILLISECOND = 1_000_000;

    public static Timeouts createDefault(long leaseMs) {
        return new Timeouts(
                60 * MILLISECOND,
                300 * MILLISECOND,
                leaseMs * MILLISECOND,
                1_000 * MILLISECOND,
                5_000 * MILLISECOND,
                15_000 * MILLISECOND,
                20_000 * MILLISECOND);
    }

    public Timeouts withExclusionNanos(long value) {
        return new Timeouts(
                heartbeatNanos, electionNanos, leaseNanos, holdNanos, unverifiedDelayNanos, migrationNanos, value);
    }

    /** Returns how long an acknowledgement or a peer's report counts as recent, and how long an fsync may take. */
    public long getContactNanos() {
        return 3 * electionNanos;
    }
}
