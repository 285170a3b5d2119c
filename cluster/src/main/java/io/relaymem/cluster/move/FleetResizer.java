package io.relaymem.cluster.move;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.relaymem.admin.AdminException;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.MigrationTarget;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.FileLocks;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.HashSlots;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.ClusterHealth;
import io.relaymem.cluster.fleet.FleetQuotas;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.PathChecks;
import io.relaymem.config.SettingsChange;
import io.relaymem.server.zone.ZoneChange;
import io.relaymem.server.zone.Zones;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds and removes the clusters of a fleet. One such change runs at a time, and a file lets the next run complete it. */
public final class FleetResizer {
    private final FleetDeployment deployment;
    private final Consumer<String> progress;
    private final Path stateFile;

    /**
     * The content of {@code cluster-changes.json}.
     *
     * @param removedNames the names that no added cluster gets, because backups and clients may still know them
     */
    private record State(@Nullable String adding, @Nullable FleetCluster removing, List<String> removedNames) {}

    public FleetResizer(FleetDeployment deployment, Consumer<String> progress) {
        this.deployment = deployment;
        this.progress = progress;
        stateFile = deployment.getFleetFile().resolveSibling("cluster-changes.json");
    }

    /** Starts a cluster without slots, or completes an interrupted addition. {@code timeout} bounds the wait for its nodes. */
    public void addCluster(Duration timeout) {
        runLocked(() -> {
            State state = finishRemoval(readState());
            String name = state.adding == null ? chooseName(state) : state.adding;
            List<ClusterAdmin> others = deployment.listAdmins().stream()
                    .filter(cluster -> !cluster.getName().equals(name))
                    .toList();
            SlotMover.requireClusterVersion(others);
            writeState(new State(name, null, state.removedNames));
            progress.accept((state.adding == null ? "Adding cluster " : "Completing the addition of cluster ") + name);
            deployment.startCluster(name);
            deployment.distributeMap();
            SlotMover mover = new SlotMover(deployment, waitUntilServing(name, timeout), progress);
            copyConfiguration(others.getFirst(), mover.requireCluster(name));
            mover.settleMoves();
            writeState(new State(null, null, state.removedNames));
            progress.accept("Cluster " + name + " serves, and has no slots; `relaymem fleet rebalance` gives it some");
        });
    }

    /** Moves the cluster's slots to the others, stops it and deletes its files. Returns the moves. */
    public List<PlannedMove> removeCluster(String name, SlotMover.Options options) {
        List<PlannedMove> moves = new ArrayList<>();
        runLocked(() -> {
            State state = finishRemoval(readState());
            Optional<FleetCluster> cluster =
                    FleetMap.readFile(deployment.getFleetFile()).findCluster(name);
            if (cluster.isEmpty() && state.removedNames.contains(name)) {
                progress.accept("Cluster " + name + " is removed");
                return;
            }
            if (cluster.isEmpty() || !areAllSlotsOwnedByOthers(name)) {
                SlotMover mover = new SlotMover(deployment, deployment.listAdmins(), progress);
                var _ = mover.requireCluster(name);
                mover.settleMoves();
                moves.addAll(BalancePlanner.planRemoval(mover.measureLoad(), name));
                mover.runMoves(moves, options);
            }
            State removing = new State(
                    name.equals(state.adding) ? null : state.adding, cluster.orElseThrow(), state.removedNames);
            writeState(removing);
            var _ = finishRemoval(removing);
            progress.accept("Cluster " + name + " is removed");
        });
        return moves;
    }

    /** Returns whether an interrupted addition or removal remains to be completed. */
    public boolean hasUnfinishedChange() {
        State state = readState();
        return state.adding != null || state.removing != null;
    }

    /** If so, the cluster need not answer. */
    private boolean areAllSlotsOwnedByOthers(String name) {
        List<ClusterAdmin> others = listOtherAdmins(name);
        SlotMover.requireClusterVersion(others);
        return ClusterAdmin.mapClusters(others, SlotReport::fetchReport).stream()
                        .flatMapToInt(report -> report.getOwnedSlots().stream())
                        .distinct()
                        .count()
                == HashSlots.SLOT_COUNT;
    }

    private State finishRemoval(State state) {
        FleetCluster cluster = state.removing;
        if (cluster == null) {
            return state;
        }
        // A cluster that is no longer listed has passed this step in an interrupted run.
        if (!deployment.listAdmins().stream()
                .filter(listed -> listed.getName().equals(cluster.name()))
                .allMatch(this::tryReleaseCluster)) {
            writeState(new State(state.adding, null, state.removedNames));
            throw new ClusterException(
                    "another command has moved slots to %s, so it was not removed".formatted(cluster.name()));
        }
        deployment.updateMap(map -> map.withMovableSlots()
                .withClusters(map.clusters().stream()
                        .filter(other -> !other.name().equals(cluster.name()))
                        .toList()));
        deployment.distributeMap();
        deployment.destroyCluster(cluster);
        State finished = new State(
                state.adding,
                null,
                Stream.concat(state.removedNames.stream(), Stream.of(cluster.name()))
                        .toList());
        writeState(finished);
        return finished;
    }

    /** Returns whether the other clusters own all slots, and can move none to {@code cluster} any more. */
    private boolean tryReleaseCluster(ClusterAdmin cluster) {
        SlotMover others = new SlotMover(deployment, listOtherAdmins(cluster.getName()), progress);
        if (cluster.queryHealth().statuses().isEmpty()) {
            // It may still run, and only be unreachable from here.
            others.excludeTarget(cluster.getName());
        } else if (!tryRetireCluster(cluster)) {
            return false;
        }
        others.settleMoves();
        return areAllSlotsOwnedByOthers(cluster.getName());
    }

    /**
     * Makes the cluster discard its imports and commit that it accepts no move, because one that starts after the last check would
     * lose its slots with the cluster. Returns false if a move has reached it.
     */
    private static boolean tryRetireCluster(ClusterAdmin cluster) {
        String name = cluster.getName();
        try {
            for (String source : SlotReport.fetchReport(cluster).listSourceNames()) {
                var _ = cluster.postCommand(
                        "/v1/slots/abort", JsonNodeFactory.instance.objectNode().put("from", source));
            }
            var _ = cluster.postCommand(
                    "/v1/slots/retire", JsonNodeFactory.instance.objectNode().put("cluster", name));
            return true;
        } catch (AdminException e) {
            if (e.getCode().equals(ErrorCode.MIGRATION_BLOCKED.name())) {
                return false;
            }
            throw new ClusterException(
                    "cannot make %s refuse moves (%s); repeat the command when it serves, or after stopping all its nodes"
                            .formatted(name, e.getMessage()),
                    e);
        }
    }

    private List<ClusterAdmin> listOtherAdmins(String name) {
        return deployment.listAdmins().stream()
                .filter(cluster -> !cluster.getName().equals(name))
                .toList();
    }

    private String chooseName(State state) {
        int highestNumber = Stream.concat(
                        FleetMap.readFile(deployment.getFleetFile()).clusters().stream()
                                .map(FleetCluster::name),
                        state.removedNames.stream())
                .filter(name -> name.matches("c\\d{1,6}"))
                .mapToInt(name -> Integer.parseInt(name.substring(1)))
                .max()
                .orElse(0);
        return "c" + (highestNumber + 1);
    }

    /** Brings the new cluster into the phase raft, and returns all clusters. */
    private List<ClusterAdmin> waitUntilServing(String name, Duration timeout) {
        List<ClusterAdmin> clusters = deployment.listAdmins();
        ClusterAdmin added = clusters.stream()
                .filter(cluster -> cluster.getName().equals(name))
                .findFirst()
                .orElseThrow();
        progress.accept("Waiting for the nodes of " + name);
        ClusterHealth health =
                added.pollHealth(timeout, current -> current.listFailures().isEmpty());
        if (!health.listFailures().isEmpty()) {
            throw new ClusterException(
                    "cluster %s does not serve after %d s (%s); repeat the command, or run `relaymem fleet remove-cluster %s`"
                            .formatted(name, timeout.toSeconds(), String.join("; ", health.listFailures()), name));
        }
        MigrationTarget.listSteps(health.findLeader().orElseThrow().phase(), Phase.RAFT)
                .forEach(added::migrate);
        return clusters;
    }

    private void copyConfiguration(ClusterAdmin source, ClusterAdmin target) {
        NodeStatus status = NodeStatus.fromJson(source.fetchJson("/v1/status"));
        var _ = target.changeSettings(new SettingsChange(
                status.getMaxMemoryBytes(),
                status.getFingerprintRetentionMs(),
                status.getVectorType(),
                status.getMaxFingerprints()));
        FleetQuotas.copyQuotas(source, target);
        List<String> drainedZones = Zones.parseStatus(status.json()).drainedZones();
        if (!drainedZones.isEmpty()) {
            var _ = target.postToLoadedNodes("/v1/zones", JsonFiles.toTree(new ZoneChange(null, drainedZones)));
        }
    }

    private State readState() {
        return PathChecks.isPresent(stateFile)
                ? JsonFiles.readFile(stateFile, State.class)
                : new State(null, null, List.of());
    }

    private void writeState(State state) {
        JsonFiles.replaceFile(stateFile, state);
    }

    private void runLocked(Runnable action) {
        try {
            FileLocks.runLocked(stateFile.resolveSibling("cluster-changes.lock"), action);
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("lock " + stateFile, e);
        }
    }
}
