package io.relaymem.bench.relaymem;

import io.netty.channel.EventLoop;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.api.cluster.Phase;
import io.relaymem.bench.BenchException;
import io.relaymem.bench.spi.BackgroundResult;
import io.relaymem.bench.spi.Driver;
import io.relaymem.bench.spi.DriverOptions;
import io.relaymem.bench.spi.ReplicaComparison;
import io.relaymem.bench.spi.Sharding;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.Action;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.FleetMigration;
import io.relaymem.cluster.fleet.MigrationPolicy;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.config.FleetMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A running local fleet. A handoff event starts the migration of all clusters, and a fault hits some of them. */
public final class FleetTarget implements Target {
    /** A fault event hits one of this many clusters, and at least one. */
    private static final int CLUSTERS_PER_FAULT = 16;

    private final LocalFleet fleet;
    private final List<Member> members;
    private final EndpointTarget endpoint;
    private final boolean keepData;
    private final Consumer<String> progress;
    private final Set<Member> faultedMembers = new LinkedHashSet<>();
    private @Nullable CompletableFuture<BackgroundResult> migrationResult;

    /** One cluster, and the target that applies actions to it. */
    private record Member(LocalCluster cluster, Target target) {
        Phase queryPhase() {
            return NodeStatus.findMostAdvanced(cluster.getStatuses())
                    .orElseThrow(() -> new BenchException("no node of " + getName() + " answers"))
                    .phase();
        }

        String getName() {
            return cluster.getOptions().getClusterName();
        }
    }

    public FleetTarget(LocalFleet fleet, boolean keepData, Consumer<String> progress) {
        this.keepData = keepData;
        this.progress = progress;
        this.fleet = fleet;
        members = fleet.getClusters().stream()
                .map(cluster -> new Member(cluster, ClusterTarget.attachCluster(cluster, ClientProtocol.RESP)))
                .toList();
        // The client learns the other clusters from the first one, as an application would.
        endpoint = new EndpointTarget(
                members.getFirst().cluster().getNodes().stream()
                        .map(ClusterNode::getRespAddress)
                        .toList(),
                fleet.getCredentials());
    }

    @Override
    public String getName() {
        return endpoint.getName() + " (" + members.size() + " clusters)";
    }

    @Override
    public List<Long> getProcessIds() {
        return listPresentMembers().stream()
                .flatMap(member -> member.target().getProcessIds().stream())
                .toList();
    }

    @Override
    public Driver openDriver(EventLoop loop, DriverOptions driverOptions) {
        return endpoint.openDriver(loop, driverOptions);
    }

    @Override
    public Driver openApiDriver(EventLoop loop, DriverOptions driverOptions) {
        return endpoint.openApiDriver(loop, driverOptions);
    }

    @Override
    public RelaymemClient connectClient() {
        return endpoint.connectClient();
    }

    @Override
    public Optional<Sharding> findSharding() {
        return Optional.of(Sharding.ofMap(fleet.readMap()));
    }

    @Override
    public synchronized String applyAction(Action action) {
        return switch (action) {
            case HANDOFF -> startMigration();
            case RESTART, RESUME -> {
                applyToMembers(
                        List.copyOf(faultedMembers), member -> member.target().applyAction(action));
                yield action == Action.RESTART ? "restarted the stopped nodes" : "resumed the paused nodes";
            }
            default -> String.join("; ", applyToMembers(selectFaultMembers(), member -> injectFault(member, action)));
        };
    }

    @Override
    public synchronized List<BackgroundResult> waitForBackgroundActions() {
        return migrationResult == null ? List.of() : List.of(migrationResult.join());
    }

    /** Returns the sum over all clusters, which an election in any of them increases. */
    @Override
    public Optional<Long> findEpoch() {
        return applyToMembers(listPresentMembers(), member -> member.target().findEpoch()).stream()
                .flatMap(Optional::stream)
                .reduce(Long::sum);
    }

    @Override
    public ReplicaComparison compareReplicas() {
        return ReplicaComparison.findWorst(
                applyToMembers(listPresentMembers(), member -> member.target().compareReplicas()));
    }

    @Override
    public void deleteNamespaces(List<String> namespaces) {
        if (!keepData) {
            undoFaults();
            endpoint.deleteNamespaces(namespaces);
        }
    }

    @Override
    public void close() {
        undoFaults();
    }

    /** Omits the clusters that have been removed during the run. */
    private List<Member> listPresentMembers() {
        FleetMap map = fleet.readMap();
        return members.stream()
                .filter(member -> map.findCluster(member.getName()).isPresent())
                .toList();
    }

    private void undoFaults() {
        applyAction(Action.RESUME);
        applyAction(Action.RESTART);
    }

    private String startMigration() {
        if (migrationResult != null) {
            return "skipped the migration, because it has already started";
        }
        migrationResult = CompletableFuture.supplyAsync(
                        () -> new BackgroundResult(migrateFleet(), true), Thread::startVirtualThread)
                .exceptionally(error -> new BackgroundResult("Migration FAILED: " + error.getCause(), false));
        return "started the migration of the fleet";
    }

    private String migrateFleet() {
        long startNanos = System.nanoTime();
        FleetMigration migration =
                new FleetMigration(fleet.listAdmins(), MigrationPolicy.DEFAULT, line -> progress.accept("    " + line));
        List<List<ClusterAdmin>> waves = migration.planWaves();
        migration.runWaves(waves);
        return String.format(
                Locale.ROOT,
                "Migration: %d of %d clusters moved to Raft in %.1f s",
                waves.stream().mapToInt(List::size).sum(),
                members.size(),
                (System.nanoTime() - startNanos) / 1e9);
    }

    /** Prefers clusters without an earlier fault, and among them those that the migration reaches next. */
    private List<Member> selectFaultMembers() {
        List<Member> intact = listPresentMembers().stream()
                .filter(member -> !faultedMembers.contains(member))
                .toList();
        List<Phase> phases = applyToMembers(intact, Member::queryPhase);
        Stream<Member> unmigrated = IntStream.range(0, intact.size())
                .filter(index -> phases.get(index).compareTo(Phase.RAFT) < 0)
                .mapToObj(intact::get);
        List<Member> selection = Stream.of(unmigrated, intact.stream(), listPresentMembers().stream())
                .flatMap(Function.identity())
                .distinct()
                .limit(Math.ceilDiv(members.size(), CLUSTERS_PER_FAULT))
                .toList();
        faultedMembers.addAll(selection);
        return selection;
    }

    private static String injectFault(Member member, Action action) {
        String phase = member.queryPhase().name().toLowerCase(Locale.ROOT);
        return member.getName() + " (" + phase + "): " + member.target().applyAction(action);
    }

    private static <T> List<T> applyToMembers(List<Member> selection, Function<Member, T> task) {
        return ParallelTasks.mapAll(selection, selection.size(), task);
    }
}
