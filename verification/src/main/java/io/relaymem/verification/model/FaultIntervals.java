package io.relaymem.verification.model;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Event;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.history.ViewSample;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** When each node was stopped, paused or isolated, according to the recorded events. */
public final class FaultIntervals {
    /** A fault of one node; {@code end} is {@link Long#MAX_VALUE} if it was never repaired. */
    public record Interval(EventKind kind, int node, long start, long end) {
        boolean endsProcess() {
            return kind == EventKind.KILL || kind == EventKind.STOP;
        }

        boolean overlapsInterval(long otherStart, long otherEnd) {
            return start <= otherEnd && otherStart <= end;
        }
    }

    private final Map<Integer, List<Interval>> intervalsByNode = new HashMap<>();

    public FaultIntervals(List<Event> events) {
        for (int i = 0; i < events.size(); i++) {
            Event fault = events.get(i);
            for (int node : fault.nodes()) {
                List<Event> laterEvents = events.subList(i + 1, events.size());
                switch (fault.kind()) {
                    case KILL, STOP -> addInterval(fault, node, laterEvents, Set.of(EventKind.START));
                    case PAUSE -> addInterval(fault, node, laterEvents, Set.of(EventKind.RESUME, EventKind.KILL));
                    case ISOLATE, CUT_LINKS -> addInterval(fault, node, laterEvents, Set.of(EventKind.HEAL));
                    default -> {}
                }
            }
        }
    }

    private void addInterval(Event fault, int node, List<Event> laterEvents, Set<EventKind> endKinds) {
        long end = laterEvents.stream()
                .filter(event -> endKinds.contains(event.kind())
                        && (event.kind() == EventKind.HEAL || event.nodes().contains(node)))
                .mapToLong(Event::time)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        intervalsByNode
                .computeIfAbsent(node, _ -> new ArrayList<>())
                .add(new Interval(fault.kind(), node, fault.time(), end));
    }

    public List<Interval> getIntervals(int node) {
        return intervalsByNode.getOrDefault(node, List.of());
    }

    /** Returns whether the attempt's node was killed, stopped or paused during any part of it. */
    public boolean wasInterrupted(Attempt attempt) {
        return wasInterrupted(attempt.node(), attempt.start(), attempt.end());
    }

    public boolean wasInterrupted(int node, long start, long end) {
        return getIntervals(node).stream()
                .anyMatch(fault ->
                        (fault.endsProcess() || fault.kind() == EventKind.PAUSE) && fault.overlapsInterval(start, end));
    }

    /** Returns whether any node had a fault during any part of {@code start} to {@code end}. */
    public boolean hadFaultBetween(long start, long end) {
        return intervalsByNode.values().stream()
                .flatMap(List::stream)
                .anyMatch(fault -> fault.overlapsInterval(start, end));
    }

    /** Returns whether the node was in a minority partition during all of {@code start} to {@code end}. */
    public boolean wasIsolated(int node, long start, long end) {
        return getIntervals(node).stream()
                .anyMatch(fault -> fault.kind() == EventKind.ISOLATE && fault.start() <= start && end <= fault.end());
    }

    /** Returns how many restarts of its node precede the sample, or -1 if it overlaps one. */
    int getProcessNumber(ViewSample sample) {
        int restartCount = 0;
        for (Interval fault : getIntervals(sample.node())) {
            if (fault.endsProcess() && fault.start() <= sample.end()) {
                if (sample.start() <= fault.end()) {
                    return -1;
                }
                restartCount++;
            }
        }
        return restartCount;
    }
}
