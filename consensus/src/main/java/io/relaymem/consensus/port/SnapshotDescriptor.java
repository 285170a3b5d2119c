package io.relaymem.consensus.port;

/**
 * A durable snapshot. For transfer it is an opaque stream of {@code byteCount} bytes.
 *
 * @param id a checksum that identifies the stream's content
 */
public record SnapshotDescriptor(long id, long byteCount, SnapshotMetadata metadata) {}
