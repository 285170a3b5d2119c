package io.relaymem.consensus.write;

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
 *
 * @param <K> identifies one attempt: the position of its entry, or the id of its forward
 */
final class AbandonedWrites<K> {
    private static final int MAX_COUNT = 64;
    private static final WriteOutcome PENDING = new WriteOutcome.Refused(Refusal.OUTCOME_UNKNOWN);

    private record Write(int commandLength, byte[] commandHash, WriteOutcome outcome) {}

    private final SequencedMap<K, Write> writesByKey = new LinkedHashMap<>();
    private final StateMachine stateMachine;

    AbandonedWrites(StateMachine stateMachine) {
        this.stateMachine = stateMachine;
    }

    void addWrite(K key, byte[] command) {
        writesByKey.put(key, new Write(command.length, stateMachine.hashCommand(command), PENDING));
        if (writesByKey.size() > MAX_COUNT) {
            writesByKey.pollFirstEntry();
        }
    }

    boolean containsWrite(K key) {
        return !writesByKey.isEmpty() && writesByKey.containsKey(key);
    }

    /** Keeps only a result that the state machine stores, because otherwise a retry can have another one. */
    void recordResult(K key, WriteOutcome.Applied result) {
        writesByKey.computeIfPresent(
                key,
                (_, write) -> stateMachine.isResultStored(result.status())
                        ? new Write(write.commandLength, write.commandHash, result)
                        : null);
    }

    /** Returns the answer to {@code command} if it repeats any of these writes, preferring one that has a result. */
    @Nullable
    WriteOutcome findOutcome(byte[] command) {
        byte[] hash = null;
        WriteOutcome outcome = null;
        for (Write write : writesByKey.values()) {
            if (write.commandLength == command.length) {
                hash = hash == null ? stateMachine.hashCommand(command) : hash;
                if (!(outcome instanceof WriteOutcome.Applied) && Arrays.equals(write.commandHash, hash)) {
                    outcome = write.outcome;
                }
            }
        }
        return outcome;
    }

    void clear() {
        writesByKey.clear();
    }
}
