package io.relaymem.api.parse;

import io.relaymem.api.Operation;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One line of an export: the fields of a remember, and a version, which the importing cluster assigns anew. */
public record MemoryLine(byte[] namespace, Operation.Remember memory) {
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
        for (String name = reader.readFieldName(); name != null; name = reader.readFieldName()) {
            switch (name) {
                case "namespace" -> namespace = reader.isNull() ? null : reader.readString(name);
                case "version" -> readOptionalInteger(reader, name);
                case "ttl_ms" -> readIntegerField(reader, Field.TTL_MS, builder);
                case "created_at_ms" -> readIntegerField(reader, Field.CREATED_AT_MS, builder);
                case "updated_at_ms" -> readIntegerField(reader, Field.UPDATED_AT_MS, builder);
                case "expires_at_ms" -> readIntegerField(reader, Field.EXPIRES_AT_MS, builder);
                default -> new JsonRequestParser(reader).readNamedValue(name, builder);
            }
        }
        return createLine(targetNamespace == null ? namespace : targetNamespace, (Operation.Remember)
                builder.buildBatchOperation(RequestKind.REMEMBER));
    }

    private static MemoryLine createLine(byte @Nullable [] namespace, Operation.Remember memory) {
        if (namespace == null) {
            throw RequestErrors.createInvalid("namespace is required");
        }
        if (memory.ifVersion() != Operation.ANY_VERSION) {
            throw RequestErrors.createInvalid("if_version is not allowed in an import");
        }
        return new MemoryLine(RequestBuilder.checkName("namespace", namespace), memory);
    }

    private static void readIntegerField(JsonReader reader, Field field, RequestBuilder builder) throws IOException {
        readOptionalInteger(reader, field.getJsonName()).ifPresent(value -> builder.setInteger(field, value));
    }

    private static OptionalLong readOptionalInteger(JsonReader reader, String name) throws IOException {
        return reader.isNull() ? OptionalLong.empty() : OptionalLong.of(reader.readWholeNumber(name));
    }
}
