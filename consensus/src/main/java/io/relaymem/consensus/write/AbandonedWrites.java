package io.relaymem.consensus.write;

import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers the retries of large writes whose entries missed their deadline. An equal command has the same request id, so its
 * entry would only return the first result, and would miss its deadline too.
 */
final class AbandonedWrites {
    private static final int MAX_COUNT = 64;
    private static final WriteOutcome PENDING = new WriteOutcome.Refused(Refusal.OUTCOME_UNKNOWN);

    private record Write(int commandLength, byte[] commandHash, WriteOutcome outcome) {}

    private final SequencedMap<Position, Write> writesByPosition = new LinkedHashMap<>();
    private final StateMachine stateMachine;

    AbandonedWrites(StateMachine stateMachine) {
        this.stateMachine = stateMachine;
    }

    void addWrite(Position position, byte[] command) {
        writesByPosition.put(position, new Write(command.length, stateMachine.hashCommand(command), PENDING));
        if (writesByPosition.size() > MAX_COUNT) {
            writesByPosition.pollFirstEntry();
        }
    }

    boolean containsWrite(Position position) {
        return !writesByPosition.isEmpty() && writesByPosition.containsKey(position);
    }

    /** Keeps only a success, because the retry of a failed write can have another result. */
    void recordResult(Position position, WriteOutcome.Applied result) {
        writesByPosition.computeIfPresent(
                position,
                (_, write) -> result.status() == 0 ? new Write(write.commandLength, write.commandHash, result) : null);
    }

    /** Returns the answer to {@code command} if it repeats one of these writes. */
    @Nullable
    WriteOutcome findOutcome(byte[] command) {
        byte[] hash = null;
        for (Write write : writesByPosition.values()) {
            if (write.commandLength == command.length) {
                hash = hash == null ? stateMachine.hashCommand(command) : hash;
                if (Arrays.equals(write.commandHash, hash)) {
                    return write.outcome;
                }
            }
        }
        return null;
    }

    void clear() {
        writesByPosition.clear();
    }
}
