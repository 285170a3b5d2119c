package io.relaymem.verification.workload;

import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.WriteCall;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Follows the redirects of a fleet. Some calls go to any cluster, to reach earlier and later owners of their slot. */
final class FleetRouting implements Routing {
    private static final double OWNER_FRACTION = 0.8;

    private final Supplier<List<List<Integer>>> nodeIdsByCluster;
    private final Map<String, Integer> leaderIdsByNamespace = new ConcurrentHashMap<>();

    FleetRouting(Supplier<List<List<Integer>>> nodeIdsByCluster) {
        this.nodeIdsByCluster = nodeIdsByCluster;
    }

    @Override
    public int findLeaderId(String namespace) {
        List<Integer> nodeIds = listNodeIds();
        Integer known = leaderIdsByNamespace.get(namespace);
        return known != null && nodeIds.contains(known) ? known : drawElement(nodeIds);
    }

    @Override
    public int drawNodeId(String namespace) {
        int leaderId = findLeaderId(namespace);
        return drawElement(nodeIdsByCluster.get().stream()
                .filter(nodeIds -> nodeIds.contains(leaderId)
                        && ThreadLocalRandom.current().nextDouble() < OWNER_FRACTION)
                .findAny()
                .orElseGet(this::listNodeIds));
    }

    @Override
    public List<Integer> listNodeIds() {
        return nodeIdsByCluster.get().stream().flatMap(List::stream).toList();
    }

    @Override
    public boolean isOneCluster() {
        return false;
    }

    @Override
    public String describeLeader() {
        return nodeIdsByCluster.get().size() + " clusters";
    }

    @Override
    public void recordReply(Call call, Reply reply) {
        if (reply instanceof Reply.Redirected(int target) && target != Reply.Redirected.OTHER_CLUSTER) {
            leaderIdsByNamespace.put(call.namespace(), target);
        } else if (call instanceof WriteCall && reply.isUnavailable()) {
            leaderIdsByNamespace.remove(call.namespace());
        }
    }

    @Override
    public void close() {}

    private static int drawElement(List<Integer> nodeIds) {
        return nodeIds.get(ThreadLocalRandom.current().nextInt(nodeIds.size()));
    }
}
