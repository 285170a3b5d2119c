package io.relaymem.verification.powerloss;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Event;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.history.HistoryFormat;
import io.relaymem.verification.history.HistoryRecord;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.ViewSample;
import io.relaymem.verification.history.WriteCall;
import io.relaymem.verification.history.WriteIntent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a history whose recorder was killed says about the writes that must, or may, have survived. */
final class InterruptedHistory {
    private final Map<WriteCall, List<WriteIntent>> unansweredIntents = new HashMap<>();
    private final Set<WriteCall> unknownWrites = new HashSet<>();
    private final Set<WriteCall> decidedWrites = new HashSet<>();
    private final Set<String> namespaces = new HashSet<>();
    private final Map<Integer, Long> lastReplyTimeByNode = new TreeMap<>();

    static InterruptedHistory readFile(Path file) throws IOException {
        InterruptedHistory history = new InterruptedHistory();
        try (Stream<String> lines = HistoryFormat.readLines(file)) {
            lines.map(HistoryFormat::parseRecord).forEach(history::addRecord);
        }
        return history;
    }

    private void addRecord(HistoryRecord record) {
        switch (record) {
            case WriteIntent intent ->
                unansweredIntents
                        .computeIfAbsent(intent.call(), _ -> new ArrayList<>())
                        .add(intent);
            case Attempt attempt -> addAttempt(attempt);
            case ViewSample sample -> lastReplyTimeByNode.merge(sample.node(), sample.start(), Math::max);

            default -> {}
        }
    }

    private void addAttempt(Attempt attempt) {
        namespaces.add(attempt.call().namespace());
        if (!(attempt.call() instanceof WriteCall write)) {
            return;
        }
        removeIntent(attempt, write);
        if (attempt.reply().isUnknown()) {
            unknownWrites.add(write);
        } else if (attempt.reply().isFinal()) {
            unknownWrites.remove(write);
            decidedWrites.add(write);
        }
    }

    /** Removes the latest intent that can precede {@code attempt}, so no remaining one starts after its own write. */
    private void removeIntent(Attempt attempt, WriteCall write) {
        unansweredIntents.computeIfPresent(write, (_, intents) -> {
            intents.stream()
                    .filter(intent -> intent.node() == attempt.node()
                            && intent.protocol() == attempt.protocol()
                            && intent.start() <= attempt.start())
                    .max(Comparator.comparingLong(WriteIntent::start))
                    .ifPresent(intents::remove);
            return intents.isEmpty() ? null : intents;
        });
    }

    /** Appends what the killed recorder could not: the writes in flight, and each node's end after its last status. */
    void recordPowerLoss(HistoryWriter writer) {
        long now = HistoryClock.getMicros();
        for (WriteIntent intent :
                unansweredIntents.values().stream().flatMap(List::stream).toList()) {
            Attempt attempt = new Attempt(
                    intent.node(),
                    intent.protocol(),
                    0,
                    0,
                    intent.start(),
                    now,
                    intent.call(),
                    new Reply.Missing("power loss"));
            writer.append(attempt);
            addAttempt(attempt);
        }
        lastReplyTimeByNode.forEach(
                (node, time) -> writer.append(new Event(time, EventKind.KILL, List.of(node), "power loss")));
    }

    Set<String> getNamespaces() {
        return namespaces;
    }

    List<WriteCall> getUnknownWrites() {
        return List.copyOf(unknownWrites);
    }

    /** Returns the writes of all rounds that got a final reply. */
    List<WriteCall> getDecidedWrites() {
        return List.copyOf(decidedWrites);
    }
}
