package io.relaymem.api.parse;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.relaymem.api.Limits;
import io.relaymem.api.RequestException;
import io.relaymem.api.filter.Comparison;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.filter.MetadataCondition;
import io.relaymem.api.filter.MetadataCondition.OperandType;
import io.relaymem.api.filter.TimeRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Reads and validates the JSON object of one filter. */
final class FilterParser {
    /** With the operand's exponent bounded, a stored exponent of any length can be compared in 64 bits. */
    private static final Pattern LONG_EXPONENT = Pattern.compile("[eE][-+]?\\d{10}");

    private final JsonReader reader;
    private final JsonParser parser;
    private final Consumer<String> onEmptyCondition;
    private final List<MetadataCondition> metadata = new ArrayList<>();
    private List<byte[]> allTags = List.of();
    private List<byte[]> anyTags = List.of();
    private List<byte[]> excludedTags = List.of();
    private TimeRange createdAt = TimeRange.ALL;
    private TimeRange updatedAt = TimeRange.ALL;

    /** {@code onEmptyCondition} receives the name of each field that is null or empty, and so selects every memory. */
    FilterParser(JsonReader reader, Consumer<String> onEmptyCondition) {
        this.onEmptyCondition = onEmptyCondition;
        this.reader = reader;
        this.parser = reader.getParser();
    }

    Filter readFilter() throws IOException {
        readMembers("filter", name -> {
            switch (name) {
                case "tags" -> readMembers("filter.tags", this::readTagCondition);
                case "created_at_ms" ->
                    readMembers("filter." + name, operator -> createdAt = readBound(name, operator, createdAt));
                case "updated_at_ms" ->
                    readMembers("filter." + name, operator -> updatedAt = readBound(name, operator, updatedAt));
                case "metadata" -> readMembers("filter.metadata", this::readMetadataConditions);
                default -> throw createUnknownKey("filter", "tags, created_at_ms, updated_at_ms or metadata", name);
            }
        });
        return new Filter(allTags, anyTags, excludedTags, createdAt, updatedAt, metadata);
    }

    private void readTagCondition(String operator) throws IOException {
        switch (operator) {
            case "all" -> allTags = readTags("filter.tags.all");
            case "none" -> excludedTags = readTags("filter.tags.none");
            case "any" -> {
                anyTags = readTags("filter.tags.any");
                // Other stores disagree on whether an empty list matches everything or nothing.
                if (anyTags.isEmpty() && !reader.isNull()) {
                    throw RequestErrors.createInvalid("filter.tags.any must not be empty");
                }
            }
            default -> throw createUnknownKey("filter.tags", "all, any or none", operator);
        }
    }

    private List<byte[]> readTags(String field) throws IOException {
        List<byte[]> tags = new ArrayList<>();
        if (reader.isNull()) {
            onEmptyCondition.accept(field);
            return tags;
        }
        reader.requireType(parser.isExpectedStartArrayToken(), field, "an array of strings");
        String element = "a tag in " + field;
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (tags.size() == Limits.MAX_TAG_COUNT) {
                throw RequestErrors.createTooLarge(field, Limits.MAX_TAG_COUNT, "tags");
            }
            tags.add(RequestBuilder.checkName(element, reader.readString(element)));
        }
        if (tags.isEmpty()) {
            onEmptyCondition.accept(field);
        }
        return tags;
    }

    private TimeRange readBound(String name, String operator, TimeRange range) throws IOException {
        String field = "filter." + name;
        Comparison comparison = findComparison(field, operator);
        if (reader.isNull()) {
            onEmptyCondition.accept(field + "." + operator);
            return range;
        }
        return range.restrictTo(comparison, reader.readInteger(field + "." + operator));
    }

    private void readMetadataConditions(String key) throws IOException {
        String keyField = "a key in filter.metadata";
        RequestBuilder.checkString(keyField, Utf8.encodeText(keyField, key), Limits.MAX_NAME_BYTES);
        String field = "filter.metadata[" + RequestErrors.quoteValue(key) + "]";
        if (!parser.isExpectedStartObjectToken()) {
            readMetadataCondition(field, key, Comparison.EQUAL);
            return;
        }
        int previousCount = metadata.size();
        readMembers(
                field, operator -> readMetadataCondition(field + "." + operator, key, findComparison(field, operator)));
        if (metadata.size() == previousCount) {
            throw RequestErrors.createInvalid(field + " must have at least one operator");
        }
    }

    private void readMetadataCondition(String field, String key, Comparison comparison) throws IOException {
        if (metadata.size() == Limits.MAX_METADATA_CONDITIONS) {
            throw RequestErrors.createTooLarge("filter.metadata", Limits.MAX_METADATA_CONDITIONS, "conditions");
        }
        metadata.add(new MetadataCondition(key, comparison, checkOperand(field, comparison), parser.getText()));
    }

    private OperandType checkOperand(String field, Comparison comparison) throws IOException {
        if (parser.hasToken(JsonToken.VALUE_STRING)) {
            RequestBuilder.checkString(field, reader.readString(field), Limits.MAX_METADATA_BYTES);
            return OperandType.STRING;
        }
        if (parser.currentToken().isNumeric()) {
            reader.requireNumber(field);
            reader.requireType(
                    !LONG_EXPONENT.matcher(parser.getText()).find(),
                    field,
                    "a number whose exponent has at most 9 digits");
            return OperandType.NUMBER;
        }
        reader.requireType(comparison == Comparison.EQUAL, field, "a number or a string");
        reader.requireType(parser.currentToken().isScalarValue(), field, "a number, a string, true, false or null");
        return OperandType.LITERAL;
    }

    /** Calls {@code memberReader} at the value of each member of an object. Null counts as an empty object. */
    private void readMembers(String field, MemberReader memberReader) throws IOException {
        String name = null;
        if (!reader.isNull()) {
            reader.requireObject(field);
            name = reader.readFieldName();
        }
        if (name == null) {
            onEmptyCondition.accept(field);
        }
        for (; name != null; name = reader.readFieldName()) {
            memberReader.readMember(name);
        }
    }

    private static Comparison findComparison(String field, String operator) {
        for (Comparison comparison : Comparison.values()) {
            if (comparison.getJsonName().equals(operator)) {
                return comparison;
            }
        }
        throw createUnknownKey(field, "eq, gt, gte, lt or lte", operator);
    }

    private static RequestException createUnknownKey(String field, String expectedKeys, String key) {
        return RequestErrors.createMismatch("each key of " + field, expectedKeys, RequestErrors.quoteValue(key));
    }

    private interface MemberReader {
        void readMember(String name) throws IOException;
    }
}
