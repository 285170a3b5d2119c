package io.relaymem.server.peer;

import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Limits the accepted connections that have not authenticated yet, so that they cannot take the descriptors of the node's files.
 * It closes the oldest one of the address with the most, because refusing new ones would let idle ones lock the peers out.
 */
final class PendingHandshakes {
    private static final int MAX_COUNT = 128;

    private final Map<PeerConnection, InetAddress> addressesByConnection = new LinkedHashMap<>();
    private final Map<InetAddress, Integer> countsByAddress = new HashMap<>();

    void addConnection(PeerConnection connection, InetAddress address) {
        addressesByConnection.put(connection, address);
        countsByAddress.merge(address, 1, Integer::sum);
        if (addressesByConnection.size() > MAX_COUNT) {
            // Of equal elements, this returns the first.
            PeerConnection evicted = Collections.max(
                            addressesByConnection.entrySet(),
                            Comparator.comparingInt(entry -> countsByAddress.getOrDefault(entry.getValue(), 0)))
                    .getKey();
            removeConnection(evicted);
            evicted.close();
        }
    }

    /** Ignores a {@code connection} that is not pending. */
    void removeConnection(PeerConnection connection) {
        InetAddress address = addressesByConnection.remove(connection);
        if (address != null) {
            countsByAddress.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
        }
    }
}
