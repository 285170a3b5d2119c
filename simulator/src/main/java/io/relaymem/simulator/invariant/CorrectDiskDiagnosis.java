package io.relaymem.simulator.invariant;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.simulator.cluster.NodeDisk;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.storage.RecoveryDiagnosis;
import io.relaymem.storage.wal.Witness;
import java.util.HashSet;
import java.util.Set;

/**
 * A wiped disk is found stale, and so is an old copy on a host whose witness is newer. Crashes, I/O errors and moves never make
 * a disk stale that descends from the host's witness or has rejoined since, and only a reboot or a move makes it unverified.
 */
final class CorrectDiskDiagnosis extends Invariant {
    /** The nodes that started stale, and so have written no witness for their present disk. */
    private final Set<SimulatedNode> unwitnessedNodes = new HashSet<>();

    /** The generations under which an undetected old copy ran. Of two disks with one of them, neither need be the older. */
    private final Set<NodeGeneration> branchedGenerations = new HashSet<>();

    /** The nodes whose disk is an undetected old copy that has not rejoined. */
    private final Set<SimulatedNode> branchedNodes = new HashSet<>();

    private record NodeGeneration(SimulatedNode node, long generation) {}

    @Override
    public void onPolled(SimulatedNode node) {
        if (!unwitnessedNodes.isEmpty() && node.getState().getDurableLegacyStatus() != DiskStatus.STALE) {
            unwitnessedNodes.remove(node);
        }
        // Such a copy also adopts the generation of the disk that it replaced. One that it takes ends in its
        // incarnation.
        if (branchedNodes.contains(node)
                && (int) node.getDiskGeneration()
                        != (int) node.getState().getContext().incarnation()) {
            branchedGenerations.add(new NodeGeneration(node, node.getDiskGeneration()));
        }
    }

    @Override
    public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
        if (event == ReplicaListener.Event.REJOINED) {
            branchedNodes.remove(node);
        }
    }

    @Override
    public void onStarted(SimulatedNode node, RecoveryDiagnosis diagnosis) {
        NodeDisk disk = node.getDisk();
        HardState hardState = node.getState().getHardState();
        long generation = hardState.diskGenerations().getGeneration(node.getNodeId());
        boolean wasUnwitnessed = unwitnessedNodes.remove(node) && !disk.isRemounted();
        Witness.Content witness = disk.getWitnessAtStart();
        boolean isBelowWitness = witness != null && generation < witness.diskGeneration();
        boolean isAboveWitness = witness == null || generation > witness.diskGeneration();
        boolean hasForeignWitness = disk.isMoved() && !disk.descendsFromWitness() && !isAboveWitness;
        boolean mayBeNewerCopy = disk.isAltered()
                && (isAboveWitness || branchedGenerations.contains(new NodeGeneration(node, generation)));
        boolean isValid = switch (diagnosis.detectedStatus()) {
            case STALE -> disk.isWiped() || disk.isAltered() || wasUnwitnessed || hasForeignWitness;
            case UNVERIFIED ->
                !isBelowWitness && (disk.isWitnessRemoved() || wasUnwitnessed || disk.isMoved() || mayBeNewerCopy);
            case CURRENT -> !isBelowWitness;
        };
        if (!isValid) {
            throw createViolation("no injected fault explains " + diagnosis + " on " + node);
        }
        DiskStatus maxStatus = disk.isWitnessRemoved() ? DiskStatus.UNVERIFIED : DiskStatus.CURRENT;
        if (node.getLowestStatus().compareTo(disk.isWiped() ? DiskStatus.STALE : maxStatus) > 0) {
            throw createViolation(node + " started as " + node.getLowestStatus() + " after a wipe or reboot");
        }
        if (hardState.getHighestStatus() == DiskStatus.STALE) {
            unwitnessedNodes.add(node);
            branchedNodes.remove(node);
        } else if (disk.isAltered() && (diagnosis.detectedStatus() == DiskStatus.UNVERIFIED || disk.hasOtherHosts())) {
            branchedNodes.add(node);
            branchedGenerations.add(new NodeGeneration(node, generation));
        }
    }
}
