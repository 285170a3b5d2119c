package io.relaymem.verification.chaos;

import static io.relaymem.verification.CheckedRun.RECOVERY_TIMEOUT;

import com.google.common.base.Suppliers;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.HashSlots;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalDeployment;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.LocalMembers;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.move.FleetResizer;
import io.relaymem.cluster.move.SlotReport;
import io.relaymem.verification.BackgroundTask;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.Event;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.probing.ProbingClients;
import io.relaymem.verification.workload.Workload;
import io.relaymem.verification.workload.WorkloadOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds clusters, and then removes all but the last one while that one's nodes are added and moved. One thread runs the commands
 * for the clusters, one those for the nodes, and the caller injects faults.
 */
final class FleetScenario {
    private static final int MIN_COPY_BYTES_PER_SECOND = 256 << 10;

    /** The background data grows with its rate. At this ratio a move lasts a few seconds, so that faults hit it. */
    private static final int COPY_BYTES_PER_REQUEST = 100;

    private static final Duration NODE_LIST_AGE = Duration.ofMillis(200);
    private static final int MAX_GAP_MS = 1_500;
    private static final int FINAL_WRITE_COUNT = 500;

    /** {@code nodeCount} and {@code movedNodeCount} are for the last cluster. */
    record Plan(long seed, int nodeCount, int movedNodeCount, int rate, int backgroundRate) {}

    private final ChangingFleet fleet;
    private final Plan plan;
    private final Class<?> mainClass;
    private final PacketFilter filter;
    private final Consumer<String> progress;
    private final String lastName;
    private final Set<String> completeNames = ConcurrentHashMap.newKeySet();

    /** A fault holds it, so the next two fields stay as they are until its repair. */
    private final Lock faultLock = new ReentrantLock(/* fair= */ true);

    private volatile String leavingName = "";
    private volatile int leavingNodeId;

    FleetScenario(ChangingFleet fleet, Plan plan, Class<?> mainClass, PacketFilter filter, Consumer<String> progress) {
        this.fleet = fleet;
        this.plan = plan;
        this.mainClass = mainClass;
        this.filter = filter;
        this.progress = progress;
        lastName = ChangingFleet.formatName(fleet.clusterCount());
    }

    void recordHistory(Path historyFile) {
        fleet.listAdmins().forEach(cluster -> completeNames.add(cluster.getName()));
        LocalCluster first = fleet.openCluster(ChangingFleet.formatName(1));
        try (HistoryWriter history = HistoryWriter.create(historyFile);
                Workload workload = Workload.forFleet(
                        fleet.listPossibleNodes(),
                        Suppliers.memoizeWithExpiration(fleet::readNodeIds, NODE_LIST_AGE),
                        new ProbingClients(
                                first.getNodes().stream()
                                        .map(ClusterNode::getRespAddress)
                                        .toList(),
                                ChangingFleet.ZONES,
                                history),
                        WorkloadOptions.atRate(plan.rate).withSeed(plan.seed).withKeywordSearches(true),
                        history)) {
            history.append(new ActionResult.FleetStart(ChangingFleet.IDS_PER_CLUSTER));
            workload.startLoad();
            if (plan.backgroundRate == 0) {
                changeFleet(history);
                requireFinalState();
            } else {
                history.append(BackgroundLoad.runBeside(
                        () -> changeFleet(history),
                        first,
                        this::requireFinalState,
                        plan.backgroundRate,
                        plan.seed,
                        /* probes= */ true));
            }
            progress.accept("Resolving unknown outcomes, reading everything back from every node, comparing digests");
            long expectedCount = workload.getCounters().getAcknowledgedCount() + FINAL_WRITE_COUNT;
            Polling.waitUntil(
                    "further writes",
                    RECOVERY_TIMEOUT,
                    () -> workload.getCounters().getAcknowledgedCount() >= expectedCount);
            workload.stopLoad();
            workload.repeatEarlierWrites(FINAL_WRITE_COUNT);
            workload.sampleViews();
            workload.readBack(workload.getNamespaceNames());
            CheckedRun.compareDigests(fleet.openCluster(lastName), history);
        }
    }

    private void changeFleet(HistoryWriter history) {
        SplittableRandom random = new SplittableRandom(plan.seed);
        Consumer<String> recorder = detail -> {
            history.append(new Event(HistoryClock.getMicros(), EventKind.MAINTENANCE, List.of(), detail));
            progress.accept(detail);
        };
        KilledCommands clusterCommands = new KilledCommands(mainClass, random.split(), recorder);
        KilledCommands nodeCommands = new KilledCommands(mainClass, random.split(), recorder);
        FleetFaults faults = new FleetFaults(fleet, filter, random, detail -> recorder.accept("Fault: " + detail));
        try (BackgroundTask clusters = new BackgroundTask(
                        "the changes of the clusters", () -> changeClusters(clusterCommands, history));
                BackgroundTask nodes =
                        new BackgroundTask("the changes of the nodes", () -> changeNodes(nodeCommands, history))) {
            clusters.start();
            nodes.start();
            while (!clusters.isDone() || !nodes.isDone() || !faults.hasInjectedEachKind()) {
                runBetweenFaults(() -> faults.injectFault(
                        completeNames::contains,
                        (name, nodeId) ->
                                name.equals(leavingName) || (name.equals(lastName) && nodeId == leavingNodeId)));
                Polling.sleepMillis(random.nextInt(MAX_GAP_MS));
                // This throws the failure of a task.
                Stream.of(clusters, nodes).filter(BackgroundTask::isDone).forEach(BackgroundTask::waitUntilDone);
            }
        }
    }

    private void changeClusters(KilledCommands commands, HistoryWriter history) {
        String directoryOption = "--dir=" + fleet.directory();
        String rateOption = "--max-rate="
                + Math.max(MIN_COPY_BYTES_PER_SECOND, (long) COPY_BYTES_PER_REQUEST * plan.backgroundRate);
        FleetResizer resizer = new FleetResizer(new LocalDeployment(LocalFleet.open(fleet.directory())), _ -> {});
        for (int number = fleet.getInitialClusterCount() + 1; number <= fleet.clusterCount(); number++) {
            int expectedCount = number;
            history.append(commands.runUntilDone(
                    List.of("fleet", "add-cluster", directoryOption),
                    _ -> fleet.listAdmins().size() == expectedCount && !resizer.hasUnfinishedChange()));
            completeNames.add(ChangingFleet.formatName(number));
        }
        IntPredicate hasSucceeded = exitStatus -> exitStatus == 0;
        history.append(commands.runUntilDone(List.of("fleet", "rebalance", rateOption, directoryOption), hasSucceeded));
        for (int number = 1; number < fleet.clusterCount(); number++) {
            String name = ChangingFleet.formatName(number);
            runBetweenFaults(() -> {
                CheckedRun.compareDigests(fleet.openCluster(name), history);
                leavingName = name;
            });
            history.append(commands.runUntilDone(
                    List.of("fleet", "remove-cluster", name, rateOption, directoryOption), hasSucceeded));
        }
    }

    private void changeNodes(KilledCommands commands, HistoryWriter history) {
        while (!completeNames.contains(lastName)) {
            Polling.sleepMillis(100);
        }
        LocalCluster cluster = fleet.openCluster(lastName);
        while (cluster.getNodeIds().size() < plan.nodeCount) {
            history.append(addNode(commands, cluster, List.of("cluster", "add-node")));
        }
        for (int nodeId : cluster.getNodeIds().subList(0, plan.movedNodeCount)) {
            runBetweenFaults(() -> leavingNodeId = nodeId);
            history.append(addNode(commands, cluster, List.of("cluster", "move-node", "--node=" + nodeId)));
        }
    }

    private ActionResult addNode(KilledCommands commands, LocalCluster cluster, List<String> command) {
        List<Integer> nodeIds = cluster.getNodeIds();
        int addedId = IntStream.iterate(1, id -> id + 1)
                .filter(id -> !nodeIds.contains(id))
                .findFirst()
                .orElseThrow();
        List<String> arguments = new ArrayList<>(command);
        arguments.addAll(List.of("--zone=" + ChangingFleet.getZone(addedId), "--dir=" + cluster.getDirectory()));
        return commands.runUntilDone(
                arguments,
                _ -> cluster.getNodeIds().contains(addedId)
                        && !Files.exists(new LocalMembers(cluster).getAdditionFile()));
    }

    private void runBetweenFaults(Runnable action) {
        faultLock.lock();
        try {
            action.run();
        } finally {
            faultLock.unlock();
        }
    }

    private void requireFinalState() {
        ClusterAdmin cluster = fleet.listAdmins().getLast();
        List<String> failures = cluster.pollHealth(
                        RECOVERY_TIMEOUT, health -> health.listFailures().isEmpty())
                .listFailures();
        int slotCount = SlotReport.fetchReport(cluster).getOwnedSlots().cardinality();
        int memberCount = cluster.cluster().listMembers().size();
        if (!failures.isEmpty()
                || fleet.findClusters().size() != 1
                || slotCount != HashSlots.SLOT_COUNT
                || memberCount != plan.nodeCount) {
            throw new ClusterException(
                    "at the end, %d clusters have files, and %s has %d slots, %d members and the problems %s"
                            .formatted(
                                    fleet.findClusters().size(), cluster.getName(), slotCount, memberCount, failures));
        }
    }
}
