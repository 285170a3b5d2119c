package io.relaymem.api.parse;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberInput;
import io.relaymem.api.Limits;
import io.relaymem.api.Operation;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.filter.Filter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Reads the JSON of HTTP bodies and of RESP arguments into a {@link RequestBuilder}. A null value means that the field
 * is not given. Every method throws {@link RequestException} on bad input.
 */
public final class JsonRequestParser {
    private static final Map<String, Field> FIELDS =
            Arrays.stream(Field.values()).collect(Collectors.toUnmodifiableMap(Field::getJsonName, field -> field));

    private static final String VECTOR_TYPES = "an array of numbers, or the base64 of little-endian float32";

    private final JsonReader reader;
    private final JsonParser parser;

    JsonRequestParser(JsonReader reader) {
        this.reader = reader;
        this.parser = reader.getParser();
    }

    public static Request parseRequest(RequestKind kind, byte[] body, int dimension) {
        return JsonReader.readDocument(
                        "the request body", body, reader -> new JsonRequestParser(reader).readRequest(dimension))
                .buildRequest(kind);
    }

    /** Sets {@code field} from a document that holds only its value. */
    public static void parseField(Field field, byte[] json, RequestBuilder builder) {
        JsonReader.readDocument(field.getJsonName(), json, reader -> {
            new JsonRequestParser(reader).readValue(field, builder);
            return builder;
        });
    }

    public static Filter parseFilter(byte[] json) {
        return JsonReader.readDocument(
                "filter",
                json,
                reader -> FilterParser.createForRequest(reader, _ -> {}).readFilter());
    }

    /** Like {@link #parseFilter}, but refuses a filter or condition that is null or empty, as a forget-all does. */
    public static Filter parseDeletionFilter(byte[] json) {
        Consumer<String> rejectCondition = name -> {
            throw RequestBuilder.createEmptyConditionError(name);
        };
        return JsonReader.readDocument(
                "filter",
                json,
                reader -> FilterParser.createForRequest(reader, rejectCondition).readFilter());
    }

    /** Parses the filter of a log entry, which the release that accepted it has validated by its own rules. */
    public static Filter parseLoggedFilter(byte[] json) {
        return JsonReader.readDocument(
                "filter", json, reader -> FilterParser.createForLog(reader).readFilter());
    }

    /** Returns the stored form of the JSON object {@code json}. */
    public static byte[] parseMetadata(byte[] json) {
        return JsonReader.readDocument("metadata", json, reader -> {
            reader.requireObject("metadata");
            return MetadataCompactor.compactObject(reader.getParser());
        });
    }

    private RequestBuilder readRequest(int dimension) throws IOException {
        RequestBuilder builder = new RequestBuilder(dimension);
        reader.requireObject("the request body");
        for (String name = reader.readFieldName(); name != null; name = reader.readFieldName()) {
            readNamedValue(name, builder);
        }
        return builder;
    }

    void readNamedValue(String name, RequestBuilder builder) throws IOException {
        Field field = FIELDS.get(name);
        if (field == null) {
            throw createUnknownField(name);
        }
        if (!reader.isNull()) {
            readValue(field, builder);
        } else if (field == Field.FILTER || field == Field.TAGS) {
            builder.recordEmptyCondition(name);
        }
    }

    private void readValue(Field field, RequestBuilder builder) throws IOException {
        String name = field.getJsonName();
        switch (field) {
            case NAMESPACE, PREFIX, ID, REQUEST_ID, TEXT, QUERY, ORDER, CURSOR ->
                builder.setString(field, reader.readString(name));
            case TTL_MS, IF_VERSION, LIMIT, K, MIN_INDEX, CREATED_AT_MS, UPDATED_AT_MS, EXPIRES_AT_MS ->
                builder.setInteger(field, reader.readInteger(name));
            case WITH_VECTOR -> builder.setWithVector(reader.readBoolean(name));
            case EXACT -> builder.setExact(reader.readBoolean(name));
            case TAGS -> readTags(builder);
            case VECTOR -> readVector(builder);
            case OPERATIONS -> readOperations(builder);
            case FILTER ->
                builder.setFilter(FilterParser.createForRequest(reader, builder::recordEmptyCondition)
                        .readFilter());
            case MIN_SCORE -> {
                reader.requireNumber(name);
                builder.setMinScore(parser.getDoubleValue());
            }
            case METADATA, METADATA_PATCH -> {
                reader.requireObject(name);
                builder.setMetadata(field, MetadataCompactor.compactObject(parser));
            }
        }
    }

    private void readTags(RequestBuilder builder) throws IOException {
        reader.requireType(parser.isExpectedStartArrayToken(), "tags", "an array of strings");
        builder.initializeTags();
        if (parser.nextToken() == JsonToken.END_ARRAY) {
            builder.recordEmptyCondition("tags");
        }
        for (; !parser.hasToken(JsonToken.END_ARRAY); parser.nextToken()) {
            builder.addTag(reader.readString("a tag in tags"));
        }
    }

    private void readVector(RequestBuilder builder) throws IOException {
        float[] components = new float[builder.getDimension()];
        if (parser.hasToken(JsonToken.VALUE_STRING)) {
            byte[] bytes = decodeBase64(parser.getText());
            builder.checkVectorByteCount(bytes.length);
            ByteBuffer.wrap(bytes)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asFloatBuffer()
                    .get(components);
        } else {
            reader.requireType(parser.isExpectedStartArrayToken(), "vector", VECTOR_TYPES);
            builder.checkVectorLength(
                    reader.tryReadVector(components) ? components.length : readComponents(components));
        }
        builder.setVector(components);
    }

    private byte[] decodeBase64(String text) throws IOException {
        try {
            return Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException malformed) {
            throw RequestErrors.createMismatch("vector", VECTOR_TYPES, reader.describeValue());
        }
    }

    /** Returns the length of the current array, and stores as many of its elements as {@code components} holds. */
    private int readComponents(float[] components) throws IOException {
        int length = 0;
        for (; parser.nextToken() != JsonToken.END_ARRAY; length++) {
            reader.requireNumber("each element of vector");
            if (length == 2 * Limits.MAX_DIMENSION) {
                // Counting millions of elements for the message would delay the other clients.
                throw RequestErrors.createInvalid(
                        "vector must have " + components.length + " dimensions, got more than " + length);
            }
            if (length < components.length) {
                // Parsing the text keeps the sign of the integer literal -0, as RESP does.
                components[length] = NumberInput.parseFloat(
                        parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength(), true);
            }
        }
        return length;
    }

    private void readOperations(RequestBuilder builder) throws IOException {
        reader.requireType(parser.isExpectedStartArrayToken(), "operations", "an array of objects");
        List<Operation> operations = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (operations.size() == Limits.MAX_BATCH_OPERATIONS) {
                throw RequestErrors.createTooLarge("operations", Limits.MAX_BATCH_OPERATIONS, "operations in a batch");
            }
            try {
                operations.add(readOperation(new RequestBuilder(builder.getDimension())));
            } catch (RequestException e) {
                throw new RequestException(e.getCode(), "operations[" + operations.size() + "]: " + e.getMessage());
            }
        }
        builder.setOperations(operations);
    }

    private Operation readOperation(RequestBuilder builder) throws IOException {
        reader.requireObject("the operation");
        RequestKind kind = null;
        for (String name = reader.readFieldName(); name != null; name = reader.readFieldName()) {
            switch (name) {
                case "op" -> kind = readOperationKind();
                case "operations" -> throw createUnknownField(name); // Refused here to bound the recursion.
                default -> readNamedValue(name, builder);
            }
        }
        if (kind == null) {
            throw RequestErrors.createInvalid("op is required");
        }
        return builder.buildBatchOperation(kind);
    }

    private RequestKind readOperationKind() throws IOException {
        return switch (parser.getText()) {
            case "remember" -> RequestKind.REMEMBER;
            case "update" -> RequestKind.UPDATE;
            case "refresh" -> RequestKind.REFRESH;
            case "forget" -> RequestKind.FORGET;
            default ->
                throw RequestErrors.createMismatch("op", "remember, update, refresh or forget", reader.describeValue());
        };
    }

    private static RequestException createUnknownField(String name) {
        return RequestErrors.createInvalid("unknown field " + RequestErrors.quoteValue(name));
    }
}
