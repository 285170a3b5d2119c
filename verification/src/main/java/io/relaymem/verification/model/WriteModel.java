package io.relaymem.verification.model;

import io.relaymem.verification.history.Mutation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Applies one acknowledged write to a copy of a namespace's state, and checks its conditions and count. */
final class WriteModel {
    private final Map<String, StoredMemory> state;
    private final Comparison comparison = new Comparison();

    /** Deleted memories that count only if they had not expired. */
    private final List<StoredMemory> uncertainDeletions = new ArrayList<>();

    private int certainCount;

    WriteModel(Map<String, StoredMemory> previousState, CommittedWrite write) {
        state = new HashMap<>(previousState);
        for (Mutation mutation : write.write().call().mutations()) {
            checkCondition(mutation);
            applyMutation(mutation, write.getIndex());
        }
        comparison.checkCount(
                write.result().count(), certainCount, certainCount + uncertainDeletions.size(), uncertainDeletions);
    }

    Map<String, StoredMemory> getState() {
        return state;
    }

    Comparison getComparison() {
        return comparison;
    }

    private void checkCondition(Mutation mutation) {
        Long expectedVersion = mutation.ifVersion();
        StoredMemory stored = state.get(mutation.id());
        if (expectedVersion == null || (stored == null && expectedVersion == 0)) {
            return;
        }
        if (stored != null && expectedVersion == 0) {
            comparison.addAbsent(stored);
        } else if (stored != null && expectedVersion == stored.version()) {
            comparison.addPresent(stored);
        } else {
            comparison.errors().add("if_version " + expectedVersion + " was accepted, but the memory is " + stored);
        }
    }

    private void applyMutation(Mutation mutation, long index) {
        switch (mutation.kind()) {
            case REMEMBER -> {
                state.put(mutation.id(), StoredMemory.create(mutation, index));
                certainCount++;
            }
            case UPDATE -> updateMemory(mutation, index);
            case FORGET -> deleteMemory(mutation.id());
            case FORGET_ALL -> deleteMatches(mutation);
        }
    }

    private void deleteMatches(Mutation forgetAll) {
        for (StoredMemory stored : List.copyOf(state.values())) {
            if (stored.hasTags(forgetAll.tagMask())
                    && (forgetAll.filter() == null || stored.matchesContent(forgetAll.filter()))) {
                deleteMemory(stored.id());
            }
        }
    }

    private void updateMemory(Mutation mutation, long index) {
        StoredMemory stored = state.get(mutation.id());
        certainCount++;
        if (stored == null) {
            comparison.errors().add("update of the absent memory " + mutation.id() + " was acknowledged");
        } else {
            comparison.addPresent(stored);
            state.put(mutation.id(), stored.applyFields(mutation, index));
        }
    }

    private void deleteMemory(String id) {
        StoredMemory stored = state.remove(id);
        if (stored != null && stored.canExpire()) {
            uncertainDeletions.add(stored);
        } else if (stored != null) {
            certainCount++;
        }
    }
}
