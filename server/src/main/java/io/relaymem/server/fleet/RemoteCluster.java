package io.relaymem.server.fleet;

import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetNode;
import io.relaymem.server.fleet.RoleDatagram.Role;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the node of another cluster to which clients should be sent. A lookup runs only when a client needs its result,
 * so an idle fleet exchanges nothing between clusters. The result is a hint: the named node decides by its own view.
 * Any thread may call the methods, and none of them blocks.
 */
final class RemoteCluster {
    static final long ATTEMPT_INTERVAL_MS = 25;
    static final int MAX_ATTEMPT_COUNT = 8;

    /** If no node that replies serves, the lookup ends after this many attempts, counted from that of the first reply. */
    static final int LEADER_ATTEMPT_COUNT = 3;

    static final long RESULT_TTL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** For this long after a lookup without any reply, clients do not wait for the next one. */
    static final long UNREACHABLE_TTL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The clock, timer and socket of the lookups. */
    interface Environment {
        long getNowNanos();

        /** Runs {@code task} after {@link #ATTEMPT_INTERVAL_MS}. */
        void scheduleAttempt(Runnable task);

        void sendQuery(FleetNode node, RoleDatagram query);
    }

    private final int clusterIndex;
    private final Environment environment;

    private FleetCluster cluster;
    private int masterId = 1;
    private long epoch;
    private int unavailableNodeMask;
    private boolean unreachable;
    private long finishedNanos;

    private CompletableFuture<FleetShard> lookup;
    private long lookupId;
    private int attemptCount;
    private int attemptLimit;
    private @Nullable Role bestRole;

    RemoteCluster(int clusterIndex, FleetCluster cluster, Environment environment) {
        this.clusterIndex = clusterIndex;
        this.cluster = cluster;
        this.environment = environment;
        finishedNanos = environment.getNowNanos() - RESULT_TTL_NANOS;
        lookup = CompletableFuture.completedFuture(getShard());
    }

    /** Returns the index of the cluster that {@code reply} is from, which is the low 16 bits of its lookup id. */
    static int getClusterIndex(RoleDatagram reply) {
        return (char) reply.lookupId();
    }

    boolean isSenderOf(RoleDatagram reply) {
        return getClusterIndex(reply) == clusterIndex;
    }

    /** Returns what is known now, however old. */
    synchronized FleetShard getShard() {
        return new FleetShard(cluster.name(), cluster.slots(), cluster.nodes(), masterId, epoch, unavailableNodeMask);
    }

    synchronized void updateAddresses(FleetCluster updatedCluster) {
        cluster = updatedCluster;
        masterId = Math.min(masterId, cluster.nodes().size());
    }

    /** Returns a recent result, or that of a lookup which all concurrent callers share. It never fails. */
    synchronized CompletableFuture<FleetShard> findMaster() {
        long ageNanos = environment.getNowNanos() - finishedNanos;
        if (lookup.isDone() && ageNanos >= RESULT_TTL_NANOS) {
            lookup = new CompletableFuture<>();
            lookupId = (ThreadLocalRandom.current().nextLong() << Character.SIZE) | clusterIndex;
            attemptCount = 0;
            attemptLimit = MAX_ATTEMPT_COUNT;
            boolean isMasterFollower = bestRole != null && bestRole != Role.LEADER;
            bestRole = null;
            // The leader rarely changes, so one query is usually enough.
            startAttempt(isMasterFollower ? cluster.nodes() : List.of(cluster.getNode(masterId)));
        }
        return unreachable && ageNanos < UNREACHABLE_TTL_NANOS ? CompletableFuture.completedFuture(getShard()) : lookup;
    }

    synchronized void onReply(RoleDatagram reply) {
        Role role = Objects.requireNonNull(reply.role());
        boolean isKnownNode =
                reply.nodeId() >= 1 && reply.nodeId() <= cluster.nodes().size();
        if (lookup.isDone() || reply.lookupId() != lookupId || !isKnownNode) {
            return;
        }
        if (bestRole == null || role.compareTo(bestRole) > 0) {
            bestRole = role;
            // A serving node reaches a quorum, so there probably is a leader, whose reply may take longer.
            attemptLimit = role == Role.NOT_SERVING
                    ? Math.min(MAX_ATTEMPT_COUNT, attemptCount + LEADER_ATTEMPT_COUNT - 1)
                    : MAX_ATTEMPT_COUNT;
            masterId = reply.nodeId();
            epoch = reply.epoch();
            unavailableNodeMask = reply.unavailableNodeMask();
        }
        if (role == Role.LEADER) {
            finishLookup();
        } else if (attemptCount == 1) {
            startAttempt(cluster.nodes());
        }
    }

    private void startAttempt(List<FleetNode> nodes) {
        long currentLookupId = lookupId;
        int attemptNumber = ++attemptCount;
        nodes.forEach(node ->
                environment.sendQuery(node, RoleDatagram.createQuery(currentLookupId, cluster.name(), node.id())));
        environment.scheduleAttempt(() -> onAttemptTimeout(currentLookupId, attemptNumber));
    }

    private synchronized void onAttemptTimeout(long attemptLookupId, int attemptNumber) {
        if (lookup.isDone() || attemptLookupId != lookupId || attemptNumber != attemptCount) {
            return;
        }
        if (attemptCount >= attemptLimit) {
            finishLookup();
        } else {
            startAttempt(cluster.nodes());
        }
    }

    private void finishLookup() {
        unreachable = bestRole == null;
        if (unreachable) {
            // Perhaps only the datagrams are blocked. A client that retries then reaches each node in turn.
            masterId = masterId % cluster.nodes().size() + 1;
        }
        finishedNanos = environment.getNowNanos();
        lookup.complete(getShard());
    }
}
