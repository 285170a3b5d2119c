package io.relaymem.verification.model;

import io.relaymem.verification.history.ObservedMemory;
import io.relaymem.verification.history.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares one recall's result with the namespace's state at the index that the result names. */
final class RecallModel {
    private final Recall recall;
    private final Map<String, StoredMemory> state;
    private final Query query;
    private final Ranking ranking;
    private final Comparison comparison = new Comparison();
    private final List<StoredMemory> returned = new ArrayList<>();

    private RecallModel(Recall recall, Map<String, StoredMemory> state, WriteTimes writeTimes, ListOrder listOrder) {
        this.recall = recall;
        this.state = state;
        query = recall.call().query();
        ranking = new Ranking(query, state.values(), writeTimes, listOrder);
    }

    static Comparison compareRecall(
            Recall recall, Map<String, StoredMemory> state, WriteTimes writeTimes, ListOrder listOrder) {
        return recall.call().query() instanceof Query.ByText
                ? compareKeywordSearch(recall, state, writeTimes, listOrder)
                : compareWithState(recall, state, writeTimes, listOrder);
    }

    /**
     * Keyword scores depend on which memories have expired, which clients do not see. So the result must be exact without some
     * subset of those that can expire. Several subsets can fit, so it proves no memory absent.
     */
    private static Comparison compareKeywordSearch(
            Recall recall, Map<String, StoredMemory> state, WriteTimes writeTimes, ListOrder listOrder) {
        List<StoredMemory> expiring =
                state.values().stream().filter(StoredMemory::canExpire).toList();
        for (int expiredMask = (1 << expiring.size()) - 1; expiredMask >= 0; expiredMask--) {
            Map<String, StoredMemory> remaining = new HashMap<>(state);
            for (int mask = expiredMask; mask != 0; mask &= mask - 1) {
                remaining.remove(
                        expiring.get(Integer.numberOfTrailingZeros(mask)).id());
            }
            Comparison comparison = compareWithState(recall, remaining, writeTimes, listOrder);
            if (comparison.errors().isEmpty() && comparison.expired().isEmpty()) {
                return comparison;
            }
        }
        Comparison withAllMemories = compareWithState(recall, state, writeTimes, listOrder);
        withAllMemories
                .expired()
                .forEach(memory -> withAllMemories.errors().add("the scores include the missing " + memory));
        withAllMemories.expired().clear();
        return withAllMemories;
    }

    private static Comparison compareWithState(
            Recall recall, Map<String, StoredMemory> state, WriteTimes writeTimes, ListOrder listOrder) {
        RecallModel model = new RecallModel(recall, state, writeTimes, listOrder);
        if (listOrder.isOlderThanPreviousPage()) {
            model.comparison.errors().add("the page lacks a write that the previous page included");
        }
        if (model.query instanceof Query.Count) {
            model.checkCount();
            return model.comparison;
        }
        recall.result().memories().forEach(model::checkReturnedMemory);
        model.checkPageSize();
        if (model.comparison.errors().isEmpty()) {
            model.checkOmittedMemories();
        }
        return model.comparison;
    }

    private void checkCount() {
        List<StoredMemory> matches =
                state.values().stream().filter(ranking::mustMatch).toList();
        List<StoredMemory> expiringMatches =
                matches.stream().filter(StoredMemory::canExpire).toList();
        comparison.checkCount(
                recall.result().count(),
                matches.size() - expiringMatches.size(),
                state.values().stream().filter(ranking::mayMatch).count(),
                expiringMatches);
    }

    private void checkReturnedMemory(ObservedMemory observed) {
        StoredMemory stored = state.get(observed.id());
        if (stored == null || stored.version() != observed.version()) {
            addError(observed, "has version " + observed.version() + ", but the state has " + stored);
        } else if (!ranking.mayMatch(stored)) {
            addError(observed, "does not match the query");
        } else if (returned.stream()
                .anyMatch(earlier -> earlier.equals(stored) || ranking.mustPrecede(stored, earlier))) {
            addError(observed, "is duplicated or out of order");
        } else {
            checkFields(observed, stored);
            comparison.addPresent(stored);
            returned.add(stored);
        }
    }

    private void checkFields(ObservedMemory observed, StoredMemory stored) {
        if (observed.contentHash() != stored.getContentHash()) {
            addError(observed, "differs in text, tags or metadata from " + stored);
        }
        if (observed.vectorHash() != (recall.call().withVector() ? stored.getVectorHash() : 0)) {
            addError(observed, "differs in its vector from " + stored);
        }
        if (ranking.hasScores()) {
            double expectedScore = ranking.getScore(stored);
            boolean accurate =
                    observed.score() != null && Math.abs(observed.score() - expectedScore) <= Ranking.SCORE_TOLERANCE;
            if (!accurate) {
                addError(observed, "has score " + observed.score() + ", expected " + expectedScore);
            }
        }
    }

    private void checkPageSize() {
        int size = recall.result().memories().size();
        if (size > query.limit() || (recall.result().cursor() != null && size < query.limit())) {
            comparison
                    .errors()
                    .add(size + " memories with limit " + query.limit() + " and cursor "
                            + recall.result().cursor());
        }
    }

    private void checkOmittedMemories() {
        boolean claimsAllMatches = returned.size() < query.limit()
                || (query instanceof Query.ByTags && recall.result().cursor() == null);
        for (StoredMemory stored : state.values()) {
            if (ranking.mustMatch(stored)
                    && !returned.contains(stored)
                    && (claimsAllMatches || ranking.mustPrecede(stored, returned.getLast()))) {
                comparison.addAbsent(stored);
            }
        }
    }

    private void addError(ObservedMemory observed, String description) {
        comparison.errors().add("memory " + observed.id() + " " + description);
    }
}
