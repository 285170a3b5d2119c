package io.relaymem.simulator.cluster;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How a cluster starts from a backup.
 *
 * @param lostEntries the entries of earlier clusters that the backup lacks
 * @param startNanos the simulated time at which the nodes are initialized
 */
public record SimulatedRestore(SimulatedBackup backup, List<AppliedEntry> lostEntries, long startNanos) {
    /** Describes a restore of {@code backup} that happens {@code delayNanos} after {@code previous} was lost. */
    public static SimulatedRestore createAfter(SimulatedCluster previous, SimulatedBackup backup, long delayNanos) {
        SimulatedRestore earlier = previous.getRestore();
        Set<AppliedEntry> lost = new LinkedHashSet<>(earlier == null ? List.of() : earlier.lostEntries);
        lost.addAll(previous.getHistory());
        backup.history().forEach(lost::remove);
        return new SimulatedRestore(
                backup, List.copyOf(lost), previous.getEvents().getNowNanos() + delayNanos);
    }

    /** Returns the length of the history at this restore, after those at the earlier ones. */
    public List<Integer> listRestoredLengths() {
        return Stream.concat(
                        backup.restoredLengths().stream(),
                        Stream.of(backup.history().size()))
                .toList();
    }
}
