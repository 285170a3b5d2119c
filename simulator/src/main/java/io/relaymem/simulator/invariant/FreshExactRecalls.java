package io.relaymem.simulator.invariant;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.ProbingClient;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.MemoryModel;
import io.relaymem.simulator.model.Requests;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A recall returns exactly the namespace's state at its index, from a current node. That index is at least {@code
 * min_index} or, for a linearizable recall, at least the last change that any node had applied at its submission.
 */
final class FreshExactRecalls extends Invariant {
    private final MemoryModel model;
    private final Map<Integer, Long> requiredIndexByAttemptId = new HashMap<>();
    private final Map<ProbingClient, Long> requiredIndexByClient = new HashMap<>();

    FreshExactRecalls(MemoryModel model) {
        this.model = model;
    }

    @Override
    public void onSubmitted(Attempt<?> attempt) {
        if (attempt instanceof RecallAttempt recall) {
            requiredIndexByAttemptId.put(
                    recall.getId(),
                    recall.getMinIndex() == RecallRequest.LINEARIZABLE
                            ? getLastChangeIndex(recall.getRequest())
                            : recall.getMinIndex());
        }
    }

    @Override
    public void onAnswered(Attempt<?> attempt) {
        if (!(attempt instanceof RecallAttempt recall && recall.getOutcome() instanceof RecallAttempt.Served served)) {
            return;
        }
        checkAnswer(
                recall,
                recall.getRequest(),
                served,
                Objects.requireNonNull(requiredIndexByAttemptId.remove(recall.getId())));
        if (recall.getNode().getState().getHardState().legacyStatus() != DiskStatus.CURRENT) {
            throw createViolation(recall + " was served by a node that is not current");
        }
    }

    @Override
    public void onProbedRecallInvoked(ProbingClient client) {
        requiredIndexByClient.put(client, getLastChangeIndex(client.getRequest()));
    }

    @Override
    public void onProbedRecallConfirmed(ProbingClient client, RecallAttempt.Served result) {
        checkAnswer(client, client.getRequest(), result, Objects.requireNonNull(requiredIndexByClient.remove(client)));
    }

    private void checkAnswer(Object recall, RecallRequest request, RecallAttempt.Served served, long requiredIndex) {
        if (served.index() < requiredIndex) {
            throw createViolation(
                    recall + " returned index " + served.index() + ", expected at least " + requiredIndex);
        }
        RecallAttempt.Served expected = computeAnswer(request, served);
        if (!served.equals(expected)) {
            throw createViolation(recall + " returned " + served + ", expected " + expected);
        }
    }

    private long getLastChangeIndex(RecallRequest request) {
        return request instanceof RecallRequest.ListNamespaces
                ? model.getLastChangeIndex()
                : model.getLastChangeIndex(request.namespace());
    }

    private RecallAttempt.Served computeAnswer(RecallRequest request, RecallAttempt.Served served) {
        long index = served.index();
        if (request instanceof RecallRequest.ListByTags list && list.cursor() != null) {
            // A cursor is opaque, so the scenario that follows it checks which memories a page has.
            List<Memory> memories = served.memories().stream()
                    .map(memory -> new RecallRequest.Get(list.namespace(), Requests.toBytes(memory.id()), index, true))
                    .flatMap(get -> model.answerRecall(get, index).stream())
                    .toList();
            return new RecallAttempt.Served(index, memories, List.of());
        }
        return request instanceof RecallRequest.ListNamespaces
                ? new RecallAttempt.Served(index, List.of(), model.listNamespaces(index))
                : new RecallAttempt.Served(index, model.answerRecall(request, index), List.of());
    }
}
