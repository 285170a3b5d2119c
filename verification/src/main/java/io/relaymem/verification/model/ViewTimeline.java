package io.relaymem.verification.model;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.ViewSample;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The status and health samples of all nodes. */
public final class ViewTimeline {
    /** Identifies a view: versions are comparable only within one process of one node. */
    public record ViewId(int node, int processNumber, long viewVersion) {}

    private record IdentifiedSample(ViewId id, ViewSample sample) {}

    private final List<ViewSample> samples;
    private final Map<ViewId, List<ViewSample>> samplesByView = new HashMap<>();
    private final Map<Integer, NavigableMap<Long, IdentifiedSample>> samplesByNodeAndEnd = new TreeMap<>();

    ViewTimeline(List<ViewSample> samples, FaultIntervals faults) {
        this.samples = samples;
        for (ViewSample sample : samples) {
            ViewId id = new ViewId(sample.node(), faults.getProcessNumber(sample), sample.viewVersion());
            if (id.processNumber() >= 0) {
                samplesByView.computeIfAbsent(id, _ -> new ArrayList<>()).add(sample);
                samplesByNodeAndEnd
                        .computeIfAbsent(sample.node(), _ -> new TreeMap<>())
                        .put(sample.end(), new IdentifiedSample(id, sample));
            }
        }
    }

    public List<ViewSample> getSamples() {
        return samples;
    }

    public Set<Integer> getNodeIds() {
        return samplesByNodeAndEnd.keySet();
    }

    public Map<ViewId, List<ViewSample>> getSamplesByView() {
        return samplesByView;
    }

    /** Returns the view that the attempt's node last reported before the attempt. */
    public Optional<ViewSample.View> findViewBefore(Attempt attempt) {
        return findSampleBefore(attempt).map(before -> before.sample().view());
    }

    /** Returns the view of the attempt's node, if it reported the same version before and after the attempt. */
    public Optional<ViewSample.View> findStableView(Attempt attempt) {
        for (IdentifiedSample after :
                getNodeSamples(attempt).tailMap(attempt.end()).values()) {
            if (after.sample().start() > attempt.end()) {
                return findSampleBefore(attempt)
                        .filter(before -> before.id().equals(after.id()))
                        .map(before -> before.sample().view());
            }
        }
        return Optional.empty();
    }

    private Optional<IdentifiedSample> findSampleBefore(Attempt attempt) {
        return Optional.ofNullable(getNodeSamples(attempt).lowerEntry(attempt.start()))
                .map(Map.Entry::getValue);
    }

    private NavigableMap<Long, IdentifiedSample> getNodeSamples(Attempt attempt) {
        return samplesByNodeAndEnd.getOrDefault(attempt.node(), Collections.emptyNavigableMap());
    }
}
