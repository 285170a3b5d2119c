package io.relaymem.simulator.invariant;

import io.relaymem.api.RecallRequest;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.ProbingClient;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.invariant.FleetHistory.NamespaceHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * {@link FreshExactRecalls} for one cluster of a fleet. A recall stems from an index at which the cluster held the slot, and covers
 * what any cluster had applied to its namespace. A listing has the namespaces of exactly the slots owned at its index.
 */
final class FreshFleetRecalls extends Invariant {
    private final FleetHistory history;
    private final String cluster;
    private final Map<Object, Long> requiredIndexByRecall = new HashMap<>();

    FreshFleetRecalls(FleetHistory history, String cluster) {
        this.history = history;
        this.cluster = cluster;
    }

    @Override
    public void onSubmitted(Attempt<?> attempt) {
        if (attempt instanceof RecallAttempt recall) {
            requiredIndexByRecall.put(
                    recall,
                    recall.getMinIndex() == RecallRequest.LINEARIZABLE
                            ? getLastChangeIndex(recall.getRequest())
                            : recall.getMinIndex());
        }
    }

    @Override
    public void onAnswered(Attempt<?> attempt) {
        if (attempt instanceof RecallAttempt recall && recall.getOutcome() instanceof RecallAttempt.Served served) {
            checkAnswer(recall, recall.getRequest(), served);
        }
    }

    @Override
    public void onProbedRecallInvoked(ProbingClient client) {
        requiredIndexByRecall.put(client, getLastChangeIndex(client.getRequest()));
    }

    @Override
    public void onProbedRecallConfirmed(ProbingClient client, RecallAttempt.Served result) {
        checkAnswer(client, client.getRequest(), result);
    }

    private long getLastChangeIndex(RecallRequest request) {
        return request instanceof RecallRequest.ListNamespaces
                ? history.getTable(cluster).ownershipIndex()
                : history.getNamespace(request.namespace()).model.getLastChangeIndex(request.namespace());
    }

    private void checkAnswer(Object recall, RecallRequest request, RecallAttempt.Served served) {
        long index = served.index();
        long requiredIndex = Objects.requireNonNull(requiredIndexByRecall.remove(recall));
        if (isRedirectedByConfiguration(request, index)) {
            return;
        }
        if (index < requiredIndex) {
            throw createViolation("%s in %s returned index %d, expected at least %d"
                    .formatted(recall, cluster, index, requiredIndex));
        }
        RecallAttempt.Served expected = computeAnswer(request, index, history.getTable(cluster, index));
        if (!served.equals(expected)) {
            throw createViolation("%s in %s returned %s, expected %s".formatted(recall, cluster, served, expected));
        }
    }

    /** Until a node has a slot table, its server admits only the recalls of the configured slots. */
    private boolean isRedirectedByConfiguration(RecallRequest request, long index) {
        return !(request instanceof RecallRequest.ListNamespaces)
                && !history.getTable(cluster, index).isInitialized()
                && !history.getInitialTable(cluster).isOwned(history.getNamespace(request.namespace()).slot);
    }

    private RecallAttempt.Served computeAnswer(RecallRequest request, long index, SlotTable table) {
        if (request instanceof RecallRequest.ListNamespaces) {
            List<String> names = history.getNamespaces().stream()
                    .filter(namespace -> table.isOwned(namespace.slot) || table.isSealed(namespace.slot))
                    .flatMap(namespace -> namespace.model.listNamespaces(index).stream())
                    .toList();
            return new RecallAttempt.Served(index, List.of(), names);
        }
        NamespaceHistory namespace = history.getNamespace(request.namespace());
        if (!table.isOwned(namespace.slot) && !table.isSealed(namespace.slot)) {
            throw createViolation(
                    "%s served %s at index %d without its slot".formatted(cluster, namespace.name, index));
        }
        return new RecallAttempt.Served(index, namespace.model.answerRecall(request, index), List.of());
    }
}
