package io.relaymem.api.parse;

import io.relaymem.api.Limits;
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
                // A line with any past expiry time is valid, and the import skips it.
                case "expires_at_ms" ->
                    readOptionalInteger(reader, name)
                            .ifPresent(timeMs -> builder.setInteger(
                                    Field.EXPIRES_AT_MS,
                                    Math.clamp(timeMs, Limits.MIN_EXPIRY_TIME_MS, Limits.MAX_TIME_MS)));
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

    private static OptionalLong readOptionalInteger(JsonReader reader, String name) throws IOException {
        return reader.isNull() ? OptionalLong.empty() : OptionalLong.of(reader.readInteger(name));
    }
}
