package io.relaymem.client.core;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One request, from submission to its outcome, across all attempts. */
final class Call {
    private static final byte[] PROBE_ID = {0};

    final Request request;

    /** A hash slot of the cluster that must answer. */
    final int routingSlot;

    final ClusterQuota quota;
    final Callback callback;
    final long deadlineNanos;
    final boolean write;

    boolean finished;
    int inFlightCount;
    int retryCount;

    /** An attempt of this write ended without proof that it will not commit. */
    boolean mayCommit;

    @Nullable
    Refusal lastRefusal;

    /** The node of the latest attempt, which the next attempt avoids. */
    @Nullable
    Node lastNode;

    /** The nodes that still hold an attempt of this write which a hedge has superseded; null until the first hedge. */
    @Nullable
    Set<Node> supersededNodes;

    @Nullable
    Call previous;

    @Nullable
    Call next;

    Call(Request request, int routingSlot, ClusterQuota quota, Callback callback, long deadlineNanos) {
        this.request = request;
        this.routingSlot = routingSlot;
        this.quota = quota;
        this.callback = callback;
        this.deadlineNanos = deadlineNanos;
        write = request instanceof WriteRequest;
    }

    /**
     * If this recall may scan a namespace, returns a get that needs the same permission and read barrier. That call is
     * finished from the start, so it is never repeated and reaches no callback.
     */
    Optional<Call> createProbe() {
        if (!(request instanceof RecallRequest recall)
                || recall instanceof RecallRequest.Get
                || recall instanceof RecallRequest.ListNamespaces) {
            return Optional.empty();
        }
        Request get = new RecallRequest.Get(recall.namespace(), PROBE_ID, recall.minIndex(), /* withVector= */ false);
        Call probe = new Call(get, routingSlot, quota, callback, deadlineNanos);
        probe.finished = true;
        return Optional.of(probe);
    }

    void addSupersededNode(Node node) {
        if (supersededNodes == null) {
            supersededNodes = new HashSet<>();
        }
        supersededNodes.add(node);
    }
}
