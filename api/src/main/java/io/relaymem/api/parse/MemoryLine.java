package io.relaymem.api.parse;

import io.relaymem.api.Operation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One line of an export: the fields of a remember, and the fields that the cluster assigned.
 *
 * @param expiresAtMs the absolute expiry time, or null if the line has none
 */
public record MemoryLine(
        byte[] namespace,
        Operation.Remember memory,
        @Nullable Long expiresAtMs) {
    /** Returns the size of the memory's large fields. */
    public int estimateBytes() {
        return memory.text().length
                + (memory.metadata() == null ? 0 : memory.metadata().length)
                + (memory.vector() == null ? 0 : memory.vector().length * Float.BYTES);
    }

    /**
     * Validates {@code json} as a node would, and throws {@link RequestException} if it is bad.
     *
     * @param targetNamespace replaces the line's namespace, which is then optional; null keeps it
     */
    public static MemoryLine parseLine(byte[] json, int dimension, byte @Nullable [] targetNamespace) {
        return JsonReader.readDocument("the line", json, reader -> readLine(reader, dimension, targetNamespace));
    }

    private static MemoryLine readLine(JsonReader reader, int dimension, byte @Nullable [] targetNamespace)
            throws IOException {
        reader.requireObject("the line");
        RequestBuilder builder = new RequestBuilder(dimension);
        byte[] namespace = null;
        Long expiresAtMs = null;
        for (String name = reader.readFieldName(); name != null; name = reader.readFieldName()) {
            switch (name) {
                case "namespace" -> namespace = reader.isNull() ? null : reader.readString(name);
                case "expires_at_ms" -> expiresAtMs = readOptionalInteger(reader, name);
                // The importing cluster assigns these anew.
                case "version", "created_at_ms", "updated_at_ms" -> readOptionalInteger(reader, name);
                default -> new JsonRequestParser(reader).readNamedValue(name, builder);
            }
        }
        return createLine(
                targetNamespace == null ? namespace : targetNamespace,
                (Operation.Remember) builder.buildBatchOperation(RequestKind.REMEMBER),
                expiresAtMs);
    }

    private static MemoryLine createLine(
            byte @Nullable [] namespace, Operation.Remember memory, @Nullable Long expiresAtMs) {
        if (namespace == null) {
            throw RequestErrors.createInvalid("namespace is required");
        }
        if (memory.ifVersion() != Operation.ANY_VERSION) {
            throw RequestErrors.createInvalid("if_version is not allowed in an import");
        }
        if (expiresAtMs != null && memory.ttlMs() != Operation.NO_TTL) {
            throw RequestErrors.createInvalid("ttl_ms and expires_at_ms must not both be given");
        }
        return new MemoryLine(RequestBuilder.checkName("namespace", namespace), memory, expiresAtMs);
    }

    private static @Nullable Long readOptionalInteger(JsonReader reader, String name) throws IOException {
        return reader.isNull() ? null : Long.valueOf(reader.readInteger(name));
    }
}
