package io.relaymem.cli.data;

import com.google.common.hash.Hashing;
import io.relaymem.api.RequestIds;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * The lines that an import sends together, and the source of their request ids. All earlier lines are stored.
 *
 * @param expiredUntilMs the latest expiry time of a line that counts as expired, so that a rerun sends the same writes
 * @param outcomes for each line whose outcome is known, the index of its write, {@link #KEPT} or {@link #REJECTED}. A rerun needs
 *     them once the cluster has evicted the results.
 */
record ImportWindow(
        long firstLine, long lastLine, long expiredUntilMs, long timeMs, long seed, Map<Long, Long> outcomes) {
    /** The memory existed. */
    static final long KEPT = 0;

    /** The write was not applied, and has not been sent since. */
    static final long REJECTED = -1;

    /** Returns the window that follows {@code lastStoredLine} until further lines are sent. */
    static ImportWindow createEmptyWindow(long lastStoredLine) {
        return createWindow(lastStoredLine + 1, lastStoredLine, 0);
    }

    static ImportWindow createWindow(long firstLine, long lastLine, long expiredUntilMs) {
        return new ImportWindow(
                firstLine,
                lastLine,
                expiredUntilMs,
                System.currentTimeMillis(),
                UUID.randomUUID().getLeastSignificantBits(),
                Map.of());
    }

    ImportWindow withOutcomes(Map<Long, Long> newOutcomes) {
        return new ImportWindow(firstLine, lastLine, expiredUntilMs, timeMs, seed, Map.copyOf(newOutcomes));
    }

    boolean containsLine(long lineNumber) {
        return firstLine <= lineNumber && lineNumber <= lastLine;
    }

    /** Returns the same UUIDv7 for the same write, so that a later run gets its result instead of applying it again. */
    String deriveRequestId(long lineNumber, long ifVersion, boolean isForget) {
        long hash = Hashing.murmur3_128()
                .newHasher()
                .putLong(seed)
                .putLong(lineNumber)
                .putLong(ifVersion)
                .putBoolean(isForget)
                .hash()
                .asLong();
        return RequestIds.generateId(timeMs, new SplittableRandom(hash));
    }
}
