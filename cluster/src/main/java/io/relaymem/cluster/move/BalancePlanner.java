package io.relaymem.cluster.move;

import io.relaymem.admin.ClusterException;
import io.relaymem.api.HashSlots;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Plans the moves that give each cluster a share of the fleet's bytes and requests in proportion to its max-memory. A cluster only
 * gives or only takes, and slots leave in ranges. See journal/fleet-commands.md.
 */
public final class BalancePlanner {
    /** A fleet is balanced while each cluster is this close to its share, so that noise in the load moves nothing. */
    private static final double TOLERANCE = 0.05;

    /** A cluster this close to its share, or to its limit, takes no slots beyond one that does not fit. */
    private static final double SETTLED_GAP = 0.01;

    /** Divides the slots of a nearly empty fleet evenly. */
    private static final int BASE_BYTES_PER_SLOT = 64;

    /** At 1,000 requests/s in all, the load weighs half as much as the bytes. It approaches their weight above that. */
    private static final double SIGNIFICANT_REQUEST_COUNT = 60_000;

    /** A cluster that takes slots keeps the rest of its max-memory free. */
    private static final double MAX_FILL_RATIO = 0.9;

    /** The planned state of one cluster. */
    private static final class Account {
        final FleetLoad.Member member;
        final double share;
        final BitSet slots;

        /** Its weight minus its {@link #share}. */
        double excess;

        double freeBytes;

        /** Whether it has reached its share, so that the remainder starts no further move. */
        boolean isSettled;

        Account(FleetLoad.Member member, double share, double weight) {
            this.member = member;
            this.share = share;
            slots = (BitSet) member.slots().clone();
            excess = weight - share;
            freeBytes = MAX_FILL_RATIO * member.maxMemoryBytes() - member.usedBytes();
        }
    }

    private final FleetLoad load;
    private final double[] weightsBySlot = new double[HashSlots.SLOT_COUNT];
    private final List<Account> accounts;

    /** The slots that change their cluster, by the names of the source and the target. */
    private final Map<List<String>, BitSet> slotsByRoute = new LinkedHashMap<>();

    private BalancePlanner(FleetLoad load, @Nullable String removedName) {
        this.load = load;
        BitSet slots = new BitSet();
        load.listMembers().forEach(member -> slots.or(member.slots()));
        double totalBytes = load.sumBytes(slots) + (double) BASE_BYTES_PER_SLOT * slots.cardinality();
        double totalRequests = load.sumRequests(slots) + SIGNIFICANT_REQUEST_COUNT;
        slots.stream()
                .forEach(slot -> weightsBySlot[slot] = (load.getBytes(slot) + BASE_BYTES_PER_SLOT) / totalBytes
                        + load.getRequests(slot) / totalRequests);
        ToLongFunction<FleetLoad.Member> capacity =
                member -> member.name().equals(removedName) ? 0 : member.maxMemoryBytes();
        double weightPerByte = sumWeights(slots)
                / load.listMembers().stream().mapToLong(capacity).sum();
        accounts = load.listMembers().stream()
                .map(member ->
                        new Account(member, weightPerByte * capacity.applyAsLong(member), sumWeights(member.slots())))
                .toList();
    }

    /** Returns no move if the fleet is balanced. */
    public static List<PlannedMove> planBalance(FleetLoad load) {
        BalancePlanner planner = new BalancePlanner(load, null);
        if (planner.accounts.stream().anyMatch(account -> Math.abs(account.excess) > TOLERANCE * account.share)) {
            List<Account> targets = planner.listAccounts(account -> account.excess < 0);
            for (Account source :
                    planner.listAccounts(account -> account.excess > 0).reversed()) {
                targets.forEach(target -> planner.giveSlots(source, target));
            }
            double minWeight = SETTLED_GAP
                    * planner.accounts.stream()
                            .mapToDouble(account -> account.share)
                            .min()
                            .orElseThrow();
            planner.slotsByRoute.values().removeIf(slots -> planner.sumWeights(slots) < minWeight);
        }
        return planner.listMoves();
    }

    /** Returns the moves that leave {@code removedName} without slots, and move no others. Throws if they do not fit. */
    public static List<PlannedMove> planRemoval(FleetLoad load, String removedName) {
        if (load.listMembers().size() == 1) {
            throw new ClusterException("no other cluster can take the slots of " + removedName);
        }
        BalancePlanner planner = new BalancePlanner(load, removedName);
        Account source = planner.listAccounts(account -> account.member.name().equals(removedName))
                .getFirst();
        List<Account> targets = planner.listAccounts(account -> !account.equals(source));
        targets.forEach(target -> planner.giveSlots(source, target));
        double overheadFactor = planner.computeOverheadFactor(source);
        for (int slot : source.slots.stream().toArray()) {
            double requiredBytes = overheadFactor * load.getBytes(slot);
            Account target = targets.stream()
                    .filter(account -> requiredBytes <= Math.max(0, account.freeBytes))
                    .min(Comparator.comparingInt(account ->
                            account.slots.get(slot + 1) || (slot > 0 && account.slots.get(slot - 1)) ? 0 : 1))
                    .orElseThrow(() -> new ClusterException(
                            "the %d bytes of %s do not fit into %d%% of the other clusters' max-memory; raise it with `relaymem fleet set`"
                                    .formatted(
                                            source.member.usedBytes(), removedName, Math.round(100 * MAX_FILL_RATIO))));
            planner.assignSlot(slot, source, target, requiredBytes);
        }
        return planner.listMoves();
    }

    /** Returns the selected accounts, the furthest below its share first. */
    private List<Account> listAccounts(Predicate<Account> condition) {
        return accounts.stream()
                .filter(condition)
                .sorted(Comparator.comparingDouble(account -> account.excess))
                .toList();
    }

    /** Passes slots from the highest on, until either cluster has its share. Only a heavy slot that would overshoot is skipped. */
    private void giveSlots(Account source, Account target) {
        if (source.isSettled || target.isSettled) {
            return;
        }
        double overheadFactor = computeOverheadFactor(source);
        for (int slot = source.slots.length() - 1; slot >= 0; slot = source.slots.previousSetBit(slot - 1)) {
            double gap = Math.min(source.excess, -target.excess);
            double requiredBytes = overheadFactor * load.getBytes(slot);
            if (gap > weightsBySlot[slot] / 2 && requiredBytes <= target.freeBytes) {
                assignSlot(slot, source, target, requiredBytes);
            } else if (gap <= SETTLED_GAP * target.share) {
                (source.excess < -target.excess ? source : target).isSettled = true;
                return;
            } else if (target.freeBytes < SETTLED_GAP * target.member.maxMemoryBytes()) {
                target.isSettled = true;
                return;
            }
        }
    }

    /** Returns how much of max-memory a byte of the account's slots takes. */
    private double computeOverheadFactor(Account account) {
        return Math.max(1, account.member.usedBytes() / Math.max(1.0, (double) load.sumBytes(account.member.slots())));
    }

    private void assignSlot(int slot, Account source, Account target, double requiredBytes) {
        source.slots.clear(slot);
        source.excess -= weightsBySlot[slot];
        target.slots.set(slot);
        target.excess += weightsBySlot[slot];
        target.freeBytes -= requiredBytes;
        slotsByRoute
                .computeIfAbsent(List.of(source.member.name(), target.member.name()), _ -> new BitSet())
                .set(slot);
    }

    private double sumWeights(BitSet slots) {
        return slots.stream().mapToDouble(slot -> weightsBySlot[slot]).sum();
    }

    private List<PlannedMove> listMoves() {
        return slotsByRoute.entrySet().stream()
                .map(route ->
                        PlannedMove.of(route.getKey().getFirst(), route.getKey().getLast(), route.getValue(), load))
                .toList();
    }
}
