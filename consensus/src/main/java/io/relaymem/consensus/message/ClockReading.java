package io.relaymem.consensus.message;

/**
 * The sender's clocks when it sent a {@link Message.PeerReport}.
 *
 * @param clusterTimeMs {@link #NO_TIME} if the sender has no anchor
 * @param receiverIncarnation the receiver's process that the sender last heard from, or 0
 * @param receiverUptimeMs a lower bound on that process's uptime, from which it derives the report's maximum delay
 * @param receiverBootTimeMs the {@link #getBootTimeMs} of that process's last reading
 */
public record ClockReading(
        long uptimeMs,
        long clusterTimeMs,
        long wallClockMs,
        long receiverIncarnation,
        long receiverUptimeMs,
        long receiverBootTimeMs) {
    public static final long NO_TIME = Long.MIN_VALUE;
    public static final ClockReading NONE = new ClockReading(0, NO_TIME, 0, 0, 0, 0);

    public boolean hasClusterTime() {
        return clusterTimeMs != NO_TIME;
    }

    /** Returns the wall clock minus the uptime. A step of the former changes it, and so does a freeze of the latter. */
    public long getBootTimeMs() {
        return wallClockMs - uptimeMs;
    }
}
