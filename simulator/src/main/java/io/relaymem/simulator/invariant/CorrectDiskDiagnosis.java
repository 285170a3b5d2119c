package io.relaymem.simulator.invariant;

import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.view.DiskStatus;
import io.relaymem.simulator.cluster.NodeDisk;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.storage.RecoveryDiagnosis;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** A wiped disk is found stale. Crashes, I/O errors and moves never make a disk stale, and only a reboot or a move unverified. */
final class CorrectDiskDiagnosis extends Invariant {
    /** The nodes that started stale, and so have written no witness for their present disk. */
    private final Set<SimulatedNode> unwitnessedNodes = new HashSet<>();

    private final Map<SimulatedNode, Long> witnessedGenerations = new HashMap<>();

    @Override
    public void onPolled(SimulatedNode node) {
        if (!unwitnessedNodes.isEmpty() && node.getState().getDurableLegacyStatus() != DiskStatus.STALE) {
            unwitnessedNodes.remove(node);
        }
    }

    @Override
    public void onStarted(SimulatedNode node, RecoveryDiagnosis diagnosis) {
        NodeDisk disk = node.getDisk();
        HardState hardState = node.getState().getHardState();
        long generation = hardState.diskGenerations().getGeneration(node.getNodeId());
        boolean wasUnwitnessed = unwitnessedNodes.remove(node) && !disk.isRemounted();
        boolean mayBeNewerCopy = disk.isAltered() && generation >= witnessedGenerations.getOrDefault(node, 0L);
        boolean isValid = switch (diagnosis.detectedStatus()) {
            case STALE ->
                disk.isWiped() || disk.isAltered() || wasUnwitnessed || (disk.isMoved() && disk.hasOtherHistories());
            case UNVERIFIED -> disk.isWitnessRemoved() || wasUnwitnessed || disk.isMoved() || mayBeNewerCopy;
            case CURRENT -> true;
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
            witnessedGenerations.remove(node);
        } else {
            witnessedGenerations.put(node, generation);
        }
    }
}
