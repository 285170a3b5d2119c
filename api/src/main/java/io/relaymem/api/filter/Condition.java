package io.relaymem.api.filter;

import com.fasterxml.jackson.core.JsonPointer;
import java.util.ArrayList;
import java.util.List;

/**
 * A comparison of one value of a memory.
 *
 * @param key for metadata, a top-level key or, if it starts with a slash, a JSON Pointer; otherwise empty
 * @param operands exactly one, unless the comparison {@linkplain Comparison#hasListOperand has a list}
 */
public record Condition(Subject subject, String key, Comparison comparison, List<Operand> operands) {
    /** The field of a memory that holds the value. */
    public enum Subject {
        ID("id"),
        CREATED_AT("created_at_ms"),
        UPDATED_AT("updated_at_ms"),
        METADATA("metadata");

        private final String jsonName;

        Subject(String jsonName) {
            this.jsonName = jsonName;
        }

        public String getJsonName() {
            return jsonName;
        }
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
