package io.relaymem.consensus.message;

/**
 * The timestamps from which the receiver of a {@link Message.PeerReport} measures the round trip to its sender.
 *
 * @param sentNanos the sender's monotonic time
 * @param receiverIncarnation the receiver's process that the sender last heard from, or 0
 * @param receiverNanos that process's last {@code sentNanos}, plus the time since the sender received it
 */
public record TimestampEcho(long sentNanos, long receiverIncarnation, long receiverNanos) {
    public static final TimestampEcho NONE = new TimestampEcho(0, 0, 0);
}
