package io.relaymem.verification.chaos;

import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.Polling;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.fault.NodeDisk;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.history.EventKind;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** Replaces disks within the documented bound: two at a time, of which at most one is old and has no witness. */
final class DiskFaults {
    private enum Replacement {
        EMPTY,
        OLD,
        CORRUPT,
        INTACT
    }

    private final LocalCluster cluster;
    private final CheckedRun run;

    DiskFaults(LocalCluster cluster, CheckedRun run) {
        this.cluster = cluster;
        this.run = run;
    }

    /** Waits until every node has recovered from earlier disk faults, so that the next stays within the bound. */
    void waitUntilAllCurrent() {
        Polling.waitUntil(
                "every node's disk to be current in both layers",
                CheckedRun.RECOVERY_TIMEOUT,
                () -> cluster.getStatuses().stream()
                                .filter(NodeStatus::isDiskCurrent)
                                .count()
                        == cluster.getNodeIds().size());
    }

    /** Copies the disk of a stopped or paused node; a later fault may restore it as an old disk. */
    void saveCopy(int nodeId) {
        cluster.getDisk(nodeId).saveCopy();
    }

    void removeWitnesses(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> replaceDisk(nodeId, Replacement.INTACT, true, 0));
    }

    void replaceDisks(List<Integer> nodeIds, RandomGenerator random) {
        boolean hasUndetectableDisk = false;
        for (int nodeId : nodeIds) {
            Replacement replacement = random.nextInt(4) == 0
                    ? Replacement.OLD
                    : Replacement.values()[random.nextInt(Replacement.values().length)];
            boolean reboots = random.nextBoolean() || replacement == Replacement.INTACT;
            if (replacement == Replacement.OLD) {
                reboots &= !hasUndetectableDisk;
                hasUndetectableDisk |= reboots;
            }
            replaceDisk(nodeId, replacement, reboots, random.nextLong());
        }
    }

    private void replaceDisk(int nodeId, Replacement replacement, boolean reboots, long corruptionSeed) {
        NodeDisk disk = cluster.getDisk(nodeId);
        switch (replacement) {
            case EMPTY -> disk.wipe();
            case OLD -> disk.restoreCopy();
            case CORRUPT -> disk.corrupt(corruptionSeed);
            case INTACT -> {}
        }
        if (reboots) {
            disk.removeWitness();
        }
        run.recordEvent(
                EventKind.DISK,
                List.of(nodeId),
                replacement.name().toLowerCase(Locale.ROOT) + (reboots ? ", reboot" : ""));
    }
}
