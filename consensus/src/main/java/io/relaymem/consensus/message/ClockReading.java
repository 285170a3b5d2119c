package io.relaymem.consensus.message;

/**
 * The sender's clocks when it sent a {@link Message.PeerReport}.
 *
 * @param clusterTimeMs {@link #NO_TIME} if the sender has no anchor
 * @param receiverIncarnation the receiver's process that the sender last heard from, or 0
 * @param receiverUptimeMs a lower bound on that process's uptime, from which it derives the report's maximum delay
 */
public record ClockReading(
        long uptimeMs, long clusterTimeMs, long wallClockMs, long receiverIncarnation, long receiverUptimeMs) {
    public static final long NO_TIME = Long.MIN_VALUE;
    public static final ClockReading NONE = new ClockReading(0, NO_TIME, 0, 0, 0);

    public boolean hasClusterTime() {
        return clusterTimeMs != NO_TIME;
    }
}
