package io.relaymem.verification;

import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.process.LaunchOptions;
import java.io.IOException;

/** What a run does to its cluster. */
public interface Scenario {
    /** Returns how the nodes are started. */
    default LaunchOptions getLaunchOptions() {
        return LaunchOptions.DEFAULTS;
    }

    /** Injects faults while the recorded load runs, and repairs them. */
    void runUnderLoad(LocalCluster cluster, CheckedRun run);

    /** Adds records to the history after the load has stopped and everything was read back. */
    default void runAfterLoad(LocalCluster cluster, CheckedRun run) {}

    /** Deletes the scenario's own files when the cluster is destroyed, also after a failure or Ctrl-C. */
    default void deleteFiles() throws IOException {}
}
