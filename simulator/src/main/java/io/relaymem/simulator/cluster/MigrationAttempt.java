package io.relaymem.simulator.cluster;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.Replica;
import io.relaymem.consensus.request.MigrationOutcome;
import org.jspecify.annotations.Nullable;

/** One operator command: a migration step or a digest check. */
public final class MigrationAttempt extends Attempt<MigrationOutcome> {
    private final @Nullable MigrationStep step;
    private final boolean isPrepared;

    MigrationAttempt(int id, SimulatedNode node, @Nullable MigrationStep step, boolean isPrepared) {
        super(id, node);
        this.isPrepared = isPrepared;
        this.step = step;
    }

    /** Returns the step, or null for a digest check. */
    public @Nullable MigrationStep getStep() {
        return step;
    }

    public boolean isDone() {
        return getOutcome() instanceof MigrationOutcome.Done;
    }

    @Override
    String describeRequest() {
        return step == null ? "digest check" : step.name();
    }

    @Override
    long getTimeoutNanos(ClusterSettings settings) {
        return settings.timeouts().migrationNanos();
    }

    @Override
    void passToReplica(Replica replica) {
        if (step == null) {
            replica.checkDigests(this::recordOutcome);
        } else if (isPrepared) {
            replica.requestPreparedMigration(step, this::recordOutcome);
        } else {
            replica.requestMigration(step, this::recordOutcome);
        }
    }
}
