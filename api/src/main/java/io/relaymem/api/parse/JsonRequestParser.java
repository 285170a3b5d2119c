package io.relaymem.api.parse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.io.NumberInput;
import io.relaymem.api.Limits;
import io.relaymem.api.Operation;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the JSON of HTTP bodies and of RESP arguments into a {@link RequestBuilder}. A null value means that the field
 * is not given. Every method throws {@link RequestException} on bad input.
 */
public final class JsonRequestParser {
    private static final char BYTE_ORDER_MARK = 0xFEFF;
    private static final int MAX_NUMBER_LENGTH = 400;
    private static final Map<String, Field> FIELDS =
            Arrays.stream(Field.values()).collect(Collectors.toUnmodifiableMap(Field::getJsonName, field -> field));
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            // Numbers in metadata are copied as text, so their length costs nothing.
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(Limits.MAX_REQUEST_BYTES)
                    .maxNameLength(Limits.MAX_REQUEST_BYTES)
                    .build())
            .build();

    private final JsonParser parser;

    private JsonRequestParser(JsonParser parser) {
        this.parser = parser;
    }

    public static Request parseRequest(RequestKind kind, byte[] body, int dimension) {
        RequestBuilder builder = new RequestBuilder(dimension);
        parseDocument("the request body", body, reader -> reader.readRequest(builder));
        return builder.buildRequest(kind);
    }

    /** Sets {@code field} from a document that holds only its value. */
    public static void parseField(Field field, byte[] json, RequestBuilder builder) {
        parseDocument(field.getJsonName(), json, reader -> reader.readValue(field, builder));
    }

    /** Returns the names of the true fields in an object of booleans whose names must be in {@code allowedNames}. */
    public static Set<String> parseFlags(byte[] body, Set<String> allowedNames) {
        Set<String> enabledNames = new HashSet<>();
        parseDocument("the request body", body, reader -> reader.readFlags(allowedNames, enabledNames));
        return enabledNames;
    }

    private static void parseDocument(String name, byte[] json, DocumentReader documentReader) {
        CharBuffer text = Utf8.decodeBytes(name, json);
        int start = text.hasRemaining() && text.get(0) == BYTE_ORDER_MARK ? 1 : 0;
        try (JsonParser parser = FACTORY.createParser(text.array(), start, text.limit() - start)) {
            parser.nextToken();
            documentReader.readDocument(new JsonRequestParser(parser));
            if (parser.nextToken() != null) {
                throw RequestErrors.createInvalid(name + " has content after the end of its JSON value");
            }
        } catch (JsonProcessingException e) {
            throw RequestErrors.createInvalid(
                    name + " is not valid JSON" + describeLocation(e) + ": " + describeSyntaxError(e));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String describeLocation(JsonProcessingException error) {
        if (!(error.getProcessor() instanceof JsonParser failed) || error.getLocation() == null) {
            return "";
        }
        String path = failed.getParsingContext().pathAsPointer().toString();
        return (path.isEmpty() ? "" : " near " + RequestErrors.quoteValue(path)) + " at "
                + error.getLocation().offsetDescription();
    }

    /** Returns the start of Jackson's message, without its references to parser settings. */
    private static String describeSyntaxError(JsonProcessingException error) {
        String message = error.getOriginalMessage();
        return message.substring(0, Math.min(message.length(), 200))
                .replaceFirst("(?s)(: enable `| \\(start marker| \\(for \\w+ starting).*", "");
    }

    private void readFlags(Set<String> allowedNames, Set<String> enabledNames) throws IOException {
        requireType(parser.isExpectedStartObjectToken(), "the request body", "a JSON object");
        for (String name = readFieldName(); name != null; name = readFieldName()) {
            if (!allowedNames.contains(name)) {
                throw createUnknownField(name);
            }
            if (readBoolean(name)) {
                enabledNames.add(name);
            }
        }
    }

    private void readRequest(RequestBuilder builder) throws IOException {
        requireType(parser.isExpectedStartObjectToken(), "the request body", "a JSON object");
        for (String name = readFieldName(); name != null; name = readFieldName()) {
            readNamedValue(name, builder);
        }
    }

    /** Advances to the value of the next field and returns the field's name, or null at the end of the object. */
    private @Nullable String readFieldName() throws IOException {
        String name = parser.nextFieldName();
        if (name != null) {
            parser.nextToken();
        }
        return name;
    }

    private void readNamedValue(String name, RequestBuilder builder) throws IOException {
        Field field = FIELDS.get(name);
        if (field == null) {
            throw createUnknownField(name);
        }
        if (!parser.hasToken(JsonToken.VALUE_NULL)) {
            readValue(field, builder);
        }
    }

    private void readValue(Field field, RequestBuilder builder) throws IOException {
        String name = field.getJsonName();
        switch (field) {
            case NAMESPACE, ID, REQUEST_ID, TEXT, CURSOR -> builder.setString(field, readString(name));
            case TTL_MS, IF_VERSION, LIMIT, K, MIN_INDEX -> builder.setInteger(field, readInteger(name));
            case WITH_VECTOR -> builder.setWithVector(readBoolean(name));
            case TAGS -> readTags(builder);
            case VECTOR -> readVector(builder);
            case OPERATIONS -> readOperations(builder);
            case MIN_SCORE -> {
                requireNumber(name);
                builder.setMinScore(parser.getDoubleValue());
            }
            case METADATA -> {
                requireType(parser.isExpectedStartObjectToken(), name, "a JSON object");
                builder.setMetadata(MetadataCompactor.compactObject(parser));
            }
        }
    }

    private byte[] readString(String name) throws IOException {
        requireType(parser.hasToken(JsonToken.VALUE_STRING), name, "a string");
        return Utf8.encodeText(name, parser.getText());
    }

    private boolean readBoolean(String name) throws IOException {
        requireType(parser.currentToken().isBoolean(), name, "true or false");
        return parser.getBooleanValue();
    }

    private long readInteger(String name) throws IOException {
        boolean isLong = parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                && parser.getTextLength() <= MAX_NUMBER_LENGTH
                && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
        requireType(isLong, name, "a 64-bit integer");
        return parser.getLongValue();
    }

    private void readTags(RequestBuilder builder) throws IOException {
        requireType(parser.isExpectedStartArrayToken(), "tags", "an array of strings");
        builder.initializeTags();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            builder.addTag(readString("a tag in tags"));
        }
    }

    private void readVector(RequestBuilder builder) throws IOException {
        requireType(parser.isExpectedStartArrayToken(), "vector", "an array of numbers");
        float[] components = new float[builder.getDimension()];
        int length = 0;
        for (; parser.nextToken() != JsonToken.END_ARRAY; length++) {
            requireNumber("each element of vector");
            if (length < components.length) {
                // Parsing the text keeps the sign of the integer literal -0, as RESP does.
                components[length] = NumberInput.parseFloat(
                        parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength(), true);
            }
        }
        builder.checkVectorLength(length);
        builder.setVector(components);
    }

    private void readOperations(RequestBuilder builder) throws IOException {
        requireType(parser.isExpectedStartArrayToken(), "operations", "an array of objects");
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
        requireType(parser.isExpectedStartObjectToken(), "the operation", "a JSON object");
        RequestKind kind = null;
        for (String name = readFieldName(); name != null; name = readFieldName()) {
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
            case "forget" -> RequestKind.FORGET;
            default -> throw RequestErrors.createMismatch("op", "remember, update or forget", describeValue());
        };
    }

    private void requireNumber(String name) throws IOException {
        requireType(parser.currentToken().isNumeric(), name, "a number");
        if (parser.getTextLength() > MAX_NUMBER_LENGTH) {
            throw RequestErrors.createMismatch(name, "at most " + MAX_NUMBER_LENGTH + " characters", describeValue());
        }
    }

    private void requireType(boolean hasExpectedType, String name, String expected) throws IOException {
        if (!hasExpectedType) {
            throw RequestErrors.createMismatch(name, expected, describeValue());
        }
    }

    private String describeValue() throws IOException {
        return switch (parser.currentToken()) {
            case null -> "no value";
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> "the string " + RequestErrors.quoteValue(parser.getText());
            default -> RequestErrors.quoteValue(parser.getText());
        };
    }

    private static RequestException createUnknownField(String name) {
        return RequestErrors.createInvalid("unknown field " + RequestErrors.quoteValue(name));
    }

    private interface DocumentReader {
        void readDocument(JsonRequestParser reader) throws IOException;
    }
}
