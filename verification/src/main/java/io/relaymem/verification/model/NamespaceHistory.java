package io.relaymem.verification.model;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Query;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.WriteCall;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The attempts on one namespace, and the states that its acknowledged writes produce in index order. Replies name
 * their index, so no search for a linearization is needed: the checks test the one order that the cluster claims.
 */
public final class NamespaceHistory {
    private final List<Attempt> attempts;
    private final Map<String, LogicalWrite> writeByRequestId = new LinkedHashMap<>();
    private final List<Recall> recalls = new ArrayList<>();
    private final NavigableMap<Long, CommittedWrite> committedWrites = new TreeMap<>();
    private final NavigableMap<Long, Map<String, StoredMemory>> states = new TreeMap<>();
    private final List<Compared<CommittedWrite>> comparedWrites = new ArrayList<>();
    private final List<Compared<Recall>> comparedRecalls = new ArrayList<>();
    private final RunningMaximum recalledIndex;
    private final WriteTimes writeTimes;
    private final boolean complete;

    /** A write or recall, and how it compares with the reference model. */
    public record Compared<T>(T subject, Comparison comparison) {}

    public NamespaceHistory(List<Attempt> unsortedAttempts) {
        attempts = unsortedAttempts.stream()
                .sorted(Comparator.comparingLong(Attempt::start).thenComparingLong(Attempt::sequence))
                .toList();
        attempts.forEach(this::addAttempt);
        writeByRequestId.values().forEach(this::addIfCommitted);
        recalledIndex = new RunningMaximum(
                recalls.stream().mapToLong(recall -> recall.attempt().end()).toArray(),
                recalls.stream().mapToLong(recall -> recall.result().index()).toArray());
        writeTimes = new WriteTimes(recalls);
        complete = writeByRequestId.values().stream().noneMatch(LogicalWrite::isUnresolved);
        if (complete) {
            compareWithModel();
        }
    }

    private void addAttempt(Attempt attempt) {
        if (attempt.call() instanceof WriteCall call) {
            LogicalWrite write = writeByRequestId.computeIfAbsent(
                    call.requestId(), _ -> new LogicalWrite(call, new ArrayList<>(), new ArrayList<>()));
            (write.call().equals(call) ? write.attempts() : write.conflicts()).add(attempt);
        } else if (attempt.call() instanceof RecallCall call && attempt.reply() instanceof Reply.Recalled result) {
            recalls.add(new Recall(attempt, call, result));
        }
    }

    private void addIfCommitted(LogicalWrite write) {
        Attempt first = write.findFirstResult().orElse(null);
        if (first != null && first.reply() instanceof Reply.Acknowledged result) {
            List<Attempt> candidates = write.getCandidateAttempts();
            committedWrites.put(
                    result.index(),
                    new CommittedWrite(
                            write,
                            result,
                            candidates.getFirst().start(),
                            first.end(),
                            candidates.size() == 1 ? first : null));
        }
    }

    private void compareWithModel() {
        for (CommittedWrite write : committedWrites.values()) {
            WriteModel model = new WriteModel(getStateAt(write.getIndex()), write);
            states.put(write.getIndex(), model.getState());
            comparedWrites.add(new Compared<>(write, model.getComparison()));
        }
        for (Recall recall : recalls) {
            comparedRecalls.add(compareRecall(recall, recall.result().index()));
        }
    }

    /** Compares the result of {@code recall} with the state at {@code index}. */
    public Compared<Recall> compareRecall(Recall recall, long index) {
        ListOrder listOrder =
                new ListOrder(states, index, recall.call().query() instanceof Query.ByTags list ? list.after() : null);
        return new Compared<>(recall, RecallModel.compareRecall(recall, getStateAt(index), writeTimes, listOrder));
    }

    public String getName() {
        return attempts.getFirst().call().namespace();
    }

    /** Returns whether every write's outcome is known. Otherwise the states are unknown, and nothing is compared. */
    public boolean isComplete() {
        return complete;
    }

    /** Returns all attempts by start time, which on one connection is their order of sending. */
    public List<Attempt> getAttempts() {
        return attempts;
    }

    public Collection<LogicalWrite> getWrites() {
        return writeByRequestId.values();
    }

    public NavigableMap<Long, CommittedWrite> getCommittedWrites() {
        return committedWrites;
    }

    public List<Recall> getRecalls() {
        return recalls;
    }

    public List<Compared<CommittedWrite>> getComparedWrites() {
        return comparedWrites;
    }

    public List<Compared<Recall>> getComparedRecalls() {
        return comparedRecalls;
    }

    /** Returns the memories at {@code index} by id, including those that may have expired. */
    public Map<String, StoredMemory> getStateAt(long index) {
        Map.Entry<Long, Map<String, StoredMemory>> entry = states.floorEntry(index);
        return entry == null ? Map.of() : entry.getValue();
    }

    public long getHighestRecalledIndexBefore(long time) {
        return recalledIndex.getMaximumBefore(time);
    }

    /** Returns the index of the namespace's last write at or below {@code index}, or 0. */
    public long getLastWriteIndex(long index) {
        return Objects.requireNonNullElse(committedWrites.floorKey(index), 0L);
    }

    /** Returns whether {@code attempt} is known to have applied its write, and is not a repeat. */
    public boolean isApplyingAttempt(Attempt attempt) {
        CommittedWrite write =
                attempt.reply() instanceof Reply.Acknowledged result ? committedWrites.get(result.index()) : null;
        return write != null && attempt.equals(write.applyingAttempt());
    }
}
