package io.relaymem.engine.snapshot;

import java.util.ArrayList;
import java.util.List;

/**
 * What the parts of one snapshot cover, from which the next snapshot decides what to retain.
 *
 * @param memoryPartIds the base, then the deltas
 * @param deletionOffsets the tail of each partition's deletion log at the snapshot
 * @param unstoredBytes the part of {@link MemoryStore#getInsertedBytes} that was obsolete when the base was written
 */
record Manifest(
        long index,
        long summaryPartId,
        List<Long> memoryPartIds,
        List<RequestIdPart> requestIdParts,
        List<Long> fingerprintPartIds,
        List<Long> deletionOffsets,
        long unstoredBytes) {
    /** The manifest of a state that has no snapshot. */
    static final Manifest EMPTY = new Manifest(0, 0, List.of(), List.of(), List.of(), List.of(), 0);

    List<Long> getPartIds() {
        List<Long> ids = new ArrayList<>();
        ids.add(summaryPartId);

        requestIdParts.forEach(part -> ids.add(part.getId()));
        ids.addAll(memoryPartIds);
        ids.addAll(fingerprintPartIds);
        return ids;
    }
}
