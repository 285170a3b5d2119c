package io.relaymem.api.filter;

import com.fasterxml.jackson.core.JsonPointer;
import java.util.ArrayList;
import java.util.List;

/**
 * A comparison of one metadata value with a scalar. It fails if the value is absent or has another JSON type.
 *
 * @param key a top-level key or, if it starts with a slash, a JSON Pointer
 * @param operand the content of a string, or the JSON text of a number or literal
 */
public record MetadataCondition(String key, Comparison comparison, OperandType operandType, String operand) {
    /** The JSON type of an operand. The literals are {@code true}, {@code false} and {@code null}. */
    public enum OperandType {
        STRING,
        NUMBER,
        LITERAL
    }

    /** Returns the object keys and array indexes that lead from the metadata to the value. */
    public List<String> parsePath() {
        if (!key.startsWith("/")) {
            return List.of(key);
        }
        List<String> path = new ArrayList<>();
        for (JsonPointer pointer = JsonPointer.compile(key); !pointer.matches(); pointer = pointer.tail()) {
            path.add(pointer.getMatchingProperty());
        }
        return path;
    }
}
