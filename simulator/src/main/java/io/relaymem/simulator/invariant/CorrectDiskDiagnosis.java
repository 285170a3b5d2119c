package io.relaymem.simulator.invariant;

import io.relaymem.consensus.view.DiskStatus;
import io.relaymem.simulator.cluster.NodeDisk;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.storage.RecoveryDiagnosis;

/** A wiped disk is found stale. Crashes and I/O errors alone never make a disk stale, and only a reboot unverified. */
final class CorrectDiskDiagnosis extends Invariant {
    @Override
    public void onStarted(SimulatedNode node, RecoveryDiagnosis diagnosis) {
        NodeDisk disk = node.getDisk();
        boolean isValid = switch (diagnosis.detectedStatus()) {
            case STALE -> disk.isWiped() || disk.isAltered();
            case UNVERIFIED -> disk.isWitnessRemoved();
            case CURRENT -> true;
        };
        if (!isValid) {
            throw createViolation("no injected fault explains " + diagnosis + " on " + node);
        }
        DiskStatus maxStatus = disk.isWitnessRemoved() ? DiskStatus.UNVERIFIED : DiskStatus.CURRENT;
        if (node.getLowestStatus().compareTo(disk.isWiped() ? DiskStatus.STALE : maxStatus) > 0) {
            throw createViolation(node + " started as " + node.getLowestStatus() + " after a wipe or reboot");
        }
    }
}
