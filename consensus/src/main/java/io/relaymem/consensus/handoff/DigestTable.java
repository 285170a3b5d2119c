package io.relaymem.consensus.handoff;

import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.state.ReplicaContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The state digests that the nodes reported for the most recent digest checks. */
public final class DigestTable {
    private static final int MAX_CHECK_COUNT = 64;

    private final ReplicaContext context;

    /** Client-visible index to node id to digest. */
    private final TreeMap<Long, Map<Integer, Long>> digestsByIndex = new TreeMap<>();

    public DigestTable(ReplicaContext context) {
        this.context = context;
    }

    /** Reports this node's digest, just after it applied the check at {@code index}. */
    public void onCheckApplied(long index) {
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
        if (digestsByIndex.size() > MAX_CHECK_COUNT) {
            digestsByIndex.pollFirstEntry();
        }
    }

    /** Returns the index of a check that showed a difference and is the latest comparison of some node, or 0. */
    public long findKnownDifference() {
        Set<Integer> verifiedNodes = new HashSet<>();
        for (Map.Entry<Long, Map<Integer, Long>> check :
                digestsByIndex.descendingMap().entrySet()) {
            Set<Integer> nodes = check.getValue().keySet();
            if (hasDifference(check.getValue()) && !verifiedNodes.containsAll(nodes)) {
                return check.getKey();
            }
            if (nodes.size() > 1) {
                verifiedNodes.addAll(nodes);
            }
        }
        return 0;
    }

    /** Compares every node's digest at {@code index} with this node's. */
    MigrationOutcome.Checked compareAt(long index) {
        Map<Integer, Long> digests = digestsByIndex.getOrDefault(index, Map.of());
        Long ownDigest = digests.get(context.getNodeId());
        List<MigrationOutcome.NodeDigest> nodes = new ArrayList<>();
        for (int nodeId = 1; nodeId <= context.getNodeCount(); nodeId++) {
            Long digest = digests.get(nodeId);
            if (digest == null || ownDigest == null) {
                nodes.add(new MigrationOutcome.NodeDigest(nodeId, MigrationOutcome.Comparison.UNVERIFIED, 0));
            } else {
                nodes.add(new MigrationOutcome.NodeDigest(
                        nodeId,
                        digest.equals(ownDigest)
                                ? MigrationOutcome.Comparison.EQUAL
                                : MigrationOutcome.Comparison.DIFFERENT,
                        digest));
            }
        }
        return new MigrationOutcome.Checked(index, nodes);
    }

    private static boolean hasDifference(Map<Integer, Long> digests) {
        return Set.copyOf(digests.values()).size() > 1;
    }
}
