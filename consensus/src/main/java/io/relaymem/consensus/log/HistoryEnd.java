package io.relaymem.consensus.log;

import java.nio.ByteBuffer;

/**
 * Identifies all that a node has applied, by the last index and its {@link LeaderHistory} hash.
 *
 * @param controlIndex the last applied Raft entry before the fence; 0 once the fence is applied
 */
public record HistoryEnd(long clientIndex, long hash, long controlIndex, long controlHash) {
    public static final int ENCODED_BYTES = 4 * Long.BYTES;

    public void encode(ByteBuffer output) {
        output.putLong(clientIndex).putLong(hash).putLong(controlIndex).putLong(controlHash);
    }

    public static HistoryEnd decode(ByteBuffer input) {
        return new HistoryEnd(input.getLong(), input.getLong(), input.getLong(), input.getLong());
    }
}
