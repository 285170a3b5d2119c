package io.relaymem.server.request;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.config.NodeAddress;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.engine.MemoryEngine;

/** The part of the replica that a {@link RequestScheduler} uses. */
public interface ReplicaPort {
    /** Returns the latest address of a node. Any thread may call it. */
    NodeAddress getNodeAddress(int nodeId);

    /** Returns whether the node has loaded its data. The following methods require that. */
    boolean isLoaded();

    /** Any thread may call it. */
    MemoryEngine getEngine();

    /** Applies some committed entries, first those of {@code slot}, and returns whether it found any. Any thread may call it. */
    default boolean tryApplyEntries(int slot) {
        return false;
    }

    /** Returns whether a majority has contradicted the engine's state. Any thread may call it. */
    boolean isQuarantined();

    /** Returns whether the cluster may have a higher version than this node has applied. Any thread may call it. */
    default boolean mayLagBehindClusterVersion() {
        return false;
    }

    /** Throws unless this node has applied the {@code requiredVersion} of {@code feature}. Any thread may call it. */
    default void requireClusterVersion(int requiredVersion, String feature) {
        // Read first: a node that catches up between the two reads must not report its earlier version as final.
        boolean mayLag = mayLagBehindClusterVersion();
        int appliedVersion = getEngine().getSettings().clusterVersion();
        if (appliedVersion < requiredVersion && mayLag) {
            throw new RequestException(
                    ErrorCode.REPLICA_BEHIND,
                    "%s needs cluster version %d, which this node has not applied yet"
                            .formatted(feature, requiredVersion));
        }
        RequestErrors.requireClusterVersion(appliedVersion, requiredVersion, feature);
    }

    /** Like {@link #submitRead}, it must be called on the replica's thread. */
    void submitWrite(WriteSubmission write);

    void submitRead(ReadSubmission read);
}
