package io.relaymem.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.engine.store.MemoryRecord;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A memory with value semantics. Tags are sorted, and {@code vector} is empty if there is none. */
record StoredMemory(
        String id,
        long version,
        long writeIndex,
        String text,
        List<String> tags,
        List<Float> vector,
        String metadata,
        long createdAtMs,
        long updatedAtMs,
        long expiresAtMs) {
    static final Comparator<String> BYTEWISE =
            (left, right) -> Arrays.compareUnsigned(left.getBytes(UTF_8), right.getBytes(UTF_8));

    static StoredMemory copyOf(MemoryView view) {
        return new StoredMemory(
                decodeText(view.getId()),
                view.getVersion(),
                MemoryRecord.getVersion(view.getRecord()),
                decodeText(view.getText()),
                IntStream.range(0, view.getTagCount())
                        .mapToObj(i -> decodeText(view.getTag(i)))
                        .toList(),
                view.hasVector() ? boxVector(view.copyVector()) : List.of(),
                view.hasMetadata() ? decodeText(view.getMetadata()) : "",
                view.getCreatedAtMs(),
                view.getUpdatedAtMs(),
                view.hasExpiry() ? view.getExpiresAtMs() : Long.MAX_VALUE);
    }

    static List<Float> boxVector(float[] vector) {
        return IntStream.range(0, vector.length).mapToObj(i -> vector[i]).toList();
    }

    StoredMemory withRefresh(long index, long newExpiresAtMs) {
        return new StoredMemory(
                id, version, index, text, tags, vector, metadata, createdAtMs, updatedAtMs, newExpiresAtMs);
    }

    long getLogicalBytes() {
        return (id + text + String.join("", tags) + metadata).getBytes(UTF_8).length + 4L * vector.size() + 32;
    }

    private static String decodeText(ByteView view) {
        return new String(view.toByteArray(), UTF_8);
    }
}
