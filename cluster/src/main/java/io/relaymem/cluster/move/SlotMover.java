package io.relaymem.cluster.move;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import io.relaymem.admin.AdminException;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.ErrorCode;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.ClusterHealth;
import io.relaymem.cluster.fleet.FleetQuotas;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.config.FleetMap;
import io.relaymem.config.SlotRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs moves of slots. The clusters' leaders complete a move by themselves, so this class keeps no state: after an interruption,
 * {@link #settleMoves} waits for them, and then takes the owners from the clusters.
 */
public final class SlotMover {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    /** The nodes reread their fleet file every 2 s, so a cluster that was just added may be unknown for that long. */
    private static final Duration START_TIMEOUT = Duration.ofSeconds(8);

    /** A source ends a seal by itself within 1 s, unless it has sent the fence. */
    private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(3);

    private final FleetDeployment deployment;
    private final List<ClusterAdmin> clusters;
    private final Consumer<String> progress;

    /**
     * How moves run.
     *
     * @param maxBytesPerSecond the rate of each copy; 0 for no limit, or null for the nodes' default
     * @param ignoresOutdatedClients whether a move may start although clients that cannot follow it are connected
     */
    public record Options(@Nullable Long maxBytesPerSecond, boolean ignoresOutdatedClients) {}

    /** {@code clusters} are those of {@code deployment} that may be contacted. */
    public SlotMover(FleetDeployment deployment, List<ClusterAdmin> clusters, Consumer<String> progress) {
        this.deployment = deployment;
        this.clusters = clusters;
        this.progress = progress;
        requireClusterVersion(clusters);
    }

    /** Raises the version of the fleet file, so that it can record moved slots and removed nodes. */
    public static void allowChanges(FleetDeployment deployment) {
        if (!FleetMap.readFile(deployment.getFleetFile()).hasMovableSlots()) {
            requireClusterVersion(deployment.listAdmins());
            deployment.updateMap(FleetMap::withMovableSlots);
        }
    }

    /** Nodes of the previous release refuse a fleet file that has changed. */
    static void requireClusterVersion(List<ClusterAdmin> clusters) {
        for (ClusterHealth health : ClusterAdmin.queryFleetHealth(clusters)) {
            String name = health.cluster().name();
            if (health.statuses().isEmpty()) {
                throw new ClusterException(
                        "cluster %s does not answer; %s".formatted(name, health.describeFirstError()));
            }
            if (health.findClusterVersion().orElseThrow() < 2) {
                throw new ClusterException(
                        "cluster %s does not serve at cluster version 2; run `relaymem fleet finalize-upgrade` first"
                                .formatted(name));
            }
        }
    }

    /** Waits for the running moves, and then tells the clusters and the fleet file who owns each slot. */
    public void settleMoves() {
        var _ = ClusterAdmin.mapClusters(clusters, this::waitForMove);
        publishOwners();
    }

    /**
     * Ends every move that its target has not completed, also one whose source is lost. Slots that are sealed for a cluster that is not
     * contacted stay sealed, unless {@code acceptsDataLoss}.
     */
    public void abortMoves(boolean acceptsDataLoss) {
        List<ClusterAdmin> skipped = deployment.listAdmins().stream()
                .filter(cluster -> !isContacted(cluster.getName()))
                .toList();
        if (acceptsDataLoss) {
            requireSilence(skipped);
        }
        ObjectNode request = JsonNodeFactory.instance
                .objectNode()
                .putPOJO("skip", skipped.stream().map(ClusterAdmin::getName).toList())
                .put("accept_data_loss", acceptsDataLoss);
        Consumer<ClusterAdmin> requestAbort = cluster -> {
            var _ = cluster.postCommand("/v1/slots/abort", request);
        };
        ParallelTasks.runAll(clusters, ClusterAdmin.QUERY_CONCURRENCY, requestAbort);
        // A cluster that asks for the owners of its slots waits for their imports to end.
        discardImports(_ -> true);
        var _ = ClusterAdmin.mapClusters(
                clusters, cluster -> waitForMove(cluster, acceptsDataLoss, () -> requestAbort.accept(cluster)));
        refuseIncomingMoves(_ -> true);
    }

    /** Makes the clusters commit that they move no slots to {@code target}, which need not answer. */
    void excludeTarget(String target) {
        var _ = ClusterAdmin.mapClusters(
                clusters,
                cluster -> cluster.postCommand(
                        "/v1/slots/exclude",
                        JsonNodeFactory.instance.objectNode().put("target", target)));
    }

    private static void requireSilence(List<ClusterAdmin> lostClusters) {
        if (lostClusters.isEmpty()) {
            throw new ClusterException("--accept-data-loss needs --skip with the lost cluster");
        }
        for (ClusterHealth health : ClusterAdmin.queryFleetHealth(lostClusters)) {
            if (!health.statuses().isEmpty()) {
                throw new ClusterException(
                        "node %d of %s answers, so that cluster could serve the slots too; stop its nodes, or omit --accept-data-loss"
                                .formatted(
                                        health.statuses().getFirst().node(),
                                        health.cluster().name()));
            }
        }
    }

    private boolean isContacted(String name) {
        return clusters.stream().map(ClusterAdmin::getName).anyMatch(name::equals);
    }

    /** Makes the clusters commit that they will complete no move from a source that {@code isLost}, and then updates the fleet file. */
    public void refuseIncomingMoves(Predicate<String> isLost) {
        discardImports(isLost);
        publishOwners();
    }

    private void discardImports(Predicate<String> isLost) {
        var _ = ClusterAdmin.mapClusters(
                clusters,
                cluster -> SlotReport.fetchReport(cluster).listSourceNames().stream()
                        .filter(isLost)
                        .map(name -> cluster.postCommand(
                                "/v1/slots/abort",
                                JsonNodeFactory.instance.objectNode().put("from", name)))
                        .toList());
    }

    public FleetLoad measureLoad() {
        return FleetLoad.measureLoad(clusters);
    }

    /** Runs the moves in rounds, in each of which a cluster takes part in at most one, so that the limit on the rate holds for it. */
    public void runMoves(List<PlannedMove> moves, Options options) {
        if (moves.isEmpty()) {
            return;
        }
        if (!options.ignoresOutdatedClients) {
            requireNoOutdatedClients();
        }
        deployment.updateMap(FleetMap::withMovableSlots);
        for (List<PlannedMove> remaining = new ArrayList<>(moves); !remaining.isEmpty(); ) {
            List<PlannedMove> round = selectDisjointMoves(remaining);
            try {
                ParallelTasks.runAll(round, round.size(), move -> runMove(move, options));
            } finally {
                publishOwners();
            }
            remaining.removeAll(round);
        }
    }

    public ClusterAdmin requireCluster(String name) {
        return clusters.stream()
                .filter(cluster -> cluster.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new ClusterException("no cluster is named '%s'; the clusters are %s"
                        .formatted(
                                name,
                                clusters.stream().map(ClusterAdmin::getName).collect(Collectors.joining(", ")))));
    }

    private static List<PlannedMove> selectDisjointMoves(List<PlannedMove> moves) {
        Set<String> busyNames = new HashSet<>();
        List<PlannedMove> selected = new ArrayList<>();
        for (PlannedMove move : moves) {
            if (!busyNames.contains(move.from()) && !busyNames.contains(move.to())) {
                busyNames.addAll(List.of(move.from(), move.to()));
                selected.add(move);
            }
        }
        return selected;
    }

    private void runMove(PlannedMove move, Options options) {
        ClusterAdmin source = requireCluster(move.from());
        ClusterAdmin target = requireCluster(move.to());
        // Clients do not know a cluster without slots, so their changes of quotas have missed it.
        if (SlotReport.fetchReport(target).getOwnedSlots().isEmpty()) {
            FleetQuotas.copyQuotas(source, target);
        }
        ObjectNode request = JsonNodeFactory.instance
                .objectNode()
                .putPOJO("slots", move.slots())
                .put("to", move.to())
                .put("max_bytes_per_second", options.maxBytesPerSecond)
                .removeNulls();
        progress.accept("Moving " + move.formatText());
        try {
            var _ = Polling.retryCall(
                    START_TIMEOUT,
                    POLL_INTERVAL,
                    error -> error instanceof AdminException admin
                            && admin.getCode().equals(ErrorCode.MIGRATION_BLOCKED.name()),
                    () -> source.postCommand("/v1/slots/move", request));
        } catch (ClusterException e) {
            throw new ClusterException("cannot move %s: %s".formatted(move.formatText(), e.getMessage()), e);
        }
        SlotReport report = waitForMove(source);
        if (report.getOwnedSlots().intersects(SlotRange.toBitSet(move.slots()))) {
            throw new ClusterException("the move from %s did not complete, so its slots stay: %s"
                    .formatted(move.formatText(), report.getLastFailure()));
        }
        progress.accept("Moved " + move.formatText());
    }

    private SlotReport waitForMove(ClusterAdmin source) {
        return waitForMove(source, /* reclaimsSlots= */ false, () -> {});
    }

    /** {@code repeatRequest} runs with each line of progress, because a new leader does not know which clusters are skipped. */
    private SlotReport waitForMove(ClusterAdmin source, boolean reclaimsSlots, Runnable repeatRequest) {
        Stopwatch sealTime = Stopwatch.createStarted();
        for (long nextLineNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos(); ; Polling.sleepFor(POLL_INTERVAL)) {
            SlotReport report = SlotReport.fetchReport(source);
            Optional<String> state = report.describeOutgoingMove();
            if (state.isEmpty()) {
                return report;
            }
            Optional<String> silentTarget = report.findTargetOfSeal().filter(name -> !isContacted(name));
            if (silentTarget.isEmpty() || reclaimsSlots) {
                sealTime.reset().start();
            } else if (sealTime.elapsed().compareTo(SEAL_TIMEOUT) > 0) {
                progress.accept(
                        ("%1$s: its sealed slots are unavailable until %2$s answers, which may own them. If %2$s is lost, run"
                                        + " `relaymem fleet abort-moves --skip %2$s --accept-data-loss`")
                                .formatted(source.getName(), silentTarget.get()));
                return report;
            }
            if (System.nanoTime() - nextLineNanos >= 0) {
                repeatRequest.run();
                progress.accept(source.getName() + ": " + state.get());
                nextLineNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
            }
        }
    }

    /** A fleet that has never changed is left as it is. */
    private void publishOwners() {
        List<SlotReport> reports = ClusterAdmin.mapClusters(clusters, SlotReport::fetchReport);
        deployment.updateMap(map -> applyReports(map, reports));
        if (FleetMap.readFile(deployment.getFleetFile()).hasMovableSlots()) {
            ObjectNode hints = JsonNodeFactory.instance.objectNode();
            reports.stream().map(SlotReport::listOwnerHints).forEach(hints.putArray("ranges")::addAll);
            var _ = ClusterAdmin.mapClusters(clusters, cluster -> cluster.postCommand("/v1/slots/owners", hints));
        }
    }

    /** For a slot that no contacted cluster owns, the latest hint decides if it names another cluster, and otherwise the file. */
    private static FleetMap applyReports(FleetMap map, List<SlotReport> reports) {
        Set<String> contactedNames =
                reports.stream().map(SlotReport::getClusterName).collect(Collectors.toSet());
        FleetMap updated = map;
        for (JsonNode hint : reports.stream()
                .flatMap(SlotReport::streamForeignRanges)
                .sorted(Comparator.comparingLong(range -> range.path("version").asLong()))
                .toList()) {
            String owner = hint.get("owner").asText();
            if (!contactedNames.contains(owner) && map.findCluster(owner).isPresent()) {
                updated = updated.withMovedSlots(List.of(SlotReport.parseRange(hint)), owner);
            }
        }
        for (SlotReport report : reports) {
            updated = updated.withMovedSlots(SlotRange.fromBitSet(report.getOwnedSlots()), report.getClusterName());
        }
        return map.hasMovableSlots() || !Arrays.equals(updated.buildSlotTable(), map.buildSlotTable()) ? updated : map;
    }

    private void requireNoOutdatedClients() {
        Set<String> hosts = ClusterAdmin.mapClusters(
                        clusters,
                        cluster -> cluster.postToLoadedNodes(
                                "/v1/clients/outdated", JsonNodeFactory.instance.objectNode()))
                .stream()
                .flatMap(List::stream)
                .flatMap(reply -> reply.path("hosts").valueStream())
                .map(JsonNode::asText)
                .collect(Collectors.toCollection(TreeSet::new));
        if (!hosts.isEmpty()) {
            throw new ClusterException(
                    "Java or Python clients or MCP servers of release 1da26b19 are connected from %s, and would refuse a cluster whose slots have changed; upgrade them, or use --force and restart them after the move"
                            .formatted(String.join(", ", hosts)));
        }
    }
}
