package io.relaymem.cli.data;

import com.google.common.hash.Hashing;
import io.relaymem.api.RequestIds;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * The lines that an import sends together, and the source of their request ids. All earlier lines are stored.
 *
 * @param expiredUntilMs the latest expiry time of a line that counts as expired, so that a rerun sends the same writes
 */
record ImportWindow(long firstLine, long lastLine, long expiredUntilMs, long timeMs, long seed) {
    static ImportWindow createWindow(long firstLine, long lastLine, long expiredUntilMs) {
        return new ImportWindow(
                firstLine,
                lastLine,
                expiredUntilMs,
                System.currentTimeMillis(),
                UUID.randomUUID().getLeastSignificantBits());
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
