package io.relaymem.server.fleet;

import com.google.common.hash.Hashing;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.server.zone.Zones;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The query for the role of another cluster's node, or its reply. Both have the same size, so that a forged source
 * address amplifies no traffic.
 *
 * @param role the queried node's role, or null in a query
 * @param lookupId a random number that the reply repeats
 * @param nodeId the queried node
 * @param epoch in a query, the hash of the queried cluster's name, or 0 from a cluster of the fleet that still runs c1a6d1b
 */
record RoleDatagram(@Nullable Role role, long lookupId, int nodeId, long epoch, int unavailableNodeMask) {
    static final int BYTE_COUNT = 4 + 2 * Long.BYTES;

    private static final byte VERSION = 2;
    private static final byte QUERY_CODE = -1;
    private static final List<Role> ROLES_BY_CODE = List.of(Role.NOT_SERVING, Role.SERVING, Role.LEADER);

    /** What a node can do for a client, in ascending order of preference. */
    enum Role {
        NOT_SERVING,
        SERVING,
        LEADER
    }

    static RoleDatagram createQuery(long lookupId, String clusterName, int nodeId) {
        return new RoleDatagram(null, lookupId, nodeId, hashClusterName(clusterName), 0);
    }

    /** Returns false if this query is meant for another node, which had the receiver's address earlier. */
    boolean isAddressedTo(String clusterName, int receiverId) {
        return nodeId == receiverId && (epoch == 0 || epoch == hashClusterName(clusterName));
    }

    /** Nodes in drained zones are reported as unavailable, so that the other clusters' topology replies omit them. */
    RoleDatagram createReply(ClusterView view, Zones zones) {
        Role followerRole = view.servesRecalls() ? Role.SERVING : Role.NOT_SERVING;
        return new RoleDatagram(
                view.acceptsWrites() ? Role.LEADER : followerRole,
                lookupId,
                nodeId,
                view.epoch(),
                view.unavailableNodeMask() | zones.computeDrainedNodeMask());
    }

    /** Returns the content of {@code input}, or null if it is not a datagram of this version. */
    static @Nullable RoleDatagram decodeBytes(ByteBuffer input) {
        if (input.remaining() != BYTE_COUNT || input.get() != VERSION) {
            return null;
        }
        byte code = input.get();
        if (code < QUERY_CODE || code >= ROLES_BY_CODE.size()) {
            return null;
        }
        Role role = code == QUERY_CODE ? null : ROLES_BY_CODE.get(code);
        return new RoleDatagram(role, input.getLong(), input.get(), input.getLong(), Byte.toUnsignedInt(input.get()));
    }

    ByteBuffer encodeBytes() {
        return ByteBuffer.allocate(BYTE_COUNT)
                .put(VERSION)
                .put(role == null ? QUERY_CODE : (byte) ROLES_BY_CODE.indexOf(role))
                .putLong(lookupId)
                .put((byte) nodeId)
                .putLong(epoch)
                .put((byte) unavailableNodeMask)
                .flip();
    }

    private static long hashClusterName(String clusterName) {
        return Hashing.farmHashFingerprint64()
                .hashString(clusterName, StandardCharsets.UTF_8)
                .asLong();
    }
}
