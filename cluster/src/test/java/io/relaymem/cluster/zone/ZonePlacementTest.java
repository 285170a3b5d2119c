package io.relaymem.cluster.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.relaymem.cluster.fleet.HostsFile.Host;
import io.relaymem.cluster.zone.LeaderBalance.Candidate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonePlacementTest {
    private static List<Host> createHosts(String zoneLetters) {
        return IntStream.range(0, zoneLetters.length())
                .mapToObj(index -> new Host("host" + index, zoneLetters.substring(index, index + 1)))
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"abc, 0, abcab", "abc, 1, bcabc", "abc, 2, cabca", "aabbc, 1, aabbc", "a, 2, aaaaa"})
    void assignsZonesInTurnOrAsListed(String zones, int rotation, String expectedZones) {
        Map<Integer, String> zonesByNodeId = ZonePlacement.assignZones(List.of(zones.split("")), 5, rotation);

        assertThat(String.join("", new TreeMap<>(zonesByNodeId).values())).isEqualTo(expectedZones);
    }

    @Test
    void hostsSortedByZoneLieTwoTwoOneAndEachZoneHasTheSingleNodeEquallyOften() {
        List<Host> hosts = createHosts("a".repeat(134) + "b".repeat(133) + "c".repeat(133));
        List<List<Host>> clusters = ZonePlacement.groupHosts(hosts, 5);
        Multiset<String> singleNodeZones = HashMultiset.create();

        for (List<Host> cluster : clusters) {
            Multiset<String> zones = HashMultiset.create(Lists.transform(cluster, Host::zone));
            assertThat(zones.entrySet()).map(Multiset.Entry::getCount).containsExactlyInAnyOrder(2, 2, 1);
            zones.stream().filter(zone -> zones.count(zone) == 1).forEach(singleNodeZones::add);
        }

        assertThat(clusters.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(hosts);
        assertThat(singleNodeZones.entrySet()).map(Multiset.Entry::getCount).containsExactlyInAnyOrder(26, 27, 27);
    }

    @Test
    void evenlySpreadConsecutiveHostsStayTogether() {
        List<Host> hosts = createHosts("aabbc" + "cbcab");

        assertThat(ZonePlacement.groupHosts(hosts, 5)).isEqualTo(Lists.partition(hosts, 5));
    }

    @Test
    void refusesAZoneThatWouldHoldAMajority() {
        assertThatThrownBy(() -> ZonePlacement.groupHosts(createHosts("aaaaabbbcc"), 5))
                .hasMessageContainingAll("zone a has 5 of the 10 hosts", "at most 4");
    }

    @Test
    void balancesLeadersWithTheFewestTransfersAndOnlyToEligibleZones() {
        List<Candidate> clusters = new ArrayList<>(Collections.nCopies(3, new Candidate("a", List.of("a"))));
        clusters.addAll(Collections.nCopies(4, new Candidate("a", List.of("a", "b", "c"))));
        clusters.addAll(Collections.nCopies(2, new Candidate("b", List.of("a", "b", "c"))));

        List<String> zones = LeaderBalance.chooseLeaderZones(clusters);

        assertThat(zones.subList(0, 3)).containsOnly("a");
        assertThat(zones.subList(3, 7)).containsExactlyInAnyOrder("b", "c", "c", "c");
        assertThat(zones.subList(7, 9)).containsOnly("b");
    }
}
