package io.relaymem.client.core;

import io.relaymem.api.HashSlots;
import io.relaymem.api.Limits;
import io.relaymem.api.NamespaceHash;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.probe.ReportHeader;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One request, from submission to its outcome, across all attempts. */
final class Call {
    private static final byte[] LIVENESS_CHECK_ID = {0};
    private static final ClusterQuota UNROUTED = new ClusterQuota();

    final Request request;

    /** A hash slot of the cluster that must answer, or {@link ClientCore#SLOT_OF_NAMESPACE} until that is needed. */
    private int routingSlot;

    /** That of the cluster to which the call was routed first. */
    ClusterQuota quota = UNROUTED;

    final Callback callback;
    final long deadlineNanos;
    final boolean write;

    /** Whether this is a recall whose cost can grow with its namespace. */
    final boolean scan;

    final long namespaceHash;

    /** The limit that counts this call's attempts, if it is a slow scan. It changes only while none is open. */
    @Nullable
    NamespaceScans namespaceScans;

    /** How the next attempt is made linearizable. It never returns to an earlier value. */
    RecallPath path;

    /** The path and the node's rank in the first attempt, to which the call's latency is attributed. */
    RecallPath firstPath = RecallPath.NONE;

    Proximity firstProximity = Proximity.PRIMARY;

    /** The attempt whose result was too old, if its reports can confirm the next one. They never become outdated. */
    @Nullable
    Attempt outdatedAttempt;

    /** The report that came with the latest unconfirmed result. Its node may have had no probe. */
    @Nullable
    ReportHeader earlierReport;

    long earlierReportedIndex;

    /** The number of results that were not confirmed. */
    int repeatCount;

    boolean finished;
    int inFlightCount;
    int retryCount;

    /** An attempt of this write ended without proof that it will not commit. */
    boolean mayCommit;

    /** Whether the latest attempt of this write asks a follower to forward it to the leader. */
    boolean forwarded;

    /** Whether the next attempt of this recall will probably wait for an election. */
    boolean awaitsElection;

    /** Whether this call counts against the window of a {@link CallBacklog}. */
    boolean releasedFromBacklog;

    @Nullable
    AttemptError lastRefusal;

    /** The node of the latest attempt, which the next attempt avoids. */
    @Nullable
    RemoteNode lastNode;

    /** The nodes that still hold an attempt of this write which a hedge has superseded; null until the first hedge. */
    @Nullable
    Set<RemoteNode> supersededNodes;

    /** With {@link #blockIndex}, the position among the pending calls. */
    PendingCalls.@Nullable Block block;

    int blockIndex;

    Call(Request request, int routingSlot, Callback callback, long deadlineNanos, boolean probes) {
        this.request = request;
        this.routingSlot = routingSlot;
        this.callback = callback;
        this.deadlineNanos = deadlineNanos;
        write = request instanceof WriteRequest;
        scan = !write && !(request instanceof RecallRequest.Get) && !(request instanceof RecallRequest.ListNamespaces);
        namespaceHash = NamespaceHash.computeHash(request.namespace());
        path = chooseFirstPath(request, probes);
    }

    int getSlot() {
        if (routingSlot == ClientCore.SLOT_OF_NAMESPACE) {
            routingSlot = HashSlots.computeSlot(request.namespace());
        }
        return routingSlot;
    }

    private static RecallPath chooseFirstPath(Request request, boolean probes) {
        if (!(request instanceof RecallRequest recall) || recall.minIndex() != RecallRequest.LINEARIZABLE) {
            return RecallPath.NONE;
        }
        // A node may refuse a whole probe for one invalid namespace.
        int nameLength = recall.namespace().length;
        boolean hasValidNamespace =
                nameLength > 0 && nameLength <= Limits.MAX_NAME_BYTES && !(recall instanceof RecallRequest.OverPrefix);
        return probes && hasValidNamespace ? RecallPath.CONFIRMED : RecallPath.BARRIER;
    }

    /**
     * If this recall may scan a namespace, returns a get that needs the same permission and read barrier. That call is
     * finished from the start, so it is never repeated and reaches no callback.
     */
    Optional<Call> createLivenessCheck() {
        if (!scan || !(request instanceof RecallRequest recall)) {
            return Optional.empty();
        }
        Request get = recall.hasSlot()
                ? new RecallRequest.Get(
                        recall.namespace(), LIVENESS_CHECK_ID, recall.minIndex(), /* withVector= */ false)
                : new RecallRequest.ListNamespaces(recall.namespace(), 1, /* cursor= */ null, recall.minIndex());
        Call check = new Call(get, routingSlot, callback, deadlineNanos, /* probes= */ false);
        check.finished = true;
        return Optional.of(check);
    }

    /** Returns whether this recall may have to examine each memory of its namespace. */
    boolean isExhaustive() {
        return switch (request) {
            case RecallRequest.Count _, RecallRequest.ListByTime _, RecallRequest.AcrossNamespaces _ -> true;
            case RecallRequest.ListByTags list -> list.filter() != null;
            case RecallRequest.Search search -> search.filter() != null;
            default -> false;
        };
    }

    /** An attempt that a hedge has superseded is not retried, so that the attempts of a call do not multiply. */
    boolean isSuperseded(RemoteNode node) {
        return finished || !node.equals(lastNode);
    }

    void addSupersededNode(RemoteNode node) {
        if (supersededNodes == null) {
            supersededNodes = new HashSet<>();
        }
        supersededNodes.add(node);
    }
}
