package io.relaymem.consensus.write;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the update operations that a leader has appended and not applied. An update of 45 bytes can rewrite a memory of over
 * 64 KiB, so the size of the commands does not bound their work. One instance serves one epoch of one log.
 */
final class UpdateBacklog {
    /** Two full batches, which rewrite at most about 130 MB. */
    private static final int MAX_NAMESPACE_COUNT = 2_048;

    private static final int MAX_TOTAL_COUNT = 8 * MAX_NAMESPACE_COUNT;

    /** A namespace may reach this count beyond {@link #MAX_TOTAL_COUNT}, so that bulk updates do not block single ones. */
    private static final int RESERVED_NAMESPACE_COUNT = 16;

    private final Map<Long, Integer> countsByNamespace = new HashMap<>();
    private long totalCount;

    boolean canAddWrite(PendingWrite write) {
        if (write.updateCount == 0) {
            return true;
        }
        int maxCount =
                totalCount + write.updateCount <= MAX_TOTAL_COUNT ? MAX_NAMESPACE_COUNT : RESERVED_NAMESPACE_COUNT;
        return countsByNamespace.getOrDefault(write.submission.getNamespaceHash(), 0) + write.updateCount <= maxCount;
    }

    void addWrite(PendingWrite write) {
        addCount(write, write.updateCount);
    }

    void removeWrite(PendingWrite write) {
        addCount(write, -write.updateCount);
    }

    private void addCount(PendingWrite write, int change) {
        if (change != 0) {
            totalCount += change;
            countsByNamespace.merge(
                    write.submission.getNamespaceHash(),
                    change,
                    (count, _) -> count == -change ? null : count + change);
        }
    }
}
