package io.relaymem.api.probe;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The start of a node's report. One big-endian 64-bit index for each probed namespace follows it.
 *
 * @param contextHash covers the cluster, its history, the generations and the epoch; only equal ones count together
 * @param leader whether the indexes are those of the last committed writes, instead of the last durable ones
 * @param provisional whether the node sends another reply to the same recall
 */
public record ReportHeader(long contextHash, int nodeId, int nodeCount, boolean leader, boolean provisional) {
    public static final int ENCODED_BYTES = Long.BYTES + 3;
    public static final int MAX_NODE_COUNT = 7;

    /** The index for a namespace on which the node does not report. It confirms no result. */
    public static final long NO_INDEX = Long.MAX_VALUE;

    private static final int LEADER_FLAG = 1;
    private static final int PROVISIONAL_FLAG = 2;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    public ReportHeader {
        if (nodeId < 1 || nodeId > nodeCount || nodeCount > MAX_NODE_COUNT) {
            throw new IllegalArgumentException("expected 1 <= nodeId <= nodeCount <= %d, got nodeId=%d, nodeCount=%d"
                    .formatted(MAX_NODE_COUNT, nodeId, nodeCount));
        }
    }

    /** Returns the length of a report on {@code namespaceCount} namespaces. */
    public static int computeReportBytes(int namespaceCount) {
        return ENCODED_BYTES + namespaceCount * Long.BYTES;
    }

    /** Decodes the header of the report that starts at {@code reportOffset}. */
    public static ReportHeader decode(byte[] input, int reportOffset) {
        int flags = input[reportOffset + Long.BYTES + 2];
        return new ReportHeader(
                (long) LONG.get(input, reportOffset),
                input[reportOffset + Long.BYTES],
                input[reportOffset + Long.BYTES + 1],
                (flags & LEADER_FLAG) != 0,
                (flags & PROVISIONAL_FLAG) != 0);
    }

    /** Decodes the index for the probe's argument number {@code namespaceIndex}, counted from 0. */
    public static long decodeIndex(byte[] input, int reportOffset, int namespaceIndex) {
        return (long) LONG.get(input, reportOffset + computeReportBytes(namespaceIndex));
    }

    public byte[] encode() {
        byte[] output = new byte[ENCODED_BYTES];
        LONG.set(output, 0, contextHash);
        output[Long.BYTES] = (byte) nodeId;
        output[Long.BYTES + 1] = (byte) nodeCount;
        output[Long.BYTES + 2] = (byte) ((leader ? LEADER_FLAG : 0) | (provisional ? PROVISIONAL_FLAG : 0));
        return output;
    }

    public ReportHeader toProvisional() {
        return new ReportHeader(contextHash, nodeId, nodeCount, leader, true);
    }
}
