package io.relaymem.server.core;

import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.storage.snapshot.SnapshotContent;

/** Lets a host observe everything that changes a node's state machine. */
public interface StateMachineHook {
    /** Returns the state machine that the replica calls in place of {@code stateMachine}. */
    default StateMachine decorate(StateMachine stateMachine) {
        return stateMachine;
    }

    /** Returns what receives the parts of a snapshot in place of {@code restore}. */
    default SnapshotContent.Restore decorate(SnapshotContent.Restore restore) {
        return restore;
    }

    /** Reports that a snapshot replaced the state, at start or on the snapshot executor after a download. */
    default void onSnapshotLoaded(SnapshotMetadata metadata, long digest) {}
}
