package io.relaymem.simulator.invariant;

import io.relaymem.api.probe.ProbeQuorum;
import io.relaymem.consensus.view.ReportView;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.ProbingClient;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.MemoryModel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * At no moment would the reports of all machines, replaced ones included, confirm a result from before a namespace's
 * last applied change. The contexts omit the lagging peers, because this must hold whatever the clocks show.
 */
final class ReportsConfirmNoStaleState extends Invariant {
    private static final int MAX_NAMESPACE_COUNT = 4;

    private final SimulatedCluster cluster;
    private final MemoryModel model;
    private final SequencedMap<String, byte[]> recentNamespaces = new LinkedHashMap<>();
    private final Map<SimulatedNode, @Nullable ReportView> checkedViews = new HashMap<>();

    ReportsConfirmNoStaleState(SimulatedCluster cluster, MemoryModel model) {
        this.cluster = cluster;
        this.model = model;
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        if (entry.write() != null) {
            byte[] namespace = entry.write().attempt().getRequest().namespace();
            recentNamespaces.putLast(Memory.toText(namespace), namespace);
            if (recentNamespaces.size() > MAX_NAMESPACE_COUNT) {
                recentNamespaces.pollFirstEntry();
            }
        }
        recentNamespaces.values().forEach(this::checkNamespace);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void onPolled(SimulatedNode node) {
        ReportView view = findView(node);
        if (checkedViews.put(node, view) != view) {
            recentNamespaces.values().forEach(this::checkNamespace);
        }
    }

    private static @Nullable ReportView findView(SimulatedNode node) {
        return node.isRunning() ? node.getState().getReports().getView() : null;
    }

    private void checkNamespace(byte[] namespace) {
        long staleIndex = model.getLastChangeIndex(namespace) - 1;
        List<ProbingClient.Reply> reports = new ArrayList<>();
        for (SimulatedNode machine : cluster.getMachines()) {
            ReportView view = findView(machine);
            if (view != null) {
                reports.add(ProbingClient.createReport(machine, view, namespace));
            }
        }
        for (ProbingClient.Reply source : reports) {
            if (source.reportedIndex() <= staleIndex && isConfirmed(source, reports, staleIndex)) {
                throw createViolation("%s confirm index %d of namespace %s, which changed at the next index"
                        .formatted(reports, staleIndex, Memory.toText(namespace)));
            }
        }
    }

    /** Adds the reports of the source's context last, so that they displace those of another machine with the same id. */
    private static boolean isConfirmed(ProbingClient.Reply source, List<ProbingClient.Reply> reports, long index) {
        ProbeQuorum quorum = new ProbeQuorum();
        reports.forEach(report -> quorum.addReport(report.header(), report.reportedIndex()));
        for (ProbingClient.Reply report : reports) {
            if (report.header().contextHash() == source.header().contextHash()) {
                quorum.addReport(report.header(), report.reportedIndex());
            }
        }
        return quorum.confirmsResult(source.header(), index);
    }
}
