package io.relaymem.simulator.random;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.simulator.cluster.NodeDisk;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.event.SeededRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Moves disks and their copies between hosts that keep their witnesses, and starts nodes without their data volumes. */
final class HostFaults {
    private static final int HOST_COUNT = 3;

    /** A copy of a disk, and a host whose witness it matches or continues. */
    private record Copy(DiskImage image, int hostId) {}

    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final Schedule schedule;
    private final DiskFaultBound bound;
    private final Map<SimulatedNode, List<Copy>> copiesByNode = new HashMap<>();

    HostFaults(SimulatedCluster cluster, SeededRandom random, Schedule schedule, DiskFaultBound bound) {
        this.cluster = cluster;
        this.random = random;
        this.schedule = schedule;
        this.bound = bound;
    }

    void injectFault(SimulatedNode node) {
        List<Consumer<SimulatedNode>> faults = List.of(
                this::moveDisk,
                this::moveDisk,
                this::moveDisk,
                this::startCopyOnEarlierHost,
                this::startCopyOnEarlierHost,
                this::startCopyOnEarlierHost,
                this::startWithoutVolume,
                _ -> startAllWithoutVolumes());
        random.drawElement(faults).accept(node);
    }

    void mountVolumes() {
        cluster.getNodes().forEach(node -> node.getDisk().mountVolume());
    }

    private void moveDisk(SimulatedNode node) {
        NodeDisk disk = node.getDisk();
        if (bound.permitsWipe(node) && bound.keepsQuorum(node, DiskStatus.UNVERIFIED)) {
            int hostId = disk.getHostId();
            disk.moveToHost((hostId + random.nextInt(1, HOST_COUNT)) % HOST_COUNT);
            saveCopy(node, hostId);
            node.startProcess();
            if (random.nextBoolean()) {
                schedule.runAfterFaultDuration(() -> saveCopy(node, hostId));
            }
        }
    }

    private void startCopyOnEarlierHost(SimulatedNode node) {
        List<Copy> copies = copiesByNode.get(node);
        if (copies != null) {
            startCopy(node, random.drawElement(copies));
        }
    }

    /** The node may rejoin meanwhile, which makes its volume an old copy. */
    private void startWithoutVolume(SimulatedNode node) {
        NodeDisk disk = node.getDisk();
        if (bound.permitsAlteration(node) && bound.keepsQuorum(node, DiskStatus.STALE)) {
            Copy volume = new Copy(disk.copyImage(), disk.getHostId());
            disk.wipeData();
            node.startProcess();
            schedule.runAfterFaultDuration(() -> startCopy(node, volume));
        }
    }

    private void startAllWithoutVolumes() {
        if (cluster.getNodes().stream().allMatch(node -> bound.getWorstStatus(node) == DiskStatus.CURRENT)) {
            cluster.getNodes().forEach(node -> node.getDisk().unmountVolume());
            cluster.startNodes();
            schedule.runAfterFaultDuration(this::mountVolumes);
        }
    }

    private void startCopy(SimulatedNode node, Copy copy) {
        if (bound.permitsAlteration(node) && bound.keepsQuorum(node, DiskStatus.STALE)) {
            node.getDisk().moveToHost(copy.hostId());
            node.getDisk().restoreImage(copy.image());
            node.startProcess();
        }
    }

    private void saveCopy(SimulatedNode node, int hostId) {
        copiesByNode
                .computeIfAbsent(node, _ -> new ArrayList<>())
                .add(new Copy(node.getDisk().copyImage(), hostId));
    }
}
