package io.relaymem.simulator.script;

import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.request.CompactionOutcome;
import io.relaymem.simulator.cluster.SimulatedBackup;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.SimulatedRestore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Takes a backup through the replica's commands, as the operator's tool does. */
public final class BackupSteps {
    private BackupSteps() {}

    public static SimulatedBackup createBackup(Script script, int nodeId) {
        SimulatedNode node = script.getNode(nodeId);
        List<CompactionOutcome> outcomes = new ArrayList<>();
        node.callReplica(replica -> replica.getStorageCommands().beginBackup(outcomes::add));
        script.runUntil("the backup's snapshot is written", () -> !outcomes.isEmpty());
        if (!(outcomes.getFirst() instanceof CompactionOutcome.Done done)) {
            throw new StepFailedException("the backup begins; its outcome is " + outcomes, script.getCluster());
        }
        SnapshotMetadata metadata =
                SnapshotMetadata.decode(ByteBuffer.wrap(done.metadata()).order(ByteOrder.LITTLE_ENDIAN));
        List<byte[]> chunks = new ArrayList<>();
        for (long offset = 0; offset < done.snapshotBytes(); offset += chunks.getLast().length) {
            Optional<byte[]> chunk = readChunk(script, node, done.snapshotId(), offset);
            if (chunk.isEmpty()) {
                // A full log has forced another snapshot.
                return createBackup(script, nodeId);
            }
            chunks.add(chunk.get());
        }
        SimulatedRestore restore = script.getCluster().getRestore();
        return new SimulatedBackup(
                new SnapshotDescriptor(done.snapshotId(), done.snapshotBytes(), metadata),
                chunks,
                List.copyOf(script.getCluster().getHistory().subList(0, (int) metadata.getHistoryIndex())),
                restore == null ? List.of() : restore.listRestoredLengths());
    }

    private static Optional<byte[]> readChunk(Script script, SimulatedNode node, long snapshotId, long offset) {
        List<Optional<byte[]>> replies = new ArrayList<>();
        node.callReplica(replica -> replica.getStorageCommands()
                .readBackup(snapshotId, offset, chunk -> replies.add(Optional.ofNullable(chunk))));
        script.runUntil("the backup is read at offset " + offset, () -> !replies.isEmpty());
        return replies.getFirst();
    }
}
