package io.relaymem.server.peer;

import io.relaymem.consensus.message.MessageCodec;
import io.relaymem.consensus.view.NodeVersions;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.UUID;

/**
 * The first frame in each direction of a peer connection. A random nonce follows these fields, and then the highest
 * cluster version of the build, which release 1da26b19 omits and ignores.
 *
 * @param nodeCount the number of nodes with which the cluster was created
 * @param receiverGeneration the highest generation number of the receiver's node id that the sender knows
 */
record PeerHello(
        UUID clusterId,
        int nodeCount,
        int dimension,
        int sender,
        int senderGeneration,
        int receiver,
        int receiverGeneration,
        TrafficClass trafficClass) {
    private static final int MAGIC = 0x524D_5052; // "RMPR"
    private static final int TRANSPORT_VERSION = 3;
    private static final int NONCE_BYTES = 16;
    private static final int ENCODED_BYTES = 10 * Integer.BYTES + 2 * Long.BYTES + NONCE_BYTES;

    PeerHello withReceiverGenerationAtLeast(int generation) {
        return new PeerHello(
                clusterId,
                nodeCount,
                dimension,
                sender,
                senderGeneration,
                receiver,
                Math.max(receiverGeneration, generation),
                trafficClass);
    }

    byte[] encodeWithNonce(SecureRandom random, int diskVersion) {
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        byte[] frame = new byte[ENCODED_BYTES + Integer.BYTES];
        ByteBuffer.wrap(frame)
                .putInt(MAGIC)
                .putInt(TRANSPORT_VERSION)
                .putInt(MessageCodec.getFormatVersion(diskVersion))
                .putLong(clusterId.getMostSignificantBits())
                .putLong(clusterId.getLeastSignificantBits())
                .putInt(nodeCount)
                .putInt(dimension)
                .putInt(sender)
                .putInt(senderGeneration)
                .putInt(receiver)
                .putInt(receiverGeneration)
                .putInt(trafficClass.ordinal())
                .put(nonce)
                .putInt(NodeVersions.NEWEST_VERSION);
        return frame;
    }

    /** Throws {@link IllegalArgumentException} if {@code frame} is malformed or of another version. */
    static PeerHello decodeFrame(byte[] frame) {
        ByteBuffer input = ByteBuffer.wrap(frame);
        if (frame.length < ENCODED_BYTES || input.getInt() != MAGIC) {
            throw new IllegalArgumentException("the remote end does not use the peer protocol");
        }
        requireEqual("transport version", TRANSPORT_VERSION, input.getInt());
        int formatVersion = input.getInt();
        int maxFormatVersion = MessageCodec.getFormatVersion(NodeVersions.NEWEST_VERSION);
        if (formatVersion < MessageCodec.VERSION || formatVersion > maxFormatVersion) {
            throw new IllegalArgumentException("the peer's message format version is %d, expected %d to %d"
                    .formatted(formatVersion, MessageCodec.VERSION, maxFormatVersion));
        }
        return new PeerHello(
                new UUID(input.getLong(), input.getLong()),
                input.getInt(),
                input.getInt(),
                input.getInt(),
                input.getInt(),
                input.getInt(),
                input.getInt(),
                TrafficClass.values()[Math.clamp(input.getInt(), 0, TrafficClass.ENTRIES.ordinal())]);
    }

    /** Returns the highest cluster version that the sender of the well-formed {@code frame} supports. */
    static int readMaxClusterVersion(byte[] frame) {
        return frame.length < ENCODED_BYTES + Integer.BYTES
                ? NodeVersions.FIRST_VERSION
                : ByteBuffer.wrap(frame).getInt(ENCODED_BYTES);
    }

    /** Throws {@link IllegalArgumentException} unless {@code remote} is the counterpart of this hello. */
    void checkCounterpart(PeerHello remote) {
        requireEqual("cluster_id", clusterId, remote.clusterId);
        requireEqual("node count", nodeCount, remote.nodeCount);
        requireEqual("dimension", dimension, remote.dimension);
        requireEqual("node_id", receiver, remote.sender);
        requireEqual("id for this node", sender, remote.receiver);
        requireEqual("traffic class", trafficClass, remote.trafficClass);
    }

    private static void requireEqual(String name, Object expected, Object actual) {
        if (!expected.equals(actual)) {
            throw new IllegalArgumentException("the peer's %s is %s, expected %s".formatted(name, actual, expected));
        }
    }
}
