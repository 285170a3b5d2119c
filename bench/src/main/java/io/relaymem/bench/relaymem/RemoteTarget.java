package io.relaymem.bench.relaymem;

import io.relaymem.api.Credentials;
import io.relaymem.bench.spi.ClientZone;
import io.relaymem.bench.spi.DriverOptions;
import io.relaymem.bench.spi.ReplicaComparison;
import io.relaymem.bench.spi.Sharding;
import io.relaymem.client.core.Discovery;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The cluster or fleet of {@code --address}. What a local one has in its directory, this one asks its nodes for. */
public final class RemoteTarget extends EndpointTarget {
    private final RemoteClusters clusters;
    private final @Nullable ClientZone zone;

    public RemoteTarget(InetSocketAddress address, Credentials credentials, @Nullable String zoneName) {
        super(List.of(address), credentials);
        clusters = new RemoteClusters(getClusters(), getOptions());
        zone = zoneName == null ? null : clusters.findZone(zoneName);
    }

    @Override
    @Nullable
    ClientZone findZone(DriverOptions driverOptions) {
        return zone;
    }

    @Override
    public Optional<Sharding> findSharding() {
        return getClusters().size() == 1 ? Optional.empty() : Optional.of(clusters.createSharding());
    }

    @Override
    public ReplicaComparison compareReplicas() {
        return new RemoteClusters(Discovery.discoverClusters(listRemoteNodes(), getOptions()), getOptions())
                .compareReplicas();
    }
}
