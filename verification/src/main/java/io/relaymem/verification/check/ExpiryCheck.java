package io.relaymem.verification.check;

import io.relaymem.verification.model.ClusterHistory;
import io.relaymem.verification.model.CommittedWrite;
import io.relaymem.verification.model.NamespaceHistory;
import io.relaymem.verification.model.Recall;
import io.relaymem.verification.model.StoredMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/** A memory disappears within 1 s of its expiry time, even without a leader, and at one index for all nodes. */
final class ExpiryCheck extends PromiseCheck {
    private static final long TOLERANCE_MICROS = 1_000_000;

    private final LongAdder expiredMemories = requireEvidence("memories seen expired");
    private final LongAdder liveMemories = requireEvidence("seen before their expiry");

    ExpiryCheck(ClusterHistory cluster) {
        super(Promise.EXPIRY, cluster);
    }

    /** Returns whether the memory's TTL, counted from when its write was sent, allows it to be absent at {@code time}. */
    static boolean mayHaveExpired(NamespaceHistory namespace, StoredMemory memory, long time) {
        return memory.canExpire()
                && time >= getTtlWrite(namespace, memory).start() + memory.ttlMs() * 1000L - TOLERANCE_MICROS;
    }

    private static CommittedWrite getTtlWrite(NamespaceHistory namespace, StoredMemory memory) {
        return Objects.requireNonNull(namespace.getCommittedWrites().get(memory.ttlIndex()));
    }

    /**
     * A reply received at {@code end}. It shows memories present at {@code presentIndex}, and absent at {@code absentIndex}. The two
     * differ for a write, whose own entry expires its namespace before its operations run.
     */
    private record Observation(long presentIndex, long absentIndex, long end, NamespaceHistory.Compared<?> source) {}

    @Override
    void checkNamespace(NamespaceHistory namespace) {
        List<Observation> observations = new ArrayList<>();
        for (NamespaceHistory.Compared<CommittedWrite> write : namespace.getComparedWrites()) {
            long index = write.subject().getIndex();
            observations.add(new Observation(index - 1, index, write.subject().end(), write));
        }
        for (NamespaceHistory.Compared<Recall> recall : namespace.getComparedRecalls()) {
            long index = recall.subject().result().index();
            observations.add(
                    new Observation(index, index, recall.subject().attempt().end(), recall));
            recall.comparison().present().forEach(memory -> checkNotOverdue(namespace, memory, recall.subject()));
        }
        checkPresentMemories(observations, checkExpiredMemories(namespace, observations));
    }

    /** Returns the lowest index at which each memory was absent. */
    private Map<StoredMemory, Long> checkExpiredMemories(NamespaceHistory namespace, List<Observation> observations) {
        Map<StoredMemory, Long> expiryIndexes = new HashMap<>();
        for (Observation observation : observations) {
            for (StoredMemory memory : observation.source().comparison().expired()) {
                expiryIndexes.merge(memory, observation.absentIndex(), Math::min);
                if (!mayHaveExpired(namespace, memory, observation.end())) {
                    reportViolation(
                            memory + " is absent more than 1 s before its TTL ends",
                            observation.source().subject());
                }
            }
        }
        expiredMemories.add(expiryIndexes.size());
        return expiryIndexes;
    }

    private void checkPresentMemories(List<Observation> observations, Map<StoredMemory, Long> expiryIndexes) {
        Set<StoredMemory> seen = new HashSet<>();
        for (Observation observation : observations) {
            for (StoredMemory memory : observation.source().comparison().present()) {
                seen.add(memory);
                if (observation.presentIndex() >= expiryIndexes.getOrDefault(memory, Long.MAX_VALUE)) {
                    reportViolation(
                            memory + " was absent at index " + expiryIndexes.get(memory) + ", but is present in",
                            observation.source().subject());
                }
            }
        }
        liveMemories.add(seen.size());
    }

    private void checkNotOverdue(NamespaceHistory namespace, StoredMemory memory, Recall recall) {
        long latestExpiry = getTtlWrite(namespace, memory).end() + memory.ttlMs() * 1000L;
        long start = recall.attempt().start();
        if (recall.call().isLinearizable() && start > latestExpiry + TOLERANCE_MICROS) {
            reportViolation(memory + " is present " + (start - latestExpiry) / 1000 + " ms after its expiry", recall);
        }
    }
}
