package io.relaymem.consensus.handoff;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.Owner;
import io.relaymem.consensus.handoff.DigestVerdicts.Result;
import io.relaymem.consensus.handoff.DigestVerdicts.Verdict;
import io.relaymem.consensus.log.Entry;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.replication.ControlRequests;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Derives verdicts from the nodes' digest reports, and records in the Raft log those that begin, repeat or end a difference.
 * No snapshot replaces that log before the fence, so every node knows them when it applies the handoff's intent.
 * From then on, each node keeps the verdicts in its hard state, and sends them with its reports.
 */
public final class DigestTable {
    private static final int MAX_CHECK_COUNT = 64;
    private static final long CHECK_INTERVAL_NANOS = 60_000_000_000L;

    private final ReplicaState state;
    private final ReplicaContext context;
    private final ControlRequests controlRequests;
    private final StateQuarantine quarantine;

    /** Client-visible index to node id to digest. */
    private final TreeMap<Long, Map<Integer, Long>> digestsByIndex = new TreeMap<>();

    /** The verdicts of the applied entries. */
    private final DigestVerdicts recorded;

    /** The recorded verdicts, and those that this process has derived. */
    private final DigestVerdicts known;

    /** Whether this process started without a usable disk, and has not applied a check of its own. */
    private boolean hasUncheckedDisk;

    private int unsyncedChangeCount;
    private long lastCheckIndex;
    private long lastCheckNanos;

    /** The highest index at which the sample of a peer without a known difference contradicted this node's. */
    private long mismatchIndex;

    public DigestTable(ReplicaState state, ControlRequests controlRequests) {
        this.state = state;
        this.context = state.getContext();
        this.controlRequests = controlRequests;
        this.quarantine = new StateQuarantine(state);
        this.recorded = new DigestVerdicts(context.config().initialNodeCount());
        this.known = new DigestVerdicts(context.config().initialNodeCount());
        this.hasUncheckedDisk = state.getHardState().getLowestStatus() == DiskStatus.STALE;
        this.lastCheckNanos = context.getNowNanos();
        if (hasStoredVerdicts()) {
            known.mergeEncoded(state.getHardState().knownVerdicts().duplicate());
        }
    }

    /** Reports this node's digest, just after it applied the check at {@code index}. */
    public void onCheckApplied(long index, long token) {
        hasUncheckedDisk &= token != context.incarnation();
        quarantine.onCheckApplied(token);
        lastCheckIndex = index;
        lastCheckNanos = context.getNowNanos();
        if (hasStoredVerdicts()) {
            context.broadcast(new Message.KnownVerdicts(known.encode()));
        }
        Message.DigestReport report =
                new Message.DigestReport(index, context.ports().stateMachine().getDigest());
        context.broadcast(report);
        onReport(context.getNodeId(), report);
    }

    public void onReport(int nodeId, Message.DigestReport report) {
        Map<Integer, Long> digests = digestsByIndex.computeIfAbsent(report.index(), _ -> new TreeMap<>());
        digests.put(nodeId, report.digest());
        if (hasDifference(digests)) {
            context.reportEvent(
                    ReplicaListener.Event.DIGEST_MISMATCH, "index=" + report.index() + " digests=" + digests);
        }
        deriveVerdicts(report.index(), digests);
        updateQuarantine();
        if (digestsByIndex.size() > MAX_CHECK_COUNT) {
            digestsByIndex.pollFirstEntry();
        }
    }

    /** Brings the next check forward. Only that shows which of the two nodes differs from a majority. */
    public void onSampleMismatch(int nodeId, long index) {
        if (!getKnownVerdict(nodeId).isBlocking()) {
            mismatchIndex = Math.max(mismatchIndex, index);
        }
    }

    public void onConflict(Message.DigestConflict conflict) {
        known.mergeVerdict(context.getNodeId(), new Verdict(conflict.generation(), conflict.index(), Result.DIFFERENT));
        updateQuarantine();
    }

    public void onKnownVerdicts(Message.KnownVerdicts verdicts) {
        known.mergeEncoded(ByteBuffer.wrap(verdicts.encoded()));
        updateQuarantine();
    }

    public void overrideVerdict() {
        quarantine.overrideVerdict();
    }

    /** Reports are sent once, so a differing node may have missed those of the majority. */
    public void notifyDifferingNodes() {
        for (int nodeId : context.getMembership().listMembers()) {
            Verdict verdict = getKnownVerdict(nodeId);
            if (verdict.result() == Result.DIFFERENT && nodeId != context.getNodeId()) {
                context.send(nodeId, new Message.DigestConflict(verdict.generation(), verdict.index()));
            }
        }
    }

    /** The old machine's digests must not count for its replacement. */
    public void discardReports(int nodeId) {
        digestsByIndex.values().forEach(digests -> digests.remove(nodeId));
    }

    public void onVerdictsApplied(Entry entry) {
        for (DigestVerdicts verdicts : List.of(recorded, known)) {
            verdicts.mergeEncoded(entry.buffer().slice(entry.getPayloadOffset(), entry.getPayloadLength()));
        }
        updateQuarantine();
    }

    /** Asks for the periodic check, the unrecorded verdicts, and a check of a state that may have replaced a differing one. */
    public void requestEntries() {
        storeVerdicts();
        if (isPeriodicCheckDue()) {
            controlRequests.requestEntry(controlRequests.getHistoryLayer(), EntryType.DIGEST_CHECK, lastCheckIndex);
        }
        if (hasUnrecordedVerdict()) {
            if (state.isRaftKnownEnabled()) {
                byte[] payload = known.encode();
                // Nodes with equal verdicts share one entry.
                long token = UUID.nameUUIDFromBytes(payload).getLeastSignificantBits();
                controlRequests.requestEntry(Layer.RAFT, EntryType.DIGEST_VERDICTS, token, payload);
            } else {
                controlRequests.requestEntry(Layer.LEGACY, EntryType.RAFT_ENABLED, 0);
            }
        }
        if ((hasUncheckedDisk && known.getVerdict(context.getNodeId()).isBlocking())
                || (quarantine.isCheckDue() && !hasSeenOwnDifference())) {
            controlRequests.requestEntry(
                    controlRequests.getHistoryLayer(), EntryType.DIGEST_CHECK, quarantine.getCheckToken());
        }
    }

    /** Returns whether the applied entries forbid the handoff. At one entry, all nodes return the same. */
    public boolean hasRecordedDifference() {
        return recorded.hasBlockingVerdict();
    }

    /** Returns whether the log lacks a verdict that matters to a handoff that has not begun. */
    public boolean hasUnrecordedVerdict() {
        boolean isUnrecorded = false;
        for (int nodeId : context.getMembership().listMembers()) {
            Verdict latest = getKnownVerdict(nodeId);
            Verdict logged = recorded.getVerdict(nodeId);
            isUnrecorded |= (latest.isBlocking() || logged.isBlocking()) && latest.supersedes(logged);
        }
        return isUnrecorded && state.getRecordedPhase().getOwner() == Owner.LEGACY;
    }

    /** Returns the index of the latest check that found a difference that is not resolved, or 0. */
    public long findKnownDifference() {
        return listUnresolvedNodes().stream()
                .mapToLong(nodeId -> known.getVerdict(nodeId).index())
                .max()
                .orElse(0);
    }

    /** Returns whether a crash of this node could still lose a verdict of its hard state. */
    boolean hasUnsyncedVerdict() {
        return unsyncedChangeCount > 0;
    }

    List<Integer> listUnresolvedNodes() {
        return context.getMembership().listMembers().stream()
                .filter(nodeId -> getKnownVerdict(nodeId).isBlocking())
                .toList();
    }

    /** Compares every node's digest at {@code index} with a majority's or, if no majority agrees, with this node's. */
    MigrationOutcome.Checked compareAt(long index) {
        Map<Integer, Long> digests = digestsByIndex.getOrDefault(index, Map.of());
        Long ownDigest = digests.get(context.getNodeId());
        Optional<Long> majorityDigest = findMajorityDigest(digests);
        List<MigrationOutcome.NodeDigest> nodes = new ArrayList<>();
        for (int nodeId : context.getMembership().listMembers()) {
            Long digest = digests.get(nodeId);
            if (digest == null || ownDigest == null) {
                nodes.add(new MigrationOutcome.NodeDigest(nodeId, MigrationOutcome.Comparison.UNVERIFIED, 0));
            } else {
                nodes.add(new MigrationOutcome.NodeDigest(
                        nodeId,
                        digest.equals(majorityDigest.orElse(ownDigest))
                                ? MigrationOutcome.Comparison.EQUAL
                                : MigrationOutcome.Comparison.DIFFERENT,
                        digest));
            }
        }
        return new MigrationOutcome.Checked(index, nodes, listUnresolvedNodes());
    }

    /**
     * A check waits for all pending entries and blocks the later ones, so without a mismatch it starts only while none is pending. Before the
     * handoff, each check that repeats a difference would add an entry to a log that is not compacted.
     */
    private boolean isPeriodicCheckDue() {
        long intervalNanos =
                mismatchIndex > lastCheckIndex ? context.getTimeouts().getContactNanos() : CHECK_INTERVAL_NANOS;
        return context.getNowNanos() - lastCheckNanos > intervalNanos
                && state.isLeader(controlRequests.getHistoryLayer())
                && state.getApplied().getClientIndex() > lastCheckIndex
                && (mismatchIndex > lastCheckIndex
                        || context.ports().stateMachine().getPendingBytes() == 0)
                && (state.getApplied().hasFence() || findKnownDifference() == 0);
    }

    private boolean hasStoredVerdicts() {
        return state.getHardState().knownVerdicts().hasRemaining();
    }

    /** The verdicts that end a difference are kept too, so that a peer's older ones cannot begin it again. */
    private void storeVerdicts() {
        if (hasStoredVerdicts()
                || (state.getRecordedPhase().getOwner() != Owner.LEGACY && known.hasBlockingVerdict())) {
            ByteBuffer encoded = ByteBuffer.wrap(known.encode());
            if (!encoded.equals(state.getHardState().knownVerdicts())) {
                state.recordHardState(state.getHardState().withKnownVerdicts(encoded));
                unsyncedChangeCount++;
                state.getSyncQueue().runWhenDurable(() -> unsyncedChangeCount--);
            }
        }
    }

    private void updateQuarantine() {
        storeVerdicts();
        quarantine.onVerdict(getKnownVerdict(context.getNodeId()));
    }

    /** Returns whether a majority contradicts the latest digest that this process has reported. */
    private boolean hasSeenOwnDifference() {
        int nodeId = context.getNodeId();
        return digestsByIndex.descendingMap().values().stream()
                .filter(digests -> digests.containsKey(nodeId))
                .findFirst()
                .flatMap(digests -> findMajorityDigest(digests).filter(digest -> !digest.equals(digests.get(nodeId))))
                .isPresent();
    }

    private Optional<Long> findMajorityDigest(Map<Integer, Long> digests) {
        List<Long> voterDigests = context.getMembership().listVoters().stream()
                .filter(digests::containsKey)
                .map(digests::get)
                .toList();
        return voterDigests.stream()
                .filter(digest -> Collections.frequency(voterDigests, digest)
                        >= context.getMembership().getMajority())
                .findFirst();
    }

    /** A replacement of the machine ends its difference, even before the new one has started. */
    private Verdict getKnownVerdict(int nodeId) {
        known.mergeVerdict(nodeId, createVerdict(nodeId, 0, Result.EQUAL));
        return known.getVerdict(nodeId);
    }

    /** A node that did not report keeps its verdict, and equal digests of a minority prove nothing. */
    private void deriveVerdicts(long index, Map<Integer, Long> digests) {
        Optional<Long> majorityDigest = findMajorityDigest(digests);
        if (majorityDigest.isPresent() || hasDifference(digests)) {
            digests.forEach((nodeId, digest) -> {
                Result result = majorityDigest
                        .map(expected -> digest.equals(expected) ? Result.EQUAL : Result.DIFFERENT)
                        .orElse(Result.DISPUTED);
                known.mergeVerdict(nodeId, createVerdict(nodeId, index, result));
            });
        }
    }

    private Verdict createVerdict(int nodeId, long index, Result result) {
        return new Verdict(
                state.getHardState().generations().getGeneration(nodeId).number(), index, result);
    }

    private static boolean hasDifference(Map<Integer, Long> digests) {
        return Set.copyOf(digests.values()).size() > 1;
    }
}
