package io.relaymem.bench.check;

import static io.relaymem.bench.spi.Completion.NO_INDEX;

import io.relaymem.bench.check.HistoryEntry.Lifetime;
import io.relaymem.bench.check.HistoryEntry.Observation;
import io.relaymem.bench.check.HistoryEntry.Sample;
import io.relaymem.bench.check.HistoryEntry.SupersededRead;
import io.relaymem.bench.check.HistoryEntry.Write;
import io.relaymem.bench.check.Violations.Kind;
import io.relaymem.bench.data.Dataset;
import io.relaymem.bench.data.RequestKind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Checks the recorded histories, one namespace at a time, once the outcome of every write is known. */
public final class HistoryChecker {
    private final Dataset dataset;
    private final List<History> histories;
    private final Violations violations;

    public HistoryChecker(Dataset dataset, List<AnswerChecker> answerCheckers, Violations violations) {
        this.dataset = dataset;
        histories = answerCheckers.stream().map(AnswerChecker::getHistory).toList();
        this.violations = violations;
    }

    /** Returns the number of answers that were compared with the reference. */
    public long checkHistories() {
        // A location is the number of a history in the high 32 bits and an offset in the low ones.
        Map<Integer, LongList> locationsByNamespace = new HashMap<>();
        for (int i = 0; i < histories.size(); i++) {
            long historyBits = (long) i << Integer.SIZE;
            histories
                    .get(i)
                    .visitEntries((entry, offset) -> locationsByNamespace
                            .computeIfAbsent(dataset.keys().findNamespace(entry.key()), _ -> new LongArrayList())
                            .add(historyBits | offset));
        }
        return locationsByNamespace.values().parallelStream()
                .mapToLong(this::checkNamespace)
                .sum();
    }

    private int checkNamespace(LongList locations) {
        List<Write> writes = new ArrayList<>();
        List<SupersededRead> reads = new ArrayList<>();
        List<Sample> samples = new ArrayList<>();
        List<Observation> observations = new ArrayList<>();
        ExpiryChecker expiries = new ExpiryChecker(dataset.keys(), violations);
        for (long location : locations.toLongArray()) {
            switch (histories.get((int) (location >> Integer.SIZE)).readEntry((int) location)) {
                case Write write -> writes.add(write);
                case SupersededRead read -> reads.add(read);
                case Sample sample -> samples.add(sample);
                case Lifetime lifetime -> expiries.addLifetime(lifetime);
                case Observation observation -> observations.add(observation);
            }
        }
        Map<Integer, List<Write>> writesByKey =
                writes.stream().collect(Collectors.groupingBy(Write::key, Collectors.toCollection(ArrayList::new)));
        writesByKey.values().forEach(keyWrites -> keyWrites.sort(Comparator.comparingInt(Write::revision)));
        reads.forEach(read -> checkRead(read, Objects.requireNonNull(writesByKey.get(read.key()))));
        observations.forEach(observation ->
                expiries.checkObservation(observation, writesByKey.getOrDefault(observation.key(), List.of())));
        writes.sort(Comparator.comparingLong(Write::index));
        checkDistinctIndexes(writes);
        checkSamples(samples, writes, expiries);
        return samples.size();
    }

    /** {@code keyWrites} holds revision r at position r - 1. */
    private void checkRead(SupersededRead read, List<Write> keyWrites) {
        int revision = read.revision();
        if (read.present()) {
            Write shown = keyWrites.get(revision - 1);
            if (!shown.present() || (read.version() != NO_INDEX && read.version() != shown.index())) {
                violations.addViolation(
                        Kind.CONTENT,
                        dataset.keys().formatKey(read.key()) + " was recalled with version " + read.version()
                                + ", which does not match " + shown);
            }
        } else {
            while (revision > 0 && keyWrites.get(revision - 1).present()) {
                revision--;
            }
        }
        long stalenessNanos = read.sentNanos() - keyWrites.get(revision).acknowledgedNanos();
        if (stalenessNanos > 0) {
            violations.addViolation(
                    Kind.STALE,
                    "%s was recalled at revision %d by a request sent %d ns after the next revision was acknowledged"
                            .formatted(dataset.keys().formatKey(read.key()), revision, stalenessNanos));
        }
    }

    /** Indexes are compared within a namespace, because the clusters of a fleet number their logs independently. */
    private void checkDistinctIndexes(List<Write> sortedWrites) {
        for (int i = 1; i < sortedWrites.size(); i++) {
            Write write = sortedWrites.get(i);
            if (write.index() != NO_INDEX
                    && write.index() == sortedWrites.get(i - 1).index()) {
                violations.addViolation(
                        Kind.ACKNOWLEDGEMENT,
                        "a write to " + dataset.keys().formatKey(write.key()) + " shares index " + write.index()
                                + " with another");
            }
        }
    }

    private void checkSamples(List<Sample> samples, List<Write> sortedWrites, ExpiryChecker expiries) {
        samples.sort(Comparator.comparingLong(Sample::index));
        ReferenceNamespace reference = new ReferenceNamespace(dataset, expiries);
        int appliedCount = 0;
        for (Sample sample : samples) {
            while (appliedCount < sortedWrites.size()
                    && sortedWrites.get(appliedCount).index() <= sample.index()) {
                reference.applyWrite(sortedWrites.get(appliedCount++));
            }
            reference
                    .findDifference(sample)
                    .ifPresent(difference -> violations.addViolation(
                            Kind.INEXACT,
                            "%s in %s at index %d: %s"
                                    .formatted(
                                            sample.search() ? RequestKind.SEARCH : RequestKind.LIST,
                                            dataset.keys()
                                                    .formatName(dataset.keys().findNamespace(sample.key())),
                                            sample.index(),
                                            difference)));
        }
    }
}
