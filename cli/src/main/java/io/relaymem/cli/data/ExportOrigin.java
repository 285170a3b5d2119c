package io.relaymem.cli.data;

import io.relaymem.api.Futures;
import io.relaymem.client.Memory;
import io.relaymem.client.Recall;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Decides whether the lines of an export are from this cluster's history. A memory with the same version and times
 * proves that. So does a later write of it, unless another has the same times under a new version, as after an import.
 */
final class ExportOrigin {
    private static final int READ_AHEAD_COUNT = 128;

    private record PendingLine(ExportReplacement.Line line, CompletableFuture<Recall> stored) {}

    private final Deque<PendingLine> pendingLines = new ArrayDeque<>();
    private boolean hasOriginal;
    private boolean hasLaterWrite;
    private boolean hasCopy;

    /** {@code fetchStored} recalls the memory of {@code line} with all its fields. */
    void addLine(ExportReplacement.Line line, Supplier<CompletableFuture<Recall>> fetchStored) {
        if (!hasOriginal) {
            pendingLines.add(new PendingLine(line, fetchStored.get()));
            comparePending(READ_AHEAD_COUNT);
        }
    }

    boolean hasOriginal() {
        return hasOriginal;
    }

    boolean isThisCluster() {
        comparePending(0);
        return hasOriginal || (hasLaterWrite && !hasCopy);
    }

    private void comparePending(int remainingCount) {
        while (pendingLines.size() > remainingCount) {
            PendingLine pending = pendingLines.remove();
            Futures.waitForResult(pending.stored()).memories().forEach(stored -> compareMemory(pending.line(), stored));
        }
    }

    private void compareMemory(ExportReplacement.Line line, Memory stored) {
        if (Instant.ofEpochMilli(line.createdAtMs()).equals(stored.createdAt())) {
            long version = Objects.requireNonNull(line.version());
            boolean hasSameTimes = Instant.ofEpochMilli(line.updatedAtMs()).equals(stored.updatedAt());
            hasOriginal |= hasSameTimes && stored.version() == version;
            hasCopy |= hasSameTimes && stored.version() != version;
            hasLaterWrite |= !hasSameTimes && stored.version() > version;
        }
    }
}
