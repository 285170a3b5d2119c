package io.relaymem.verification.demo;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.FaultInjector;
import io.relaymem.verification.HandoffTiming;
import io.relaymem.verification.ProgressPrinter;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.workload.BackgroundLoops;
import java.time.Duration;
import java.util.List;

/** The demo's steps: a handoff that must fence a paused lease holder, then a leader failure and a partition. */
final class DemoScenario {
    /** Longer than the pause, so that only the fence, and not the lease's expiry, can stop the old holder. */
    static final int LEASE_MS = 10_000;

    private static final long PAUSE_MS = 8000;
    private static final long STEP_MS = 4000;
    private static final Duration TIMEOUT = CheckedRun.RECOVERY_TIMEOUT;

    private final LocalCluster cluster;
    private final CheckedRun run;
    private final FaultInjector faults;
    private final ProgressPrinter progress;

    DemoScenario(LocalCluster cluster, CheckedRun run, ProgressPrinter progress) {
        this.cluster = cluster;
        this.run = run;
        this.progress = progress;
        faults = new FaultInjector(cluster, run);
    }

    void runSteps() {
        try (BackgroundLoops _ = progress.startPrintingRates(run.getWorkload(), 2000)) {
            progress.printStep("[1/7] Node " + cluster.waitForLeader(TIMEOUT)
                    + " holds the legacy lease. Clients remember, forget and recall over HTTP and RESP");
            observeLoad();
            startShadow();
            handOffDuringPause();
            restartLeader();
            isolateLeader();
            progress.printStep("[7/7] Finalizing the migration, and repeating 1,000 earlier request ids");
            run.runMigrationStep(MigrationStep.FINALIZE, TIMEOUT);
            run.retryEarlierWrites(1000);
        }
    }

    private void startShadow() {
        progress.printStep("[2/7] Starting Raft in shadow");
        run.runMigrationStep(MigrationStep.START, TIMEOUT);
        int raftLeader = HandoffTiming.waitForRaftLeader(cluster);
        progress.printStep("Raft elected node " + raftLeader + ". The legacy layer, on node "
                + cluster.waitForLeader(TIMEOUT) + ", still owns writes");
        observeLoad();
    }

    private void handOffDuringPause() {
        int holder = cluster.waitForLeader(TIMEOUT);
        progress.printStep("[3/7] Pausing the lease holder, node " + holder
                + ", for 8 s of its 10 s lease, and handing off to Raft");
        Runnable resume = faults.pauseNodes(List.of(holder));
        long pauseStart = HistoryClock.getMicros();
        JsonNode fence =
                run.runMigrationStep(MigrationStep.HANDOFF, TIMEOUT).json().path("fence");
        long elapsedMs = (HistoryClock.getMicros() - pauseStart) / 1000;
        progress.printStep("Raft owns writes after " + elapsedMs + " ms. The fence is at epoch " + fence.path("epoch")
                + ", index " + fence.path("index"));
        Polling.sleepMillis(PAUSE_MS - elapsedMs);
        progress.printStep("[4/7] Resuming node " + holder
                + " with writes and recalls waiting in its sockets, and sending it more");
        resume.run();
        observeLoad();
    }

    private void restartLeader() {
        int leader = cluster.waitForLeader(TIMEOUT);
        progress.printStep("[5/7] Killing the Raft leader, node " + leader);
        Runnable restart = faults.killNodes(List.of(leader));
        observeLoad();
        progress.printStep("Node " + cluster.waitForLeader(TIMEOUT) + " leads now. Restarting node " + leader);
        restart.run();
        cluster.waitUntilServing(TIMEOUT);
        observeLoad();
    }

    private void isolateLeader() {
        int leader = cluster.waitForLeader(TIMEOUT);
        progress.printStep("[6/7] Cutting off the leader, node " + leader
                + ", from its peers. Clients still reach it, and it must refuse them");
        Runnable heal = faults.isolateMinority(List.of(leader));
        observeLoad();
        progress.printStep("Healing the partition");
        heal.run();
        observeLoad();
    }

    private void observeLoad() {
        run.waitForAcknowledgedWrites(100, TIMEOUT);
        Polling.sleepMillis(STEP_MS);
    }
}
