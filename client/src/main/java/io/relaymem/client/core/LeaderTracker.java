package io.relaymem.client.core;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The presumed leader of one cluster, and what writes do while it is unreachable. They stay queued, and one at a time goes
 * to another node. That node holds it until the election ends, and its answer releases the queue. If the other nodes keep
 * naming the unreachable leader, only this client is cut off from it, so they forward the writes.
 */
final class LeaderTracker {
    /** Exceeds an election, after which the other nodes no longer name a failed leader. */
    private static final long FORWARDING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long SEARCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** The reply to a forwarded write does not name the leader, so the search continues at a lower rate. */
    private static final long FORWARDING_SEARCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private @Nullable RemoteNode leader;
    private long nextSearchNanos;

    /** Whether a redirect has named {@link #leader} while it was unreachable, first at {@link #firstRedirectNanos}. */
    private boolean named;

    private long firstRedirectNanos;
    private boolean forwarding;

    LeaderTracker(long nowNanos) {
        nextSearchNanos = nowNanos;
    }

    @Nullable
    RemoteNode getLeader() {
        return leader;
    }

    void setLeader(@Nullable RemoteNode node) {
        leader = node;
        stopForwarding();
    }

    void removeNode(RemoteNode node) {
        if (node.equals(leader)) {
            setLeader(null);
        }
    }

    private void stopForwarding() {
        named = false;
        forwarding = false;
    }

    /** Connects to the leader, and returns it unless it is unknown or unreachable. */
    @Nullable
    RemoteNode findViableLeader(long nowNanos) {
        if (leader == null) {
            return null;
        }
        leader.markNeeded(nowNanos);
        if (!leader.isViable(nowNanos)) {
            return null;
        }
        stopForwarding();
        return leader;
    }

    /** Returns whether {@code call} should go to another node to learn the leader from its reply. */
    boolean isSearchDue(Call call, long nowNanos) {
        return nowNanos - nextSearchNanos >= 0 && !(forwarding && call.lastNode != null);
    }

    void recordSearch(long nowNanos) {
        nextSearchNanos = nowNanos + (forwarding ? FORWARDING_SEARCH_INTERVAL_NANOS : SEARCH_INTERVAL_NANOS);
    }

    boolean isForwarding() {
        return forwarding;
    }

    void onWriteAccepted(Call call, RemoteNode node) {
        if (!call.forwarded && (leader == null || !leader.isResponsive())) {
            setLeader(node);
        }
    }

    /** A follower's redirect may be outdated, so it does not replace a responsive leader, which redirects by itself. */
    void onRedirected(Call call, RemoteNode source, RemoteNode target, long nowNanos) {
        if (!target.equals(leader)) {
            if (leader == null || source.equals(leader) || !leader.isResponsive()) {
                setLeader(target);
            }
        } else if (call.forwarded) {
            // A node of 1da26b19 cannot forward.
            stopForwarding();
        } else if (!target.isViable(nowNanos)) {
            firstRedirectNanos = named ? firstRedirectNanos : nowNanos;
            named = true;
            forwarding = nowNanos - firstRedirectNanos >= FORWARDING_DELAY_NANOS;
        }
    }
}
