package io.relaymem.engine;

/**
 * An immutable byte stream within a snapshot.
 *
 * @param id differs from the other ids of this snapshot and, for a new part, of the previous one. It is not unique
 *     across nodes or aborted snapshots.
 * @param retained whether the part is that of the previous snapshot, the last one committed or restored
 */
public record SnapshotPart(long id, boolean retained) {}
