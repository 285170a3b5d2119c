package io.relaymem.bench.check;

import static io.relaymem.bench.spi.Completion.NO_INDEX;

import io.relaymem.api.Limits;
import io.relaymem.api.Operation;
import io.relaymem.bench.check.HistoryEntry.Observation;
import io.relaymem.bench.check.HistoryEntry.SupersededRead;
import io.relaymem.bench.check.Violations.Kind;
import io.relaymem.bench.data.Dataset;
import io.relaymem.bench.data.KeyStates;
import java.lang.invoke.VarHandle;

/**
 * Compares the revisions and versions of recalled memories with their keys' states. A memory that equals its key's
 * acknowledged or in-flight write is fresh; an older one is recorded for {@link HistoryChecker}.
 *
 * <p>Nearly every state is a cache miss, so the answers are queued and their states are loaded in one loop, where the misses
 * overlap. The queue is checked before its thread sends another write. See journal/generator-cost.md.
 */
final class RevisionChecker {
    private static final int BATCH_ROW_COUNT = 512;
    private static final int MAX_ROW_COUNT = BATCH_ROW_COUNT + Limits.MAX_RESULT_COUNT;

    private final Dataset dataset;
    private final KeyStates states;
    private final Violations violations;
    private final History history;
    private final boolean expiring;

    private final int[] rowKeys = new int[MAX_ROW_COUNT];
    private final int[] rowRevisions = new int[MAX_ROW_COUNT];
    private final long[] rowVersions = new long[MAX_ROW_COUNT];
    private final long[] rowStates = new long[MAX_ROW_COUNT];
    private int rowCount;

    private final int[] answerEndRows = new int[BATCH_ROW_COUNT];
    private final int[] answerNamespaces = new int[BATCH_ROW_COUNT];
    private final long[] answerIndexes = new long[BATCH_ROW_COUNT];
    private final long[] sentNanos = new long[BATCH_ROW_COUNT];
    private final long[] answeredNanos = new long[BATCH_ROW_COUNT];
    private final long[] highestIndexes = new long[BATCH_ROW_COUNT];
    private int answerCount;

    RevisionChecker(Dataset dataset, Violations violations, History history) {
        this.dataset = dataset;
        this.violations = violations;
        this.history = history;
        states = dataset.states();
        expiring = dataset.workload().ttlFraction() > 0;
    }

    /** Sets the memory {@code row} of the next answer. */
    void setRow(int row, int key, int revision, long version) {
        rowKeys[rowCount + row] = key;
        rowRevisions[rowCount + row] = revision;
        rowVersions[rowCount + row] = version;
    }

    int getKey(int row) {
        return rowKeys[rowCount + row];
    }

    int getRevision(int row) {
        return rowRevisions[rowCount + row];
    }

    /** Queues the next answer, whose positive {@code memoryCount} rows have been set. */
    void addAnswer(int namespace, long index, int memoryCount, long requestNanos, long replyNanos) {
        rowCount += memoryCount;
        answerEndRows[answerCount] = rowCount;
        answerNamespaces[answerCount] = namespace;
        answerIndexes[answerCount] = index;
        sentNanos[answerCount] = requestNanos;
        answeredNanos[answerCount] = replyNanos;
        answerCount++;
        if (rowCount >= BATCH_ROW_COUNT) {
            checkQueuedAnswers();
        }
    }

    void checkQueuedAnswers() {
        for (int row = 0; row < rowCount; row++) {
            rowStates[row] = states.getState(rowKeys[row]);
        }
        for (int answer = 0; answer < answerCount; answer++) {
            highestIndexes[answer] = states.getAcknowledgedIndex(answerNamespaces[answer]);
        }
        int startRow = 0;
        for (int answer = 0; answer < answerCount; answer++) {
            for (int row = startRow; row < answerEndRows[answer] && checkRow(answer, row); row++) {
                if (expiring) {
                    recordIfExpiring(answer, row);
                }
            }
            startRow = answerEndRows[answer];
        }
        rowCount = 0;
        answerCount = 0;
    }

    private boolean checkRow(int answer, int row) {
        int revision = rowRevisions[row];
        long version = rowVersions[row];
        long state = rowStates[row];
        long index = answerIndexes[answer];
        // This also covers a memory that was superseded while its answer was queued.
        if (index != NO_INDEX && version > index) {
            return reportViolation(Kind.CONTENT, row, "version " + version + " above the answer's index " + index);
        }
        int acknowledgedRevision = KeyStates.getRevision(state);
        if (revision < acknowledgedRevision) {
            history.appendRead(new SupersededRead(rowKeys[row], revision, true, version, sentNanos[answer]));
            return true;
        }
        boolean acknowledged = revision == acknowledgedRevision && KeyStates.isPresent(state);
        if (!acknowledged && !(revision == acknowledgedRevision + 1 && KeyStates.isRememberInFlight(state))) {
            return reportViolation(
                    Kind.UNWRITTEN, row, "revision " + revision + ", which is neither acknowledged nor in flight");
        }
        long acknowledgedIndex = KeyStates.getIndex(state, highestIndexes[answer]);
        boolean versionValid = acknowledged ? version == acknowledgedIndex : version > acknowledgedIndex;
        return versionValid
                || index == NO_INDEX
                || reportViolation(
                        Kind.CONTENT,
                        row,
                        "version " + version + " at index " + index + "; its last acknowledged index is "
                                + acknowledgedIndex);
    }

    /** Records a memory with a TTL, unless no answer may yet have shown it as absent. */
    private void recordIfExpiring(int answer, int row) {
        int key = rowKeys[row];
        int revision = rowRevisions[row];
        if (dataset.contents().computeTtlMs(key, revision) == Operation.NO_TTL) {
            return;
        }
        // The time is read before the state, which shows whether a later revision may have replaced it.
        long earliestEndNanos = dataset.expiryTimes().getEarliestNanos(key, revision);
        VarHandle.loadLoadFence();
        if (ExpiryChecker.mayHaveExpired(earliestEndNanos, answeredNanos[answer])
                || revision < KeyStates.getRevision(states.getState(key))) {
            history.appendObservation(new Observation(key, revision, true, answerIndexes[answer], sentNanos[answer]));
        }
    }

    /** Returns false, as the result of the failed check. */
    private boolean reportViolation(Kind kind, int row, String detail) {
        violations.addViolation(kind, "the recalled " + dataset.keys().formatKey(rowKeys[row]) + " has " + detail);
        return false;
    }
}
