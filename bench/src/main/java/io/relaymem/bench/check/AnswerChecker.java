package io.relaymem.bench.check;

import static io.relaymem.bench.spi.Completion.NO_INDEX;

import io.relaymem.api.Operation;
import io.relaymem.bench.check.HistoryEntry.Lifetime;
import io.relaymem.bench.check.HistoryEntry.Observation;
import io.relaymem.bench.check.HistoryEntry.Row;
import io.relaymem.bench.check.HistoryEntry.Sample;
import io.relaymem.bench.check.HistoryEntry.SupersededRead;
import io.relaymem.bench.check.HistoryEntry.Write;
import io.relaymem.bench.check.Violations.Kind;
import io.relaymem.bench.data.Contents;
import io.relaymem.bench.data.Dataset;
import io.relaymem.bench.data.GeneratedRequest;
import io.relaymem.bench.data.KeySpace;
import io.relaymem.bench.data.KeyStates;
import io.relaymem.bench.data.RequestKind;
import io.relaymem.bench.workload.Workload;
import io.relaymem.client.core.RecallReply;
import io.relaymem.client.core.RecallReply.Field;
import io.relaymem.client.core.RecallReply.IntegerField;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Checks every answer of one generator thread: its contents as it arrives, and its revisions through {@link RevisionChecker}. The
 * writes and a sample of the lists and searches are recorded for {@link HistoryChecker}.
 */
public final class AnswerChecker {
    private final Workload workload;
    private final KeySpace keys;
    private final Contents contents;
    private final KeyStates states;
    private final boolean expiring;
    private final Violations violations;
    private final History history;
    private final int sampleInterval;
    private final RevisionChecker revisions;
    private long nextSampleNumber;
    private long answerCount;
    private long rankedAnswerCount;

    public AnswerChecker(Dataset dataset, Violations violations, Arena arena) {
        workload = dataset.workload();
        keys = dataset.keys();
        contents = dataset.contents();
        states = dataset.states();
        expiring = workload.ttlFraction() > 0;
        this.violations = violations;
        history = new History(arena);
        revisions = new RevisionChecker(dataset, violations, history);
        sampleInterval = (int) (1 / workload.exactCheckFraction());
    }

    History getHistory() {
        return history;
    }

    public long getAnswerCount() {
        return answerCount;
    }

    /** Returns the number of answers to lists and searches. */
    public long getRankedAnswerCount() {
        return rankedAnswerCount;
    }

    public void checkWrite(GeneratedRequest write, long index, int count, long acknowledgedNanos) {
        answerCount++;
        int key = write.getKey();
        boolean foundExpired = expiring && count == 0 && write.kind() == RequestKind.FORGET;
        if (index != NO_INDEX && ((count != 1 && !foundExpired) || index <= write.minIndex())) {
            reportViolation(
                    Kind.ACKNOWLEDGEMENT,
                    write,
                    "index=" + index + " and count=" + count + ", expected index>" + write.minIndex() + " and count=1");
        }
        long state = states.commitWrite(write.namespace(), key, index);
        history.appendWrite(
                new Write(key, KeyStates.getRevision(state), KeyStates.isPresent(state), index, acknowledgedNanos));
        if (expiring) {
            recordExpiryOfWrite(write, KeyStates.getRevision(state), index, foundExpired, acknowledgedNanos);
        }
    }

    private void recordExpiryOfWrite(
            GeneratedRequest write, int revision, long index, boolean foundExpired, long acknowledgedNanos) {
        int key = write.getKey();
        if (write.kind() == RequestKind.FORGET) {
            history.appendObservation(new Observation(
                    key, revision - 1, !foundExpired, index, foundExpired ? acknowledgedNanos : write.createdNanos()));
            return;
        }
        long ttlMs = contents.computeTtlMs(key, revision);
        if (ttlMs != Operation.NO_TTL) {
            long ttlNanos = TimeUnit.MILLISECONDS.toNanos(ttlMs);
            history.appendLifetime(
                    new Lifetime(key, revision, write.createdNanos() + ttlNanos, acknowledgedNanos + ttlNanos));
        }
    }

    /** {@code sentNanos} is a time at or before the first transmission of {@code recall}. */
    public void checkRecall(GeneratedRequest recall, RecallReply reply, long sentNanos, long answeredNanos) {
        answerCount++;
        if (!checkHeader(recall, reply)) {
            return;
        }
        long requiredTags = switch (recall.kind()) {
            case LIST -> recall.argument();
            case SEARCH -> contents.computeSearchTagMask(recall.argument());
            default -> 0;
        };
        for (int row = 0; row < reply.getMemoryCount(); row++) {
            if (!checkContent(recall, reply, row, requiredTags)) {
                return;
            }
        }
        if (recall.kind() != RequestKind.GET && rankedAnswerCount++ == nextSampleNumber) {
            nextSampleNumber += sampleInterval;
            if (reply.getIndex() != NO_INDEX) {
                recordSample(recall, reply, answeredNanos);
            }
        }
        if (reply.getMemoryCount() > 0) {
            revisions.addAnswer(recall.namespace(), reply.getIndex(), reply.getMemoryCount(), sentNanos, answeredNanos);
        } else if (recall.kind() == RequestKind.GET) {
            checkAbsence(recall.getKey(), reply.getIndex(), sentNanos, answeredNanos);
        }
    }

    /** Completes the checks of the answers so far. It must precede this thread's next write, and the end of a stage. */
    public void checkQueuedAnswers() {
        revisions.checkQueuedAnswers();
    }

    private boolean checkHeader(GeneratedRequest recall, RecallReply reply) {
        // minIndex is positive only for a system that reports indexes.
        if (recall.minIndex() > 0 && reply.getIndex() < recall.minIndex()) {
            return reportViolation(
                    Kind.STALE,
                    recall,
                    "index " + reply.getIndex() + " is below the acknowledged index " + recall.minIndex());
        }
        int limit = switch (recall.kind()) {
            case LIST -> workload.listLimit();
            case SEARCH -> workload.searchK();
            default -> 1;
        };
        return reply.getMemoryCount() <= limit
                || reportViolation(
                        Kind.CONTENT, recall, reply.getMemoryCount() + " memories exceed the limit " + limit);
    }

    private boolean checkContent(GeneratedRequest recall, RecallReply reply, int row, long requiredTags) {
        byte[] bytes = reply.getBytes();
        int key =
                keys.parseId(recall.namespace(), bytes, reply.getOffset(row, Field.ID), reply.getLength(row, Field.ID));
        if (key == KeySpace.NO_KEY || (recall.kind() == RequestKind.GET && key != recall.getKey())) {
            return reportViolation(Kind.CONTENT, recall, "memory " + row + " has an unexpected id");
        }
        int revision =
                contents.parseRevision(key, bytes, reply.getOffset(row, Field.TEXT), reply.getLength(row, Field.TEXT));
        if (revision == Contents.INVALID) {
            return reportViolation(Kind.CONTENT, recall, keys.formatKey(key) + " has a text that no write contained");
        }
        long tagMask = parseTagMask(reply, row);
        if (tagMask != contents.computeTagMask(key, revision) || (tagMask & requiredTags) != requiredTags) {
            return reportViolation(
                    Kind.CONTENT, recall, keys.formatKey(key) + " has other tags than written or requested");
        }
        revisions.setRow(row, key, revision, reply.getInteger(row, IntegerField.VERSION));
        return true;
    }

    /** Returns 0, which no memory has, if a tag is unknown or repeated. */
    private long parseTagMask(RecallReply reply, int row) {
        long mask = 0;
        int tagCount = reply.getTagCount(row);
        for (int i = 0; i < tagCount; i++) {
            int tag = contents.parseTag(reply.getBytes(), reply.getTagOffset(row, i), reply.getTagLength(row, i));
            mask |= tag == Contents.INVALID ? 0 : 1L << tag;
        }
        return Long.bitCount(mask) == tagCount ? mask : 0;
    }

    private void checkAbsence(int key, long index, long sentNanos, long answeredNanos) {
        long state = states.getState(key);
        if (expiring) {
            history.appendObservation(new Observation(key, Observation.REVISION_AT_INDEX, false, index, answeredNanos));
        } else if (KeyStates.isPresent(state) && !KeyStates.isForgetInFlight(state)) {
            history.appendRead(new SupersededRead(key, KeyStates.getRevision(state), false, NO_INDEX, sentNanos));
        }
    }

    private void recordSample(GeneratedRequest recall, RecallReply reply, long answeredNanos) {
        List<Row> rows = IntStream.range(0, reply.getMemoryCount())
                .mapToObj(row -> new Row(revisions.getKey(row), revisions.getRevision(row), reply.getScore(row)))
                .toList();
        history.appendSample(new Sample(
                keys.getFirstKey(recall.namespace()),
                recall.kind() == RequestKind.SEARCH,
                recall.argument(),
                reply.getIndex(),
                answeredNanos,
                rows));
    }

    /** Returns false, as the result of the failed check. */
    private boolean reportViolation(Kind kind, GeneratedRequest request, String detail) {
        violations.addViolation(kind, request.kind() + " in " + keys.formatName(request.namespace()) + ": " + detail);
        return false;
    }
}
