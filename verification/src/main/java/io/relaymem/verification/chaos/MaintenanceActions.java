package io.relaymem.verification.chaos;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.RequestIds;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.MachineReplacement;
import io.relaymem.cluster.backup.StorageClient;
import io.relaymem.config.NodeAddress;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.FaultInjector;
import io.relaymem.verification.FileSearch;
import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.Contents;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.history.Mutation;
import io.relaymem.verification.history.WriteCall;
import io.relaymem.verification.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Performs an operator's actions on a cluster under load, and records their results. */
final class MaintenanceActions {
    private static final Duration TIMEOUT = CheckedRun.RECOVERY_TIMEOUT;

    private final LocalCluster cluster;
    private final CheckedRun run;
    private final FaultInjector faults;
    private final DiskFaults disks;
    private final Backups backups;

    /** The workload's seeds are positive, so the text of a negative one occurs nowhere else. */
    private int lastTextSeed = -1_000_000_000;

    MaintenanceActions(LocalCluster cluster, CheckedRun run, DiskFaults disks, Backups backups) {
        this.cluster = cluster;
        this.run = run;
        this.disks = disks;
        this.backups = backups;
        faults = new FaultInjector(cluster, run);
    }

    /** Returns the action on {@code nodeId}, after doing what must precede it. A transfer goes to {@code otherId}. */
    Runnable prepareAction(MaintenanceStep.Kind kind, int nodeId, int otherId) {
        return switch (kind) {
            case STOP_GRACEFULLY -> () -> faults.stopNode(nodeId).run();
            case REPLACE_MACHINE -> () -> replaceMachine(nodeId);
            case TRANSFER_LEADER ->
                createRepeatedAction("leader transfer", otherId, () -> transferLeadership(nodeId, otherId));
            case BACK_UP -> createRepeatedAction("backup", otherId, () -> backups.createBackup(cluster, otherId));
            case COMPACT -> {
                String text = storeAndForgetText(nodeId);
                yield createRepeatedAction("compaction", nodeId, () -> compactFiles(nodeId, text));
            }
        };
    }

    private Runnable createRepeatedAction(String name, int nodeId, Supplier<ActionResult> command) {
        return () -> {
            run.recordEvent(EventKind.MAINTENANCE, List.of(nodeId), name);
            run.recordResult(CheckedRun.repeatUntilSuccess(TIMEOUT, command));
        };
    }

    private ActionResult transferLeadership(int endpointId, int targetId) {
        long start = HistoryClock.getMicros();
        NodeStatus status = cluster.getAdmin(endpointId).transferLeadership(targetId);
        return new ActionResult.Transfer(
                start,
                HistoryClock.getMicros(),
                targetId,
                status.json().path("leader").asInt(),
                status.json().path("epoch").asLong());
    }

    /** Returns a forgotten text. The search has found it in the node's files, which shows that it can be found. */
    private String storeAndForgetText(int nodeId) {
        int textSeed = --lastTextSeed;
        String text = Contents.createText(textSeed);
        completeWrite(new Mutation(Mutation.Kind.REMEMBER, "secret", textSeed, 0, 0, 0, 0, null));
        Polling.waitUntil(
                "a stored text in the files of node " + nodeId,
                TIMEOUT,
                () -> !findFiles(nodeId, text).isEmpty());
        completeWrite(Mutation.createForget("secret", null));
        return text;
    }

    private void completeWrite(Mutation mutation) {
        Workload workload = run.getWorkload();
        workload.completeWrites(
                List.of(new WriteCall(workload.getReservedNamespace(), RequestIds.generateId(), List.of(mutation))));
    }

    private ActionResult compactFiles(int nodeId, String forgottenText) {
        long start = HistoryClock.getMicros();
        new StorageClient(cluster.getAdmin(nodeId), false).compactFiles();
        List<String> remainingFiles = findFiles(nodeId, forgottenText);
        return new ActionResult.Compaction(start, HistoryClock.getMicros(), nodeId, remainingFiles);
    }

    private List<String> findFiles(int nodeId, String text) {
        return FileSearch.findFilesContaining(cluster.getNode(nodeId).dataDir(), text).stream()
                .map(Path::toString)
                .toList();
    }

    /** The new machine has the old address, to which the peer proxy is bound. The old machine returns once before it. */
    private void replaceMachine(int nodeId) {
        disks.waitUntilAllCurrent();
        Runnable restart = faults.killNodes(List.of(nodeId));
        run.recordEvent(EventKind.MAINTENANCE, List.of(nodeId), "machine replacement");
        Path configFile = cluster.getConfigFile(nodeId);
        try {
            byte[] oldConfig = Files.readAllBytes(configFile);
            MachineReplacement replacement =
                    new MachineReplacement(cluster.getNode(nodeId).host(), false);
            NodeAddress address =
                    CheckedRun.repeatUntilSuccess(TIMEOUT, () -> replacement.replaceLocalNode(cluster, nodeId));
            byte[] newConfig = Files.readAllBytes(configFile);
            waitUntilKnown(address);
            Files.write(configFile, oldConfig);
            startReplacedMachine(nodeId);
            Files.write(configFile, newConfig);
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("exchange " + configFile, e);
        }
        cluster.getDisk(nodeId).wipe();
        cluster.getDisk(nodeId).removeWitness();
        restart.run();
    }

    private void waitUntilKnown(NodeAddress replacement) {
        String pointer = "/nodes/" + (replacement.id() - 1) + "/generation";
        Polling.waitUntil(
                "the other nodes to know " + replacement,
                TIMEOUT,
                () -> cluster.getStatuses().stream()
                        .allMatch(status -> status.json().at(pointer).asInt() == replacement.generation()));
    }

    private void startReplacedMachine(int nodeId) throws IOException {
        long start = HistoryClock.getMicros();
        try {
            cluster.startNode(nodeId);
            Polling.waitUntil("the replaced machine to exit", TIMEOUT, () -> !cluster.isRunning(nodeId));
        } catch (ClusterException e) {
            // It exited before it answered, or not at all. The record says which.
        }
        boolean superseded = !cluster.isRunning(nodeId)
                && Files.readString(cluster.getConsoleFile(nodeId)).contains("another machine has replaced this one");
        cluster.killNodes(nodeId);
        run.recordResult(new ActionResult.ReplacedMachineStart(start, HistoryClock.getMicros(), nodeId, superseded));
    }
}
