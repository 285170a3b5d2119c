package io.relaymem.cluster.backup;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.local.FleetDirectory;
import io.relaymem.admin.local.FleetShare;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.config.FleetMap;
import io.relaymem.config.SlotRange;
import io.relaymem.storage.snapshot.BackupFile;
import io.relaymem.storage.snapshot.BackupOwner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The directory that {@code fleet backup} fills with one file for each cluster. */
public record FleetBackup(Path directory) {
    private static final String SUFFIX = ".backup";

    public BackupFile getFile(String clusterName) {
        return new BackupFile(directory.resolve(clusterName + SUFFIX));
    }

    /** Returns the clusters' names and slots, in the order of their numbers. Throws unless each slot has exactly one owner. */
    public List<FleetShare> readShares() {
        List<String> names;
        try (Stream<Path> files = Files.list(directory)) {
            names = files.map(file -> String.valueOf(file.getFileName()))
                    .filter(name -> name.endsWith(SUFFIX))
                    .map(name -> name.substring(0, name.length() - SUFFIX.length()))
                    .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
                    .toList();
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("list the backups in " + directory, e);
        }
        findOwnershipProblem(names).ifPresent(problem -> {
            throw new ClusterException("%s is not one complete backup of a fleet: %s".formatted(directory, problem));
        });
        return names.stream()
                .map(name -> new FleetShare(name, readSlots(name), names.size()))
                .toList();
    }

    /** Names the slots that the backups of {@code clusterNames} lack or hold twice, if there are any. */
    public Optional<String> findOwnershipProblem(List<String> clusterNames) {
        BitSet missingSlots = SlotRange.toBitSet(List.of(SlotRange.ALL));
        for (String name : clusterNames) {
            BitSet slots = SlotRange.toBitSet(readSlots(name));
            BitSet repeatedSlots = (BitSet) slots.clone();
            repeatedSlots.andNot(missingSlots);
            if (!repeatedSlots.isEmpty()) {
                return Optional.of(
                        "two files hold the slots " + SlotRange.formatSlots(SlotRange.fromBitSet(repeatedSlots)));
            }
            missingSlots.andNot(slots);
        }
        return Optional.of(missingSlots)
                .filter(slots -> !slots.isEmpty())
                .map(slots -> "no file holds the slots " + SlotRange.formatSlots(SlotRange.fromBitSet(slots)));
    }

    public List<SlotRange> readSlots(String clusterName) {
        BackupFile file = getFile(clusterName);
        BackupOwner owner = file.readHeader().owner();
        if (owner == null) {
            throw new ClusterException(
                    file.path() + " is from release 0.1.0, and names no slots; restore each cluster by itself");
        }
        return SlotRange.parseSlots(owner.slots());
    }

    /** Creates the files of a local fleet in {@code path}, without starting it. {@code template} is as for {@link LocalFleet#start}. */
    public void restoreFleet(Path path, ClusterOptions.Builder template) {
        FleetDirectory fleet = new FleetDirectory(path);
        if (fleet.hasFleet() || LocalCluster.isClusterDirectory(path)) {
            throw new ClusterException(
                    "--restore needs a new directory, but %s has a fleet or cluster; without --restore, it is started as it is"
                            .formatted(path));
        }
        List<FleetShare> shares = readShares();
        int basePort = template.build().basePort();
        for (int index = 0; index < shares.size(); index++) {
            String name = shares.get(index).clusterName();
            ClusterOptions options = template.basePort(basePort + index * ClusterOptions.PORT_COUNT)
                    .fleet(shares.get(index))
                    .build();
            ClusterRestorer.restoreCluster(fleet.getCluster(name).root(), options, getFile(name));
        }
        fleet.runLocked(() -> JsonFiles.replaceFile(
                fleet.getFleetFile(),
                FleetMap.ofMovableSlots(shares.stream().map(fleet::readCluster).toList())));
    }
}
