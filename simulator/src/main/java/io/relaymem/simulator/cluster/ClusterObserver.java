package io.relaymem.simulator.cluster;

import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.simulator.network.Packet;
import io.relaymem.storage.RecoveryDiagnosis;

/** Sees everything that happens in a cluster. It may be called from within a replica, so it only reads or schedules. */
public interface ClusterObserver {
    /** A fault or a scripted step took place. {@code nodeId} is 0 if it concerns no single node. */
    default void onAction(int nodeId, String description) {}

    default void onDelivered(Packet packet) {}

    /** The process has recovered its disk. {@link NodeDisk} still describes the faults since the previous start. */
    default void onStarted(SimulatedNode node, RecoveryDiagnosis diagnosis) {}

    default void onStopped(SimulatedNode node) {}

    /** The replica has handled a batch of inputs or a timer. */
    default void onPolled(SimulatedNode node) {}

    default void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {}

    default void onApplied(SimulatedNode node, AppliedEntry entry) {}

    /** The first node has applied {@code entry}, which is now the last entry of the history. */
    default void onCommitted(AppliedEntry entry) {}

    /** The engine has loaded a snapshot, after a download or before {@link #onStarted}. */
    default void onSnapshotLoaded(SimulatedNode node, SnapshotMetadata snapshot, long digest) {}

    /** The replica is about to receive {@code attempt}. */
    default void onSubmitted(Attempt<?> attempt) {}

    default void onAnswered(Attempt<?> attempt) {}

    default void onProbedRecallInvoked(ProbingClient client) {}

    /** The client passes {@code result} to its application. */
    default void onProbedRecallConfirmed(ProbingClient client, RecallAttempt.Served result) {}
}
