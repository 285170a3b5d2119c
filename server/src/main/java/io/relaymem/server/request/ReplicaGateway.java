package io.relaymem.server.request;

import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.request.MigrationStep;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.ReplacementRequest;
import io.relaymem.consensus.request.StorageCommands;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.config.NodeConfig;
import io.relaymem.server.loop.IoLoop;
import java.util.function.Consumer;

/** All that client-facing code may use of the replica. Cluster state is available only as a {@link ClusterView}. */
public interface ReplicaGateway {
    /** Returns the loop that runs the replica. */
    IoLoop getLoop();

    /** Returns the configuration with the latest address of each node. Any thread may call it. */
    NodeConfig getConfig();

    /** Returns the view as of now. Any thread may call it. */
    ClusterView getView();

    /** Returns whether the node has loaded its data. The following methods require that. */
    boolean isLoaded();

    /** Any thread may call it. */
    MemoryEngine getEngine();

    /** Like all following methods, it must be called on {@link #getLoop}. */
    void submitWrite(WriteSubmission write);

    void submitRead(ReadSubmission read);

    void requestMigration(MigrationStep step, Consumer<MigrationOutcome> callback);

    void checkDigests(Consumer<MigrationOutcome> callback);

    void declareCurrent();

    StorageCommands getStorageCommands();

    void requestTransfer(int targetId, Consumer<MaintenanceOutcome> callback);

    void replaceMachine(ReplacementRequest request, Consumer<MaintenanceOutcome> callback);
}
