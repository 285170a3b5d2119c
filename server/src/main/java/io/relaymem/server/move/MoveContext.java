package io.relaymem.server.move;

import io.relaymem.consensus.Replica;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.move.EntryPosition;
import io.relaymem.engine.move.MoveCodec;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveRules;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.move.SlotTable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the parts of a move use of their node. The methods run on the replica's thread. */
public record MoveContext(
        int nodeId,
        MoveCommand.Initialize initialization,
        Replica replica,
        MemoryEngine engine,
        MovePorts ports,
        MoveLimits limits) {
    /** The key of the commands for which no recall has to wait. */
    private static final long UNRELATED_KEY = 1;

    public SlotTable getTable() {
        return engine.getSlotTable();
    }

    /** Returns the table, or the one with which the node's configuration would initialize it. */
    public SlotTable getInitializedTable() {
        MoveRules rules = new MoveRules(getTable(), new EntryPosition(0, 0, 0), 0);
        var _ = rules.applyCommand(initialization);
        return rules.getTable();
    }

    /** Returns whether the slots stem from a backup, and may have moved since. At cluster version 1, no entry can confirm them. */
    public boolean isUnconfirmed() {
        return getTable().isUnconfirmed(getBackupIndex())
                && engine.getSettings().clusterVersion() > 1;
    }

    /** Returns the index of the backup from which the cluster was last restored, or a value that is not positive. */
    long getBackupIndex() {
        return replica.getState().getApplied().getNumbering().origin().backupIndex();
    }

    public ClusterView getView() {
        return replica.getView().resolveAt(ports.getNowNanos());
    }

    /** Commits {@code command} if this node leads. The callback gets null if it does not, or if the outcome is unknown. */
    public void submitCommand(MoveCommand command, Consumer<@Nullable MoveStatus> callback) {
        submitCommand(command, MoveCodec.encode(command), callback);
    }

    void submitCommand(MoveCommand command, byte[] encoded, Consumer<@Nullable MoveStatus> callback) {
        // A node that has not applied these entries would answer recalls from a state that is no longer the slot's.
        boolean endsOwnership = command instanceof MoveCommand.Seal || command instanceof MoveCommand.SetOwner;
        Submission submission = new Submission(
                endsOwnership ? ReadSubmission.ALL_NAMESPACES : UNRELATED_KEY,
                encoded,
                WriteSubmission.computeChecksum(encoded),
                ports.getNowNanos() + limits.commitTimeoutNanos(),
                outcome -> ports.scheduleTask(
                        0,
                        () -> callback.accept(
                                outcome instanceof WriteOutcome.Applied applied
                                        ? MoveStatus.fromCode(applied.count())
                                        : null)));
        ports.scheduleTask(0, () -> replica.submitWrite(submission));
    }

    @SuppressWarnings("ArrayRecordComponent") // Submissions are never compared.
    private record Submission(
            long key, byte[] command, int checksum, long deadlineNanos, Consumer<WriteOutcome> callback)
            implements WriteSubmission {
        @Override
        public long getNamespaceHash() {
            return key;
        }

        @Override
        public byte[] getCommand() {
            return command;
        }

        @Override
        public int getCommandChecksum() {
            return checksum;
        }

        @Override
        public boolean isForwardable() {
            return false;
        }

        @Override
        public long getDeadlineNanos() {
            return deadlineNanos;
        }

        @Override
        public void complete(WriteOutcome outcome) {
            callback.accept(outcome);
        }
    }
}
