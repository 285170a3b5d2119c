package io.relaymem.consensus.write;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the bytes that a leader's appended and unapplied updates rewrite. An update of 45 bytes can rewrite a memory of over
 * 64 KiB, so the size of the commands does not bound their work. One instance serves one epoch of one log.
 */
final class UpdateBacklog {
    /** Two full batches on memories with the longest text. A larger write is appended alone. */
    private static final long MAX_NAMESPACE_BYTES = 128L << 20;

    private static final long MAX_TOTAL_BYTES = 8 * MAX_NAMESPACE_BYTES;

    /** A namespace may reach this beyond {@link #MAX_TOTAL_BYTES}, so that bulk updates do not block single ones. */
    private static final long RESERVED_NAMESPACE_BYTES = 1 << 20;

    private final Map<Long, Long> bytesByNamespace = new HashMap<>();
    private long totalBytes;

    boolean canAddWrite(RoutedWrite write) {
        if (write.rewrittenBytes == 0) {
            return true;
        }
        long byteCount = Math.min(write.rewrittenBytes, MAX_NAMESPACE_BYTES);
        long maxBytes = totalBytes + byteCount <= MAX_TOTAL_BYTES ? MAX_NAMESPACE_BYTES : RESERVED_NAMESPACE_BYTES;
        return bytesByNamespace.getOrDefault(write.submission.getNamespaceHash(), 0L) + byteCount <= maxBytes;
    }

    void addWrite(RoutedWrite write) {
        addBytes(write, write.rewrittenBytes);
    }

    void removeWrite(RoutedWrite write) {
        addBytes(write, -write.rewrittenBytes);
    }

    private void addBytes(RoutedWrite write, long change) {
        if (change != 0) {
            totalBytes += change;
            bytesByNamespace.merge(
                    write.submission.getNamespaceHash(),
                    change,
                    (bytes, _) -> bytes == -change ? null : bytes + change);
        }
    }
}
