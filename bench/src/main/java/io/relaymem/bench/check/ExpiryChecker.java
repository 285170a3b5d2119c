package io.relaymem.bench.check;

import io.relaymem.bench.check.HistoryEntry.Lifetime;
import io.relaymem.bench.check.HistoryEntry.Observation;
import io.relaymem.bench.check.HistoryEntry.Sample;
import io.relaymem.bench.check.HistoryEntry.Write;
import io.relaymem.bench.check.Violations.Kind;
import io.relaymem.bench.data.KeySpace;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks the promise about TTLs in one namespace: no memory is absent 1 s before its expiry time, present 1 s after it, or
 * present at or after an index at which it was absent.
 */
final class ExpiryChecker {
    static final long TOLERANCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** One revision with a TTL, and what the answers have shown of it. */
    static final class ExpiringMemory {
        private final Lifetime lifetime;
        private long lastPresentIndex = Long.MIN_VALUE;
        private long firstAbsentIndex = Long.MAX_VALUE;

        private ExpiringMemory(Lifetime lifetime) {
            this.lifetime = lifetime;
        }

        /** Returns whether {@code sample} may omit this memory. All observations must have been added. */
        boolean mayBeAbsentIn(Sample sample) {
            return sample.index() > lastPresentIndex
                    && mayHaveExpired(lifetime.earliestEndNanos(), sample.answeredNanos());
        }
    }

    private final KeySpace keys;
    private final Violations violations;
    private final Long2ObjectMap<ExpiringMemory> memories = new Long2ObjectOpenHashMap<>();

    ExpiryChecker(KeySpace keys, Violations violations) {
        this.keys = keys;
        this.violations = violations;
    }

    static boolean mayHaveExpired(long earliestEndNanos, long nowNanos) {
        return earliestEndNanos - nowNanos <= TOLERANCE_NANOS;
    }

    void addLifetime(Lifetime lifetime) {
        memories.put(packRevision(lifetime.key(), lifetime.revision()), new ExpiringMemory(lifetime));
    }

    /** Returns null if {@code write} has no TTL. */
    @Nullable
    ExpiringMemory findMemory(Write write) {
        return memories.get(packRevision(write.key(), write.revision()));
    }

    private static long packRevision(int key, int revision) {
        return ((long) key << Integer.SIZE) | revision;
    }

    /** {@code keyWrites} holds revision r at position r - 1. All lifetimes must have been added. */
    void checkObservation(Observation observation, List<Write> keyWrites) {
        int revision = observation.revision() == Observation.REVISION_AT_INDEX
                ? findRevision(keyWrites, observation.index())
                : observation.revision();
        if (revision > keyWrites.size()) {
            reportViolation(Kind.UNWRITTEN, observation, revision, "although its write was refused");
        } else if (revision > 0 && keyWrites.get(revision - 1).present()) {
            ExpiringMemory memory = findMemory(keyWrites.get(revision - 1));
            if (memory != null) {
                checkLifetime(observation, memory);
            } else if (!observation.present()) {
                reportViolation(Kind.STALE, observation, revision, "although it has no TTL");
            }
        }
    }

    private static int findRevision(List<Write> keyWrites, long index) {
        int position = Collections.binarySearch(
                keyWrites, new Write(0, 0, false, index, 0), Comparator.comparingLong(Write::index));
        return position >= 0 ? position + 1 : -position - 1;
    }

    private void checkLifetime(Observation observation, ExpiringMemory memory) {
        Lifetime lifetime = memory.lifetime;
        long errorNanos;
        if (observation.present()) {
            memory.lastPresentIndex = Math.max(memory.lastPresentIndex, observation.index());
            errorNanos = observation.nanos() - lifetime.latestEndNanos();
        } else {
            memory.firstAbsentIndex = Math.min(memory.firstAbsentIndex, observation.index());
            errorNanos = lifetime.earliestEndNanos() - observation.nanos();
        }
        if (errorNanos > TOLERANCE_NANOS) {
            reportViolation(
                    Kind.EXPIRY,
                    observation,
                    lifetime.revision(),
                    TimeUnit.NANOSECONDS.toMillis(errorNanos) + " ms " + (observation.present() ? "after" : "before")
                            + " its expiry time");
        } else if (memory.lastPresentIndex >= memory.firstAbsentIndex) {
            reportViolation(
                    Kind.EXPIRY,
                    observation,
                    lifetime.revision(),
                    "and reappeared: absent at index " + memory.firstAbsentIndex + ", present at index "
                            + memory.lastPresentIndex);
        }
    }

    private void reportViolation(Kind kind, Observation observation, int revision, String detail) {
        violations.addViolation(
                kind,
                "revision %d of %s was %s at index %d, %s"
                        .formatted(
                                revision,
                                keys.formatKey(observation.key()),
                                observation.present() ? "present" : "absent",
                                observation.index(),
                                detail));
    }
}
