package io.relaymem.server.move;

import io.relaymem.consensus.numbering.IndexJump;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.engine.move.MoveCodec;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Commits the commands of other clusters' moves, each after the index jump that it needs. It runs on the replica's thread. */
public final class MoveReceiver {
    /** A jump exceeds the source's index by this much, so that the fence rarely needs one: it interrupts the nodes' reports. */
    private static final long INDEX_HEADROOM = 1 << 24;

    private static final long EPOCH_HEADROOM = 1 << 10;

    private final MoveContext context;
    private IndexJump proposedJump = new IndexJump(0, 0);

    /** The epoch in which {@link #proposedJump} was proposed. The jump ends that epoch. */
    private long proposalEpoch;

    public MoveReceiver(MoveContext context) {
        this.context = context;
    }

    /** The callback gets null if the command was damaged, if this node does not lead, or if the outcome is unknown. */
    public void receiveCommand(byte[] encoded, Consumer<@Nullable MoveStatus> callback) {
        if (!MoveCodec.hasValidChecksum(encoded)) {
            callback.accept(null);
        } else if (!(MoveCodec.decode(ByteBuffer.wrap(encoded)) instanceof MoveCommand.ForTarget command)) {
            callback.accept(MoveStatus.MALFORMED);
        } else if (context.isUnconfirmed()
                && command instanceof MoveCommand.Abort(var move)
                && context.getTable().hasFenced(move)) {
            // The confirmation waits for this source's release.
            callback.accept(MoveStatus.FENCED);
        } else if (!context.getView().acceptsWrites()
                || !context.getTable().isInitialized()
                || context.isUnconfirmed()) {
            callback.accept(null);
        } else if (command instanceof MoveCommand.Chunk chunk
                && chunk.frames().remaining() > Math.max(0, computeFreeBytes())) {
            callback.accept(MoveStatus.MEMORY_FULL);
        } else {
            switch (command) {
                case MoveCommand.Begin begin ->
                    jumpAbove(
                            begin.source().index() + INDEX_HEADROOM / 2,
                            begin.source().epoch());
                case MoveCommand.Chunk chunk -> jumpAbove(chunk.sourceIndex() + INDEX_HEADROOM / 4, 0);
                case MoveCommand.Fence fence ->
                    jumpAbove(fence.seal().index(), fence.seal().epoch());
                case MoveCommand.Abort _ -> {}
            }
            context.submitCommand(command, encoded, status -> {
                // The replica drops a jump if it has just stopped accepting writes.
                proposalEpoch = status == MoveStatus.TOO_EARLY ? 0 : proposalEpoch;
                callback.accept(status);
            });
        }
    }

    /** Returns what max-memory leaves, which is negative above the limit. */
    public long computeFreeBytes() {
        return context.engine().getSettings().maxMemoryBytes()
                - context.engine().getStatistics().logicalBytes();
    }

    private void jumpAbove(long index, long epoch) {
        ClusterView view = context.getView();
        boolean isAbove = context.engine().getSubmittedIndex() >= index && view.epoch() > epoch;
        boolean isProposed =
                proposalEpoch == view.epoch() && proposedJump.minIndex() > index && proposedJump.minEpoch() > epoch;
        if (!isAbove && !isProposed) {
            proposedJump = new IndexJump(
                    Math.clamp(index + INDEX_HEADROOM, 0, IndexJump.LIMIT - 1),
                    Math.clamp(epoch + EPOCH_HEADROOM, 0, IndexJump.LIMIT - 1));
            proposalEpoch = view.epoch();
            context.replica().proposeIndexJump(proposedJump);
        }
    }
}
