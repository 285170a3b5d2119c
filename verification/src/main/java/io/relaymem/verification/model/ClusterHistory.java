package io.relaymem.verification.model;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.DigestSample;
import io.relaymem.verification.history.Event;
import io.relaymem.verification.history.HistoryRecord;
import io.relaymem.verification.history.RecorderStall;
import io.relaymem.verification.history.ViewSample;
import io.relaymem.verification.history.WriteIntent;
import java.util.ArrayList;
import java.util.List;

/** The part of a history that spans namespaces. */
public record ClusterHistory(
        long attemptCount,
        Acknowledgements acknowledgements,
        ViewTimeline views,
        FaultIntervals faults,
        List<RecorderStall> stalls,
        List<DigestSample> digests) {

    /** Collects the records of a history file. */
    public static final class Builder {
        private final Acknowledgements.Builder acknowledgements = new Acknowledgements.Builder();
        private final List<ViewSample> samples = new ArrayList<>();
        private final List<Event> events = new ArrayList<>();
        private final List<RecorderStall> stalls = new ArrayList<>();
        private final List<DigestSample> digests = new ArrayList<>();
        private long attemptCount;

        public void addRecord(HistoryRecord record) {
            switch (record) {
                case Attempt attempt -> {
                    attemptCount++;
                    acknowledgements.addAttempt(attempt);
                }
                case ViewSample sample -> samples.add(sample);
                case Event event -> events.add(event);
                case RecorderStall stall -> stalls.add(stall);
                case DigestSample digest -> digests.add(digest);
                case WriteIntent _ -> {}
            }
        }

        public ClusterHistory build() {
            FaultIntervals faults = new FaultIntervals(events);
            return new ClusterHistory(
                    attemptCount, acknowledgements.build(), new ViewTimeline(samples, faults), faults, stalls, digests);
        }
    }
}
