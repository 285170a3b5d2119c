package io.relaymem.simulator.invariant;

import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** The answers to an operator's commands agree with the history, and no digest check finds a difference that was not injected. */
final class TruthfulMigrationOutcomes extends Invariant {
    private static final Pattern MISMATCH_INDEX = Pattern.compile("index=(\\d+)");
    private static final Pattern MISMATCH_DIGEST = Pattern.compile("(\\d+)=(-?\\d+)");

    private record ReportedDigest(long index, int nodeId, long digest) {}

    private final SimulatedCluster cluster;
    private final Set<Integer> attemptIdsAfterFence = new HashSet<>();

    /** The digest that each process had when it applied a check, including an injected difference. */
    private final Set<ReportedDigest> digests = new HashSet<>();

    /** The indexes of the checks at which a difference was injected. */
    private final Set<Long> differingIndexes = new HashSet<>();

    private boolean finalized;

    TruthfulMigrationOutcomes(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        finalized |= entry.type() == EntryType.MIGRATION_FINALIZE;
    }

    @Override
    public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
        if (event != ReplicaListener.Event.DIGEST_MISMATCH) {
            return;
        }
        long index = Long.parseLong(MISMATCH_INDEX
                .matcher(detail)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1));
        if (!differingIndexes.contains(index)) {
            throw createViolation(node + " found different digests: " + detail);
        }
        MISMATCH_DIGEST
                .matcher(detail)
                .results()
                .forEach(match ->
                        requireDigest(index, Integer.parseInt(match.group(1)), Long.parseLong(match.group(2))));
    }

    @Override
    public void onApplied(SimulatedNode node, AppliedEntry entry) {
        if (entry.type() == EntryType.DIGEST_CHECK) {
            long digest = entry.digest() ^ (node.isDigestDiverged() ? node.getNodeId() : 0);
            digests.add(new ReportedDigest(entry.index(), node.getNodeId(), digest));
            if (node.isDigestDiverged()) {
                differingIndexes.add(entry.index());
            }
        }
    }

    @Override
    public void onSubmitted(Attempt<?> attempt) {
        if (attempt instanceof MigrationAttempt && cluster.getFenceEntry() != null) {
            attemptIdsAfterFence.add(attempt.getId());
        }
    }

    @Override
    public void onAnswered(Attempt<?> attempt) {
        if (attempt.getOutcome() instanceof MigrationOutcome.Checked result) {
            checkDigests(attempt.getNode().getNodeId(), result);
        }
        if (!(attempt instanceof MigrationAttempt command) || command.getStep() == null) {
            return;
        }
        boolean isAfterFence = attemptIdsAfterFence.contains(command.getId());
        boolean isWronglyBlocked = isAfterFence && command.getOutcome() instanceof MigrationOutcome.Blocked;
        boolean isFalse = switch (command.getStep()) {
            case START, ABORT -> command.isDone() && isAfterFence;
            case HANDOFF -> isWronglyBlocked || (command.isDone() && cluster.getFenceEntry() == null);
            case FINALIZE -> isWronglyBlocked || (command.isDone() && !finalized);
        };
        if (isFalse) {
            throw createViolation(command + ", submitted " + (isAfterFence ? "after" : "before")
                    + " the fence committed, was answered " + command.getOutcome());
        }
    }

    private void checkDigests(int answeringNodeId, MigrationOutcome.Checked result) {
        List<Long> reportedDigests = result.nodes().stream()
                .filter(node -> node.comparison() != MigrationOutcome.Comparison.UNVERIFIED)
                .map(MigrationOutcome.NodeDigest::digest)
                .toList();
        long expectedDigest = reportedDigests.stream()
                .filter(digest -> 2 * Collections.frequency(reportedDigests, digest)
                        > result.nodes().size())
                .findFirst()
                .orElse(result.nodes().stream()
                        .filter(node -> node.nodeId() == answeringNodeId)
                        .mapToLong(MigrationOutcome.NodeDigest::digest)
                        .findFirst()
                        .orElse(0));
        for (MigrationOutcome.NodeDigest node : result.nodes()) {
            if (node.comparison() != MigrationOutcome.Comparison.UNVERIFIED) {
                requireDigest(result.index(), node.nodeId(), node.digest());
                if ((node.comparison() == MigrationOutcome.Comparison.EQUAL) != (node.digest() == expectedDigest)) {
                    throw createViolation("node " + answeringNodeId + " compared the digests wrongly: " + result);
                }
            }
        }
        if (differingIndexes.isEmpty() && !result.unresolvedNodeIds().isEmpty()) {
            throw createViolation("no injected difference explains " + result);
        }
    }

    private void requireDigest(long index, int nodeId, long digest) {
        if (!digests.contains(new ReportedDigest(index, nodeId, digest))) {
            throw createViolation("node " + nodeId + " never had digest " + digest + " at index " + index);
        }
    }
}
