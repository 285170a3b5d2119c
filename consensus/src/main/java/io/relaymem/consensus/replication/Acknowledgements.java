package io.relaymem.consensus.replication;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.state.Quorum;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.view.Membership;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** The durable acknowledgements that a leader has received in its epoch, including its own. */
final class Acknowledgements {
    /** {@code sentNanos} is the leader's time when it asked, so a reply that waited in a socket does not look recent. */
    record Acknowledgement(int nodeId, long rejoinToken, DiskStatus status, long index, long sentNanos) {}

    private record Progress(DiskStatus status, long receivedNanos) {}

    private final ReplicaContext context;
    private final EntryLog log;
    private final Acknowledgement[] latest;

    /** Each node's latest report of a message or snapshot that is still arriving. It counts for neither commits nor authority. */
    private final Map<Integer, Progress> progressByNode = new TreeMap<>();

    /** By node, when the leader sent the latest request that it answered, with or without a matching log. */
    private final long[] presenceNanos;

    /** Like {@link #presenceNanos}, but a discarded reply stays, so that a rejoin does not look like silence. */
    private final long[] answerNanos;

    /** By node, the rejoin token of its latest answer, which identifies the process and its disk generation. */
    private final long[] answerTokens = new long[ClusterLimits.MAX_NODE_COUNT];

    /**
     * When the leader last received an answer with a new token. The processes that answer a later request all ran at this moment, so
     * their disks cannot have been faulty one after the other.
     */
    private long stableSinceNanos;

    private long quorumContactNanos;
    private long currentMajorityContactNanos;

    Acknowledgements(ReplicaContext context, EntryLog log, long electedNanos) {
        this.context = context;
        this.log = log;
        this.presenceNanos = new long[ClusterLimits.MAX_NODE_COUNT];
        Arrays.fill(presenceNanos, electedNanos);
        this.answerNanos = presenceNanos.clone();
        this.stableSinceNanos = electedNanos;
        this.quorumContactNanos = electedNanos;
        this.currentMajorityContactNanos = electedNanos;
        this.latest = new Acknowledgement[ClusterLimits.MAX_NODE_COUNT];
        Arrays.setAll(latest, slot -> new Acknowledgement(slot + 1, 0, DiskStatus.STALE, 0, electedNanos));
    }

    /** Stores {@code received}. A new incarnation may have lost its disk, so it replaces the old one even if lower. */
    void add(Acknowledgement received, long nowNanos) {
        Acknowledgement previous = latest[received.nodeId - 1];

        if (previous.rejoinToken != received.rejoinToken || received.index >= previous.index) {
            latest[received.nodeId - 1] = received;
        }
        addPresence(received.nodeId, received.rejoinToken, received.sentNanos, nowNanos);
    }

    /** Records an answer in the leader's epoch to a request from {@code sentNanos}. */
    void addPresence(int nodeId, long rejoinToken, long sentNanos, long nowNanos) {
        if (answerTokens[nodeId - 1] != rejoinToken) {
            answerTokens[nodeId - 1] = rejoinToken;
            stableSinceNanos = nowNanos;
        }
        presenceNanos[nodeId - 1] = Math.max(presenceNanos[nodeId - 1], sentNanos);
        answerNanos[nodeId - 1] = Math.max(answerNanos[nodeId - 1], sentNanos);
        advanceContact(sentNanos);
        for (Acknowledgement candidate : latest) {
            advanceContact(candidate.sentNanos);
        }
    }

    void addProgress(int nodeId, DiskStatus status, long nowNanos) {
        progressByNode.put(nodeId, new Progress(status, nowNanos));
    }

    /** Returns whether the nodes that acknowledged or reported progress since {@code sinceNanos} form a quorum. */
    boolean isQuorumReceivingSince(long sinceNanos) {
        Quorum quorum = countSince(sinceNanos);
        progressByNode.forEach((nodeId, progress) -> {
            if (progress.receivedNanos - sinceNanos >= 0) {
                quorum.add(nodeId, progress.status);
            }
        });
        return isSufficient(quorum);
    }

    private void advanceContact(long sentNanos) {
        if (sentNanos - currentMajorityContactNanos > 0) {
            Quorum quorum = countSince(sentNanos);
            if (isSufficient(quorum)) {
                quorumContactNanos = Math.max(quorumContactNanos, sentNanos);
            }
            if (quorum.hasCurrentMajority()) {
                currentMajorityContactNanos = sentNanos;
            }
        }
    }

    void discard(int nodeId) {
        presenceNanos[nodeId - 1] = Math.min(presenceNanos[nodeId - 1], stableSinceNanos);
        latest[nodeId - 1] = new Acknowledgement(nodeId, 0, DiskStatus.STALE, 0, latest[nodeId - 1].sentNanos);
    }

    /** Returns the highest index above {@code minIndex} that a quorum holds, or {@code minIndex}. */
    long findQuorumIndex(long minIndex) {
        long quorumIndex = minIndex;
        for (Acknowledgement candidate : latest) {
            if (candidate.index > quorumIndex && hasQuorumAt(candidate.index)) {
                quorumIndex = candidate.index;
            }
        }
        return quorumIndex;
    }

    long getAnswerNanos(int nodeId) {
        return answerNanos[nodeId - 1];
    }

    Acknowledgement getLatest(int nodeId) {
        return latest[nodeId - 1];
    }

    /** Returns the latest time since which a quorum has acknowledged, or the time of the election. */
    long getQuorumContactNanos() {
        return quorumContactNanos;
    }

    /** Returns the latest time since which a current majority has acknowledged, or the time of the election. */
    long getCurrentMajorityContactNanos() {
        return currentMajorityContactNanos;
    }

    /** Counts the nodes that acknowledged a request sent at or after {@code sinceNanos}. */
    Quorum countSince(long sinceNanos) {
        return countSince(context.getMembership(), sinceNanos);
    }

    Quorum countSince(Membership membership, long sinceNanos) {
        Quorum quorum = new Quorum(membership);
        for (Acknowledgement acknowledgement : latest) {
            if (acknowledgement.sentNanos - sinceNanos >= 0) {
                quorum.add(acknowledgement.nodeId, acknowledgement.status);
            } else if (presenceNanos[acknowledgement.nodeId - 1] - sinceNanos >= 0) {
                quorum.add(acknowledgement.nodeId, DiskStatus.STALE);
            }
        }
        return quorum;
    }

    private boolean hasQuorumAt(long index) {
        Quorum quorum = new Quorum(context.getMembership());
        for (Acknowledgement acknowledgement : latest) {
            if (acknowledgement.index >= index && countsAsHolder(acknowledgement, index)) {
                quorum.add(acknowledgement.nodeId, acknowledgement.status);
            } else if (presenceNanos[acknowledgement.nodeId - 1] - stableSinceNanos > 0) {
                quorum.add(acknowledgement.nodeId, DiskStatus.STALE);
            }
        }
        return isSufficient(quorum);
    }

    private boolean countsAsHolder(Acknowledgement acknowledgement, long index) {
        return switch (acknowledgement.status) {
            case CURRENT -> true;
            case UNVERIFIED ->
                acknowledgement.sentNanos - stableSinceNanos > 0 && hasRejoinThrough(acknowledgement, index);
            case STALE -> false;
        };
    }

    /** A recovery quorum elects a successor without an excluded leader, which must therefore count no disk that may be old. */
    private boolean isSufficient(Quorum quorum) {
        return context.getMembership().isExcluded(context.getNodeId())
                ? quorum.hasCurrentMajority()
                : quorum.isReached();
    }

    /** The entry proves that the node has taken a generation, which supersedes the copies of its disk that lack this promise. */
    private boolean hasRejoinThrough(Acknowledgement acknowledgement, long index) {
        long rejoinIndex = log.findControlEntry(EntryType.REJOIN, acknowledgement.rejoinToken, 0);
        return rejoinIndex != 0 && rejoinIndex <= index;
    }
}
