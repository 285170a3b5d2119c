package io.relaymem.bench.spi;

import io.relaymem.bench.delay.ZoneAddresses;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The zone of a driver's clients.
 *
 * @param nodes the addresses of the nodes in that zone
 * @param sourceAddress in a simulated zone, the address to which the clients bind their sockets
 */
public record ClientZone(
        String name, Set<InetSocketAddress> nodes, @Nullable InetSocketAddress sourceAddress) {
    /** Returns the simulated zone {@code zoneIndex} of a network with {@code allNodes}. */
    public static ClientZone ofSimulatedZone(int zoneIndex, List<InetSocketAddress> allNodes) {
        InetSocketAddress sourceAddress = new InetSocketAddress(ZoneAddresses.getClientAddress(zoneIndex), 0);
        return new ClientZone(
                formatSimulatedName(zoneIndex),
                allNodes.stream()
                        .filter(node -> ZoneAddresses.areInOneZone(node.getAddress(), sourceAddress.getAddress()))
                        .collect(Collectors.toSet()),
                sourceAddress);
    }

    public static String formatSimulatedName(int zoneIndex) {
        return Character.toString('a' + zoneIndex);
    }
}
