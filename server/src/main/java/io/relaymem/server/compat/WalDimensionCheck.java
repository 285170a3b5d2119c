package io.relaymem.server.compat;

import io.relaymem.api.Limits;
import io.relaymem.consensus.log.Entry;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.recovery.RecoveredState;
import io.relaymem.engine.format.Command;
import io.relaymem.storage.StorageException;
import org.agrona.concurrent.UnsafeBuffer;

/** Derives the dimension from the commands of a WAL whose manifest does not store it, as in releases 0.1.0 and c1a6d1b. */
public final class WalDimensionCheck {
    private WalDimensionCheck() {}

    /** Throws {@link StorageException} if an entry of {@code state} has vectors of another dimension. */
    public static void requireDimension(RecoveredState state, int configuredDimension) {
        for (Layer layer : Layer.values()) {
            EntryLog log = state.getLog(layer);
            for (long index = log.getBase().index() + 1; index <= log.getLastIndex(); index++) {
                Entry entry = log.getEntry(index);
                if (entry.getType() == EntryType.WRITE) {
                    checkCommand(
                            new UnsafeBuffer(entry.buffer(), entry.getPayloadOffset(), entry.getPayloadLength()),
                            configuredDimension);
                }
            }
        }
    }

    /** A command that is malformed under every dimension passes, because every node skips it. */
    private static void checkCommand(UnsafeBuffer command, int configuredDimension) {
        if (Command.decode(command, configuredDimension) != null) {
            return;
        }
        for (int dimension = 1; dimension <= Limits.MAX_DIMENSION; dimension++) {
            if (Command.decode(command, dimension) != null) {
                throw new StorageException(
                        "the WAL is intact but cannot be loaded: its vectors have dimension %d, not %d"
                                .formatted(dimension, configuredDimension));
            }
        }
    }
}
