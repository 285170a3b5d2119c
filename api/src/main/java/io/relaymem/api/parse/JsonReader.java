package io.relaymem.api.parse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import io.relaymem.api.Limits;
import io.relaymem.api.RequestException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads typed values from strict JSON. Each error is a {@link RequestException} that names the field. */
final class JsonReader {
    private static final char BYTE_ORDER_MARK = 0xFEFF;
    private static final int MAX_NUMBER_LENGTH = 400;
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
    private final CharBuffer text;
    private final int textStart;

    private JsonReader(JsonParser parser, CharBuffer text, int textStart) {
        this.parser = parser;
        this.text = text;
        this.textStart = textStart;
    }

    static <T> T readDocument(String name, byte[] json, ValueReader<T> valueReader) {
        CharBuffer text = Utf8.decodeBytes(name, json);
        int start = text.hasRemaining() && text.get(0) == BYTE_ORDER_MARK ? 1 : 0;
        try (JsonParser parser = FACTORY.createParser(text.array(), start, text.limit() - start)) {
            parser.nextToken();
            T value = valueReader.readValue(new JsonReader(parser, text, start));
            if (parser.nextToken() != null) {
                throw RequestErrors.createInvalid(name + " has content after the end of its JSON value");
            }
            return value;
        } catch (JsonProcessingException e) {
            throw RequestErrors.createInvalid(
                    name + " is not valid JSON" + describeLocation(e) + ": " + describeSyntaxError(e));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    JsonParser getParser() {
        return parser;
    }

    boolean isNull() {
        return parser.hasToken(JsonToken.VALUE_NULL);
    }

    /** Advances to the value of the next field and returns the field's name, or null at the end of the object. */
    @Nullable
    String readFieldName() throws IOException {
        String name = parser.nextFieldName();
        if (name != null) {
            parser.nextToken();
        }
        return name;
    }

    byte[] readString(String name) throws IOException {
        requireType(parser.hasToken(JsonToken.VALUE_STRING), name, "a string");
        return Utf8.encodeText(name, parser.getText());
    }

    /** Fills {@code components} from the current array. Returns false, without advancing, if the scanner declines it. */
    boolean tryReadVector(float[] components) throws IOException {
        int start = textStart + (int) parser.currentLocation().getCharOffset();
        int end = new VectorScanner(text.array(), start, text.limit()).scanComponents(components);
        if (end < 0) {
            return false;
        }
        // The parser cannot seek, but it reads this private array in place, and skips spaces much faster than numbers.
        Arrays.fill(text.array(), start, end, ' ');
        parser.skipChildren();
        return true;
    }

    boolean readBoolean(String name) throws IOException {
        requireType(parser.currentToken().isBoolean(), name, "true or false");
        return parser.getBooleanValue();
    }

    long readInteger(String name) throws IOException {
        return readInteger(name, "a 64-bit integer");
    }

    /** {@code expected} describes the value in the error message. */
    long readInteger(String name, String expected) throws IOException {
        boolean isLong = parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                && parser.getTextLength() <= MAX_NUMBER_LENGTH
                && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
        requireType(isLong, name, expected);
        return parser.getLongValue();
    }

    /** Also accepts a whole number in floating-point form, as pandas writes a column that has missing values. */
    long readWholeNumber(String name) throws IOException {
        if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && parser.getTextLength() <= MAX_NUMBER_LENGTH) {
            double value = parser.getDoubleValue();
            if (value == Math.rint(value) && Math.ulp(value) <= 1) {
                return (long) value;
            }
        }
        return readInteger(name);
    }

    void requireObject(String name) throws IOException {
        requireType(parser.isExpectedStartObjectToken(), name, "a JSON object");
    }

    void requireNumber(String name) throws IOException {
        requireType(parser.currentToken().isNumeric(), name, "a number");
        if (parser.getTextLength() > MAX_NUMBER_LENGTH) {
            throw RequestErrors.createMismatch(name, "at most " + MAX_NUMBER_LENGTH + " characters", describeValue());
        }
    }

    void requireType(boolean hasExpectedType, String name, String expected) throws IOException {
        if (!hasExpectedType) {
            throw RequestErrors.createMismatch(name, expected, describeValue());
        }
    }

    String describeValue() throws IOException {
        return switch (parser.currentToken()) {
            case null -> "no value";
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> "the string " + RequestErrors.quoteValue(parser.getText());
            default -> RequestErrors.quoteValue(parser.getText());
        };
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

    /** Consumes the value that starts at the current token. */
    interface ValueReader<T> {
        T readValue(JsonReader reader) throws IOException;
    }
}
