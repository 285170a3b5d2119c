package io.relaymem.simulator.cluster;

import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.WriteStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the history as one node applied it. {@code index} and {@code epoch} are those that clients see.
 *
 * @param historyIndex the number of entries up to this one
 * @param key the namespace hash of a write, or the token of a control entry
 * @param write null unless the entry is a client's write
 * @param expirySlots empty unless {@code type} is {@code EXPIRE}
 * @param digest the engine's digest after the entry
 */
public record AppliedEntry(
        long index,
        long historyIndex,
        long epoch,
        Position position,
        EntryType type,
        long key,
        long timestampMs,
        @Nullable Write write,
        List<Integer> expirySlots,
        long digest) {
    /** The attempt that created a write entry, and the engine's result. */
    public record Write(WriteAttempt attempt, WriteOutcome.Applied result) {
        public WriteStatus getStatus() {
            return WriteStatus.fromCode(result.status());
        }
    }
}
