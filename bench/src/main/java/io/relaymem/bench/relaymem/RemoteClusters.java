package io.relaymem.bench.relaymem;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.AdminException;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.DigestReport;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.ErrorCode;
import io.relaymem.bench.BenchException;
import io.relaymem.bench.spi.ClientZone;
import io.relaymem.bench.spi.ReplicaComparison;
import io.relaymem.bench.spi.Sharding;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.Discovery;
import io.relaymem.client.core.KnownClusters;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetNode;
import io.relaymem.config.SlotRange;
import io.relaymem.server.zone.Zones;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;

/** The names, zones and digests of clusters that are known only by their RESP addresses. */
final class RemoteClusters {
    private static final int CONCURRENCY = 8;
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

    private final List<Member> members;

    /** One cluster, as the status of one of its nodes describes it. */
    private record Member(ClusterAdmin admin, Zones zones) {}

    RemoteClusters(List<ClusterLayout> layouts, ClientOptions options) {
        members = ParallelTasks.mapAll(layouts, CONCURRENCY, layout -> fetchMember(layout, options));
    }

    private static Member fetchMember(ClusterLayout layout, ClientOptions options) {
        JsonNode status = Discovery.fetchStatus(layout.nodes(), options, new KnownClusters());
        FleetCluster cluster = new FleetCluster(
                status.required("cluster").asText(),
                layout.slots().stream()
                        .map(range -> new SlotRange(range.first(), range.last()))
                        .toList(),
                status.required("nodes")
                        .valueStream()
                        .map(RemoteClusters::parseNode)
                        .toList());
        return new Member(
                new ClusterAdmin(cluster, status.required("cluster_id").asText(), options.credentials()),
                Zones.parseStatus(status));
    }

    private static FleetNode parseNode(JsonNode node) {
        return new FleetNode(
                node.required("id").asInt(),
                null,
                node.required("host").asText(),
                node.required("resp_port").asInt(),
                node.required("http_port").asInt(),
                node.required("peer_port").asInt(),
                null);
    }

    Sharding createSharding() {
        return Sharding.ofMap(FleetMap.of(
                members.stream().map(member -> member.admin.cluster()).toList()));
    }

    ClientZone findZone(String name) {
        Set<InetSocketAddress> nodes = members.stream()
                .flatMap(member -> member.admin.cluster().nodes().stream()
                        .filter(node -> name.equals(member.zones.findZone(node.id()))))
                .map(node -> new InetSocketAddress(node.host(), node.respPort()))
                .collect(Collectors.toSet());
        if (nodes.isEmpty()) {
            throw new BenchException("no node is in --zone " + name);
        }
        return new ClientZone(name, nodes, null);
    }

    ReplicaComparison compareReplicas() {
        return ReplicaComparison.findWorst(
                ParallelTasks.mapAll(members, CONCURRENCY, member -> waitForComparison(member.admin)));
    }

    /** A restarted node answers before it has caught up, so an incomplete comparison is repeated. */
    private static ReplicaComparison waitForComparison(ClusterAdmin admin) {
        AtomicReference<ReplicaComparison> result = new AtomicReference<>(ReplicaComparison.INCOMPLETE);
        Polling.pollUntil(CATCH_UP_TIMEOUT, () -> {
            result.set(compareDigests(admin));
            return result.get() != ReplicaComparison.INCOMPLETE;
        });
        return Objects.requireNonNull(result.get());
    }

    private static ReplicaComparison compareDigests(ClusterAdmin admin) {
        try {
            int runningCount = admin.queryHealth().statuses().size();
            if (runningCount == 0) {
                // The generator may reach only the RESP ports.
                return ReplicaComparison.NOT_SUPPORTED;
            }
            DigestReport digests = admin.checkDigests();
            if (digests.hasDifference()) {
                return ReplicaComparison.DIFFERENT;
            }
            return digests.countEqual() >= runningCount ? ReplicaComparison.EQUAL : ReplicaComparison.INCOMPLETE;
        } catch (ClusterException e) {
            // Only an operator may compare digests.
            boolean forbidden =
                    e instanceof AdminException error && error.getCode().equals(ErrorCode.FORBIDDEN.name());
            return forbidden ? ReplicaComparison.NOT_SUPPORTED : ReplicaComparison.INCOMPLETE;
        }
    }
}
