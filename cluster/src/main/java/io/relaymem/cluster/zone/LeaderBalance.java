package io.relaymem.cluster.zone;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Plans few leader transfers, after which no further one would make the zones' leader counts more even. */
final class LeaderBalance {
    /** {@code eligibleZones} are those that are not drained and have a healthy node of the cluster. */
    record Candidate(String leaderZone, List<String> eligibleZones) {}

    /** {@code imbalance} is the leader count of the cluster's present zone minus that of {@code zone}. */
    private record Transfer(int clusterIndex, String zone, int imbalance) {}

    private final List<Candidate> clusters;
    private final List<String> leaderZones;
    private final Multiset<String> leaderCounts;

    private LeaderBalance(List<Candidate> clusters) {
        this.clusters = clusters;
        leaderZones =
                new ArrayList<>(clusters.stream().map(Candidate::leaderZone).toList());
        leaderCounts = HashMultiset.create(leaderZones);
    }

    /** Returns the zone in which each of {@code clusters} should have its leader. */
    static List<String> chooseLeaderZones(List<Candidate> clusters) {
        LeaderBalance balance = new LeaderBalance(clusters);
        // Each transfer lowers the sum of the squared counts, so the loop ends.
        for (Optional<Transfer> next = balance.findBestTransfer();
                next.isPresent();
                next = balance.findBestTransfer()) {
            Transfer transfer = next.get();
            balance.leaderCounts.remove(balance.leaderZones.set(transfer.clusterIndex(), transfer.zone()));
            balance.leaderCounts.add(transfer.zone());
        }
        return balance.leaderZones;
    }

    private Optional<Transfer> findBestTransfer() {
        return IntStream.range(0, clusters.size())
                .boxed()
                .flatMap(index -> clusters.get(index).eligibleZones().stream()
                        .map(zone -> new Transfer(
                                index, zone, leaderCounts.count(leaderZones.get(index)) - leaderCounts.count(zone))))
                .filter(transfer -> transfer.imbalance() > 1)
                .max(Comparator.comparingInt(Transfer::imbalance));
    }
}
