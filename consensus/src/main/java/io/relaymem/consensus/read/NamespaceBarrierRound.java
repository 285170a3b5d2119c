package io.relaymem.consensus.read;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.state.ReplicaState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Asks all nodes for their last write to each blocked recall's namespace. Without a leader, a node may never reach the
 * end of a peer's log, but it can still answer for the namespaces that the missing entries do not touch.
 */
final class NamespaceBarrierRound {
    private static final int MAX_NAMESPACE_COUNT = 4096;

    private final BarrierVoters voters;
    private final long roundId;
    private final Map<Long, List<BlockedRead>> readsByNamespace = new LinkedHashMap<>();
    private final Map<Integer, List<Position>> lastWritesByNode = new TreeMap<>();

    NamespaceBarrierRound(ReplicaState state, List<BlockedRead> reads) {
        this.voters = BarrierVoters.readLatest(state);
        this.roundId = state.getContext().ports().random().nextLong();
        for (BlockedRead read : reads) {
            if (readsByNamespace.size() < MAX_NAMESPACE_COUNT) {
                readsByNamespace
                        .computeIfAbsent(read.submission.getNamespaceHash(), _ -> new ArrayList<>())
                        .add(read);
            }
        }
    }

    Message.Barrier createRequest() {
        return new Message.Barrier(
                roundId,
                readsByNamespace.keySet().stream().mapToLong(Long::longValue).toArray());
    }

    void discardReply(int nodeId) {
        lastWritesByNode.remove(nodeId);
    }

    /** Gives each recall the highest position of the majority that reported the lowest ones. */
    void onReply(int nodeId, Message.BarrierReply reply) {
        if (reply.roundId() != roundId || reply.status() != DiskStatus.CURRENT || !voters.countsReply(nodeId, reply)) {
            return;
        }
        lastWritesByNode.put(nodeId, reply.lastWrites());
        if (lastWritesByNode.size() < voters.membership().getMajority()) {
            return;
        }
        int namespaceIndex = 0;
        for (List<BlockedRead> reads : readsByNamespace.values()) {
            List<Position> reported = new ArrayList<>();
            for (List<Position> lastWrites : lastWritesByNode.values()) {
                reported.add(lastWrites.get(namespaceIndex));
            }
            reported.sort(null);
            for (BlockedRead read : reads) {
                read.offerTarget(reported.get(voters.membership().getMajority() - 1));
            }
            namespaceIndex++;
        }
    }
}
