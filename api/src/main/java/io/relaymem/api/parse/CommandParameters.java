package io.relaymem.api.parse;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The body of an operator's command: a JSON object of booleans, integers and strings. An empty body has no fields. */
public final class CommandParameters {
    private static final String DOCUMENT_NAME = "the request body";

    private final Map<String, Object> valuesByName = new HashMap<>();

    /** The JSON types that a parameter can have. */
    public enum Type {
        BOOLEAN,
        INTEGER,
        STRING
    }

    private CommandParameters() {}

    /** Parses {@code body}, whose fields must be among {@code typesByName}. */
    public static CommandParameters parseBody(byte[] body, Map<String, Type> typesByName) {
        CommandParameters parameters = new CommandParameters();
        return body.length == 0
                ? parameters
                : JsonReader.readDocument(DOCUMENT_NAME, body, reader -> parameters.readFields(reader, typesByName));
    }

    /** Returns whether {@code name}, the only field that {@code body} may have, is true. */
    public static boolean parseFlag(byte[] body, String name) {
        return parseBody(body, Map.of(name, Type.BOOLEAN)).isEnabled(name);
    }

    public boolean isPresent(String name) {
        return valuesByName.containsKey(name);
    }

    public boolean isEnabled(String name) {
        return valuesByName.get(name) instanceof Boolean value && value;
    }

    public int requireInteger(String name, int minimum, int maximum) {
        long value = requireLong(name);
        if (value < minimum || value > maximum) {
            throw RequestErrors.createMismatch(name, "from " + minimum + " to " + maximum, value);
        }
        return (int) value;
    }

    public @Nullable Long findLong(String name) {
        return (Long) valuesByName.get(name);
    }

    public long requireLong(String name) {
        return (Long) requireValue(name);
    }

    public String requireString(String name) {
        return (String) requireValue(name);
    }

    private Object requireValue(String name) {
        Object value = valuesByName.get(name);
        if (value == null) {
            throw RequestErrors.createInvalid(name + " is required");
        }
        return value;
    }

    private CommandParameters readFields(JsonReader reader, Map<String, Type> typesByName) throws IOException {
        reader.requireObject(DOCUMENT_NAME);
        for (String name = reader.readFieldName(); name != null; name = reader.readFieldName()) {
            Type type = typesByName.get(name);
            if (type == null) {
                throw RequestErrors.createInvalid("unknown field " + RequestErrors.quoteValue(name));
            }
            valuesByName.put(
                    name,
                    switch (type) {
                        case BOOLEAN -> reader.readBoolean(name);
                        case INTEGER -> reader.readInteger(name);
                        case STRING -> new String(reader.readString(name), StandardCharsets.UTF_8);
                    });
        }
        return this;
    }
}
