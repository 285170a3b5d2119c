package io.relaymem.simulator.invariant;

import io.relaymem.api.HashSlots;
import io.relaymem.api.WriteRequest;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.WriteStatus;
import io.relaymem.engine.move.IncomingMove;
import io.relaymem.engine.move.SlotState;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.MemoryModel;
import io.relaymem.simulator.model.Requests;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Joins the histories of a fleet's clusters into one history of each namespace. Each slot has at most one owner and is never
 * abandoned, only its owner executes writes, its indexes and epochs increase, and no request id is executed twice.
 */
public final class FleetHistory {
    /** The model of one namespace. Its times are those of the first owner, which a later one exceeds by {@link #timeShiftMs}. */
    static final class NamespaceHistory {
        final String name;
        final int slot;
        final MemoryModel model = new MemoryModel();
        final Map<String, WriteOutcome.Applied> resultsByRequestId = new HashMap<>();

        /** The source's expiries while the slot is sealed. They count only if the source resumes. */
        final List<AppliedEntry> sealedExpiries = new ArrayList<>();

        long timeShiftMs;
        long lastIndex;
        long lastEpoch;

        NamespaceHistory(String name) {
            this.name = name;
            this.slot = HashSlots.computeSlot(Requests.toBytes(name));
        }

        void expireMemories(AppliedEntry entry) {
            model.expireNamespace(entry.index(), entry.timestampMs() - timeShiftMs, name);
        }
    }

    private final Map<String, NamespaceHistory> namespaces = new TreeMap<>();

    /** For each cluster, its slot table from each index on. */
    private final Map<String, NavigableMap<Long, SlotTable>> tablesByCluster = new TreeMap<>();

    private final BitSet assignedSlots = new BitSet();
    private final List<SimulatedCluster> clusters = new ArrayList<>();
    private boolean hasLostCluster;
    private long fenceCount;
    private long movedRetryCount;

    /** Only these namespaces may be written. */
    public FleetHistory() {
        for (int i = 0; i < 4; i++) {
            namespaces.put("n" + i, new NamespaceHistory("n" + i));
        }
    }

    /** Replaces the invariants that assume a single cluster. No node of {@code cluster} has applied an entry. */
    public void observeCluster(String name, SimulatedCluster cluster) {
        List.of(
                        ExactlyOnce.class,
                        JustifiedRequestIdRefusals.class,
                        WritesMatchModel.class,
                        SizesMatchModel.class,
                        FreshExactRecalls.class,
                        ReportsConfirmNoStaleState.class,
                        CompleteOrderedPages.class)
                .forEach(cluster::removeObservers);
        tablesByCluster.put(name, new TreeMap<>(Map.of(0L, SlotTable.UNINITIALIZED)));
        cluster.addObserver(new OneOwnerPerSlot(name, cluster));
        clusters.add(cluster);
        if (!hasLostCluster) {
            cluster.addObserver(new FreshFleetRecalls(this, name));
        }
    }

    /** Takes the slots of {@code name} from it. The models cannot undo its writes, so they check nothing any more. */
    public void discardCluster(String name) {
        hasLostCluster = true;
        clusters.forEach(cluster -> cluster.removeObservers(FreshFleetRecalls.class));
        tablesByCluster.put(name, new TreeMap<>(Map.of(0L, SlotTable.UNINITIALIZED)));
    }

    /** Returns the table after the latest entry that any node of {@code cluster} has applied. */
    public SlotTable getTable(String cluster) {
        return getTable(cluster, Long.MAX_VALUE);
    }

    public List<String> listNamespaces() {
        return List.copyOf(namespaces.keySet());
    }

    /** Returns the number of memories in the slots that {@code cluster} owns. */
    public long countMemories(String cluster) {
        return namespaces.values().stream()
                .filter(namespace -> getTable(cluster).isOwned(namespace.slot))
                .mapToLong(namespace -> namespace
                        .model
                        .answerRecall(Requests.createList(namespace.name, 0), Long.MAX_VALUE)
                        .size())
                .sum();
    }

    public long getFenceCount() {
        return fenceCount;
    }

    /** Returns how many retries got a result that an earlier owner had stored. */
    public long getMovedRetryCount() {
        return movedRetryCount;
    }

    SlotTable getTable(String cluster, long index) {
        return Objects.requireNonNull(getTables(cluster).floorEntry(index)).getValue();
    }

    SlotTable getInitialTable(String cluster) {
        return Objects.requireNonNull(getTables(cluster).higherEntry(0L)).getValue();
    }

    NamespaceHistory getNamespace(byte[] name) {
        return Objects.requireNonNull(namespaces.get(Memory.toText(name)));
    }

    List<NamespaceHistory> getNamespaces() {
        return List.copyOf(namespaces.values());
    }

    private NavigableMap<Long, SlotTable> getTables(String cluster) {
        return Objects.requireNonNull(tablesByCluster.get(cluster));
    }

    /** Feeds one cluster's entries to the models. */
    private final class OneOwnerPerSlot extends Invariant {
        private final String name;
        private final SimulatedCluster cluster;
        private long wallOffsetMs;

        OneOwnerPerSlot(String name, SimulatedCluster cluster) {
            this.name = name;
            this.cluster = cluster;
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // An unchanged table is the same instance.
        public void onApplied(SimulatedNode node, AppliedEntry entry) {
            if (entry.historyIndex() <= cluster.getHistory().size()) {
                return;
            }
            SlotTable previous = getTable(name);
            SlotTable table = node.getEngine().getSlotTable();
            wallOffsetMs = entry.type() == EntryType.WALL_OFFSET ? entry.key() : wallOffsetMs;
            if (table.isUnconfirmed(node.getReplica()
                    .getState()
                    .getApplied()
                    .getNumbering()
                    .origin()
                    .backupIndex())) {
                return;
            }
            if (table != previous) {
                getTables(name).put(entry.index(), table);
                checkOwners();
                fenceCount += previous.incoming().stream()
                        .filter(incoming ->
                                table.isOwned(incoming.move().slots().nextSetBit(0)))
                        .count();
            }
            if (hasLostCluster) {
                return;
            }
            if (table.isInitialized()) {
                namespaces.values().forEach(namespace -> applyEntry(namespace, entry, previous, table));
            }
            if (entry.write() != null) {
                applyWrite(entry, entry.write(), table);
            }
        }

        private void checkOwners() {
            BitSet ownedSlots = new BitSet();
            BitSet sealedSlots = new BitSet();
            for (String other : tablesByCluster.keySet()) {
                BitSet slots = getTable(other).entries().selectSlots(SlotState.OWNED);
                if (slots.intersects(ownedSlots)) {
                    throw createViolation(other + " owns a slot of another cluster: "
                            + getTable(other).entries().getRuns());
                }
                ownedSlots.or(slots);
                sealedSlots.or(getTable(other).entries().selectSlots(SlotState.SEALED));
            }
            ownedSlots.or(sealedSlots);
            assignedSlots.or(ownedSlots);
            if (!hasLostCluster && !assignedSlots.equals(ownedSlots)) {
                throw createViolation(name + " has given up a slot that no other cluster owns");
            }
        }

        private void applyEntry(NamespaceHistory namespace, AppliedEntry entry, SlotTable previous, SlotTable table) {
            SlotState previousState =
                    previous.entries().getEntry(namespace.slot).state();
            boolean isExpired = entry.expirySlots().contains(namespace.slot);
            if (table.isSealed(namespace.slot)) {
                if (previousState == SlotState.OWNED) {
                    namespace.sealedExpiries.clear();
                    namespace.lastIndex = entry.index();
                    namespace.lastEpoch = entry.epoch();
                } else if (isExpired || entry.type() == EntryType.WALL_OFFSET) {
                    namespace.sealedExpiries.add(entry);
                }
            } else if (table.isOwned(namespace.slot)) {
                if (previousState == SlotState.IMPORTING) {
                    applyFence(namespace, entry, previous);
                } else if (previousState == SlotState.SEALED) {
                    namespace.sealedExpiries.forEach(deferred -> applyTimeEntry(namespace, deferred));
                } else if (previousState == SlotState.ABSENT) {
                    namespace.model.applyWallOffset(entry.index(), wallOffsetMs);
                } else if (isExpired || entry.type() == EntryType.WALL_OFFSET) {
                    applyTimeEntry(namespace, entry);
                }
            }
        }

        private void applyTimeEntry(NamespaceHistory namespace, AppliedEntry entry) {
            if (entry.type() == EntryType.WALL_OFFSET) {
                namespace.model.applyWallOffset(entry.index(), entry.key() + namespace.timeShiftMs);
            } else {
                namespace.expireMemories(entry);
            }
        }

        private void applyFence(NamespaceHistory namespace, AppliedEntry entry, SlotTable previous) {
            if (entry.index() <= namespace.lastIndex || entry.epoch() <= namespace.lastEpoch) {
                throw createViolation("%s is not above the seal at index %d and epoch %d"
                        .formatted(entry, namespace.lastIndex, namespace.lastEpoch));
            }
            namespace.timeShiftMs += previous.incoming().stream()
                    .filter(incoming -> incoming.move().slots().get(namespace.slot))
                    .mapToLong(IncomingMove::timeShiftMs)
                    .sum();
            namespace.expireMemories(entry);
            namespace.model.applyWallOffset(entry.index(), wallOffsetMs + namespace.timeShiftMs);
        }

        private void applyWrite(AppliedEntry entry, AppliedEntry.Write write, SlotTable table) {
            WriteRequest request = write.attempt().getRequest();
            NamespaceHistory namespace = getNamespace(request.namespace());
            boolean isRefused = write.getStatus() == WriteStatus.WRONG_CLUSTER;
            if (isRefused == table.isOwned(namespace.slot)) {
                throw createViolation(
                        entry + " does not match " + table.entries().getEntry(namespace.slot));
            }
            if (isRefused) {
                return;
            }
            namespace.expireMemories(entry);
            String requestId = Memory.toText(request.requestId());
            WriteOutcome.Applied first = namespace.resultsByRequestId.get(requestId);
            if (!write.getStatus().isStored()) {
                if (first == null && write.getStatus() == WriteStatus.REQUEST_ID_CONFLICT) {
                    throw createViolation(entry + " has a new request id");
                }
            } else if (first != null) {
                if (!first.equals(write.result())) {
                    throw createViolation(entry + " repeats a request whose result was " + first);
                }
                movedRetryCount +=
                        first.index() < table.entries().getEntry(namespace.slot).sinceIndex() ? 1 : 0;
            } else {
                namespace.resultsByRequestId.put(requestId, write.result());
                MemoryModel.Result expected =
                        namespace.model.applyWrite(entry.index(), entry.timestampMs() - namespace.timeShiftMs, request);
                if (!write.result()
                        .equals(new WriteOutcome.Applied(
                                expected.status().getCode(), entry.epoch(), entry.index(), expected.count()))) {
                    throw createViolation(entry + " should have " + expected);
                }
            }
        }
    }
}
