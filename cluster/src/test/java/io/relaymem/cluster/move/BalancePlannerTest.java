package io.relaymem.cluster.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.relaymem.api.HashSlots;
import io.relaymem.config.SlotRange;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BalancePlannerTest {
    private static final long GIB = 1L << 30;

    private final long[] bytes = new long[HashSlots.SLOT_COUNT];
    private final long[] requests = new long[HashSlots.SLOT_COUNT];
    private final Map<String, BitSet> slotsByName = new LinkedHashMap<>();
    private final Map<String, Long> capacitiesByName = new HashMap<>();

    @Test
    void dividesTheSlotsOfAnEmptyFleetEvenlyInOneRangeForEachMove() {
        createFleet(2, 2);

        List<PlannedMove> moves = applyMoves(BalancePlanner.planBalance(measureLoad()));

        assertThat(moves).hasSize(2).allMatch(move -> move.slots().size() == 1);
        assertThat(slotsByName.values()).allMatch(slots -> slots.cardinality() == 4_096);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, 1", "2, 2, 2", "3, 80, 4", "4, 7, 0"})
    void balancesSkewedBytesAndThenMovesNothing(long seed, int clusterCount, int addedCount) {
        Random random = new Random(seed);
        Arrays.setAll(bytes, slot -> (long) (random.nextExponential() * (slot < 4_000 ? 30_000 : 10_000)));
        createFleet(clusterCount, addedCount);

        List<PlannedMove> moves = applyMoves(BalancePlanner.planBalance(measureLoad()));

        long meanBytes = Arrays.stream(bytes).sum() / slotsByName.size();
        assertThat(slotsByName.values())
                .allSatisfy(
                        slots -> assertThat(measureLoad().sumBytes(slots)).isCloseTo(meanBytes, withinPercentage(6)));
        assertThat(moves.stream().map(PlannedMove::from))
                .noneMatch(name -> moves.stream().anyMatch(move -> move.to().equals(name)));
        assertThat(moves.stream().mapToInt(move -> move.slots().size()).sum()).isLessThan(3 * slotsByName.size());
        assertThat(BalancePlanner.planBalance(measureLoad())).isEmpty();
    }

    @Test
    void busySlotStaysAndItsClusterGivesOthersAway() {
        Arrays.fill(bytes, 10_000);
        Arrays.fill(requests, 100);
        requests[8_191] = 1_000_000;
        createFleet(2, 0);

        applyMoves(BalancePlanner.planBalance(measureLoad()));

        assertThat(slotsByName.get("c1").cardinality()).isBetween(5_000, 7_000);
        assertThat(BalancePlanner.planBalance(measureLoad())).isEmpty();
    }

    @Test
    void sharesFollowMaxMemoryAndLoadOverfillsNoCluster() {
        Arrays.fill(bytes, 3 * GIB / 2 / HashSlots.SLOT_COUNT);
        Arrays.fill(requests, 0, 100, 1_000_000);
        createFleet(2, 0);
        applyMoves(BalancePlanner.planBalance(measureLoad()));
        assertThat(measureLoad().sumBytes(slotsByName.get("c2"))).isLessThanOrEqualTo(GIB * 9 / 10);

        Arrays.fill(requests, 0);
        capacitiesByName.put("c1", 3 * GIB);
        applyMoves(BalancePlanner.planBalance(measureLoad()));
        assertThat(slotsByName.get("c2").cardinality()).isCloseTo(4_096, withinPercentage(2));
    }

    @Test
    void removalMovesAllSlotsOfOnlyThatCluster() {
        Arrays.fill(bytes, 10_000);
        bytes[6_000] = GIB / 2;
        createFleet(3, 1);

        assertThat(applyMoves(BalancePlanner.planRemoval(measureLoad(), "c2")))
                .allMatch(move -> move.from().equals("c2"));
        assertThat(slotsByName.get("c2").isEmpty()).isTrue();
    }

    @Test
    void removalThatDoesNotFitIsRefused() {
        Arrays.fill(bytes, GIB / HashSlots.SLOT_COUNT);
        createFleet(2, 0);

        assertThatThrownBy(() -> BalancePlanner.planRemoval(measureLoad(), "c2"))
                .hasMessageContaining("do not fit");
    }

    private void createFleet(int clusterCount, int addedCount) {
        for (int index = 0; index < clusterCount + addedCount; index++) {
            slotsByName.put(
                    "c" + (index + 1),
                    SlotRange.toBitSet(
                            index < clusterCount ? List.of(SlotRange.divideSlots(index, clusterCount)) : List.of()));
        }
    }

    private FleetLoad measureLoad() {
        List<FleetLoad.Member> members = slotsByName.entrySet().stream()
                .map(cluster -> new FleetLoad.Member(
                        cluster.getKey(),
                        cluster.getValue(),
                        cluster.getValue().stream()
                                .mapToLong(slot -> bytes[slot])
                                .sum(),
                        capacitiesByName.getOrDefault(cluster.getKey(), GIB)))
                .toList();
        return new FleetLoad(members, bytes, requests);
    }

    private List<PlannedMove> applyMoves(List<PlannedMove> moves) {
        for (PlannedMove move : moves) {
            BitSet slots = SlotRange.toBitSet(move.slots());
            assertThat(slots.stream()).allMatch(slotsByName.get(move.from())::get);
            slotsByName.get(move.from()).andNot(slots);
            slotsByName.get(move.to()).or(slots);
        }
        return moves;
    }
}
