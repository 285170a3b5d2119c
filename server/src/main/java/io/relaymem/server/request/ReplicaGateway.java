package io.relaymem.server.request;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.config.SettingsChange;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.MembershipRequest;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.request.ReplacementRequest;
import io.relaymem.consensus.request.StorageCommands;
import io.relaymem.consensus.view.ClusterView;
import java.util.function.Consumer;

/** All that client-facing code may use of the replica. Cluster state is available only as a {@link ClusterView}. */
public interface ReplicaGateway extends RequestGateway {
    /** Returns the view as of now. Any thread may call it. */
    ClusterView getView();

    /** Like all following methods, it requires {@link #isLoaded} and must be called on {@link #getLoop}. */
    void requestMigration(MigrationStep step, Consumer<MigrationOutcome> callback);

    void checkDigests(Consumer<MigrationOutcome> callback);

    void prepareCompaction(Consumer<MigrationOutcome> callback);

    void declareCurrent();

    StorageCommands getStorageCommands();

    void requestTransfer(int targetId, Consumer<MaintenanceOutcome> callback);

    void replaceMachine(ReplacementRequest request, Consumer<MaintenanceOutcome> callback);

    void changeMembership(MembershipRequest request, Consumer<MaintenanceOutcome> callback);

    void changeSettings(SettingsChange change, Consumer<MaintenanceOutcome> callback);

    /** Commits {@code payload} as a change of the settings. The outcome follows once this node has applied it. */
    void submitSettingsEntry(byte[] payload, Consumer<MaintenanceOutcome> callback);

    void finalizeUpgrade(Consumer<MaintenanceOutcome> callback);
}
