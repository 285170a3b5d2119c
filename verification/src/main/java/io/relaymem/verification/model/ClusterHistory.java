package io.relaymem.verification.model;

import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.DigestSample;
import io.relaymem.verification.history.Event;
import io.relaymem.verification.history.HistoryRecord;
import io.relaymem.verification.history.Query;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.RecorderStall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.ViewSample;
import io.relaymem.verification.history.WriteCall;
import io.relaymem.verification.history.WriteIntent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The part of a history that spans namespaces. */
public record ClusterHistory(
        long attemptCount,
        Acknowledgements acknowledgements,
        ViewTimeline views,
        FaultIntervals faults,
        List<RecorderStall> stalls,
        List<DigestSample> digests,
        List<Listing> listings,
        Set<String> writtenNamespaces,
        List<ActionResult> actionResults) {
    public <T extends ActionResult> List<T> getActionResults(Class<T> type) {
        return actionResults.stream().filter(type::isInstance).map(type::cast).toList();
    }

    public boolean isFleet() {
        return actionResults.stream().anyMatch(ActionResult.FleetStart.class::isInstance);
    }

    /** Returns the acknowledgements whose indexes are ordered with those of {@code namespace}. In a fleet, only its own are. */
    public Acknowledgements selectAcknowledgements(NamespaceHistory namespace) {
        if (!isFleet()) {
            return acknowledgements;
        }
        Acknowledgements.Builder builder = new Acknowledgements.Builder();
        namespace.getAttempts().forEach(builder::addAttempt);
        return builder.build();
    }

    /** Collects the records of a history file. */
    public static final class Builder {
        private final Acknowledgements.Builder acknowledgements = new Acknowledgements.Builder();
        private final List<ViewSample> samples = new ArrayList<>();
        private final List<Event> events = new ArrayList<>();
        private final List<RecorderStall> stalls = new ArrayList<>();
        private final List<DigestSample> digests = new ArrayList<>();
        private final List<Listing> listings = new ArrayList<>();
        private final Set<String> writtenNamespaces = new HashSet<>();
        private final List<ActionResult> actionResults = new ArrayList<>();
        private long attemptCount;

        public void addRecord(HistoryRecord record) {
            switch (record) {
                case Attempt attempt -> addAttempt(attempt);
                case ActionResult result -> actionResults.add(result);
                case ViewSample sample -> samples.add(sample);
                case Event event -> events.add(event);
                case RecorderStall stall -> stalls.add(stall);
                case DigestSample digest -> digests.add(digest);
                case WriteIntent _ -> {}
            }
        }

        private void addAttempt(Attempt attempt) {
            attemptCount++;
            acknowledgements.addAttempt(attempt);
            if (attempt.call() instanceof WriteCall write) {
                writtenNamespaces.add(write.namespace());
            } else if (attempt.call() instanceof RecallCall call
                    && call.query() instanceof Query.Namespaces query
                    && attempt.reply() instanceof Reply.Listed result) {
                listings.add(new Listing(attempt, call, query, result));
            }
        }

        public ClusterHistory build() {
            FaultIntervals faults = new FaultIntervals(events);
            return new ClusterHistory(
                    attemptCount,
                    acknowledgements.build(),
                    new ViewTimeline(samples, faults),
                    faults,
                    stalls,
                    digests,
                    listings,
                    writtenNamespaces,
                    actionResults);
        }
    }
}
