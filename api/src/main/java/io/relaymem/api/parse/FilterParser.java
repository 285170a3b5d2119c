package io.relaymem.api.parse;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.relaymem.api.Limits;
import io.relaymem.api.RequestException;
import io.relaymem.api.filter.Comparison;
import io.relaymem.api.filter.Condition;
import io.relaymem.api.filter.Condition.Subject;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.filter.Operand;
import io.relaymem.api.filter.TimeRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and validates the JSON object of one filter. */
final class FilterParser {
    /** With the operand's exponent bounded, a stored exponent of any length can be compared in 64 bits. */
    private static final Pattern LONG_EXPONENT = Pattern.compile("[eE][-+]?\\d{10}");

    private static final String FILTER_KEYS =
            "tags, created_at_ms, updated_at_ms or metadata, or one of id, and, or, not";
    private static final String OPERATORS = "eq, gt, gte, lt or lte, or one of ne, in, nin";
    private static final String METADATA_OPERATORS = OPERATORS + ", contains, exists";

    private final JsonReader reader;
    private final JsonParser parser;
    private final Consumer<String> onEmptyCondition;

    /** False for a log entry, to which neither the checks of time units nor the limits on a whole filter apply. */
    private final boolean isRequest;

    private int termCount;
    private int valueCount;

    private FilterParser(JsonReader reader, Consumer<String> onEmptyCondition, boolean isRequest) {
        this.onEmptyCondition = onEmptyCondition;
        this.reader = reader;
        this.parser = reader.getParser();
        this.isRequest = isRequest;
    }

    /** {@code onEmptyCondition} receives the name of each field that is null or empty. */
    static FilterParser createForRequest(JsonReader reader, Consumer<String> onEmptyCondition) {
        return new FilterParser(reader, onEmptyCondition, /* isRequest= */ true);
    }

    static FilterParser createForLog(JsonReader reader) {
        return new FilterParser(reader, _ -> {}, /* isRequest= */ false);
    }

    Filter readFilter() throws IOException {
        return new ObjectParser("filter", 0).readObject();
    }

    /** Reads the filter at {@code path}, which lies within {@code depth} others. */
    private final class ObjectParser {
        private final String path;
        private final int depth;
        private final List<Condition> conditions = new ArrayList<>();
        private List<byte[]> allTags = List.of();
        private List<byte[]> anyTags = List.of();
        private List<byte[]> excludedTags = List.of();
        private TimeRange createdAt = TimeRange.ALL;
        private TimeRange updatedAt = TimeRange.ALL;
        private List<Filter> allOf = List.of();
        private List<Filter> anyOf = List.of();
        private @Nullable Filter negated;
        private int metadataConditionCount;

        ObjectParser(String path, int depth) {
            this.path = path;
            this.depth = depth;
        }

        Filter readObject() throws IOException {
            readMembers(path, this::readMember);
            return new Filter(allTags, anyTags, excludedTags, createdAt, updatedAt, conditions, allOf, anyOf, negated);
        }

        private void readMember(String name) throws IOException {
            String field = path + "." + name;
            switch (name) {
                case "tags" -> readMembers(field, operator -> readTagCondition(field, operator));
                case "created_at_ms" -> readTimeConditions(field, Subject.CREATED_AT);
                case "updated_at_ms" -> readTimeConditions(field, Subject.UPDATED_AT);
                case "metadata" -> readMembers(field, key -> readMetadataConditions(field, key));
                case "id" -> readIdConditions(field);
                case "and" -> allOf = readList(field, "an array of filters", index -> readElement(field, index));
                case "or" -> {
                    anyOf = readList(field, "an array of filters", index -> readElement(field, index));
                    requireAlternative(field, anyOf);
                }
                case "not" -> readNegation(field);
                default -> throw createUnknownKey(path, FILTER_KEYS, name);
            }
        }

        private void readTagCondition(String field, String operator) throws IOException {
            switch (operator) {
                case "all" -> allTags = readTags(field + ".all");
                case "none" -> excludedTags = readTags(field + ".none");
                case "any" -> {
                    anyTags = readTags(field + ".any");
                    requireAlternative(field + ".any", anyTags);
                }
                default -> throw createUnknownKey(field, "all, any or none", operator);
            }
        }

        private void readTimeConditions(String field, Subject subject) throws IOException {
            readMembers(field, operator -> {
                Comparison comparison = findComparison(field, subject, operator);
                String operatorField = field + "." + operator;
                if (reader.isNull()) {
                    onEmptyCondition.accept(operatorField);
                } else if (!comparison.isRange()) {
                    readCondition(operatorField, subject, "", comparison);
                } else if (subject == Subject.CREATED_AT) {
                    createdAt = readBound(operatorField, comparison, createdAt);
                } else {
                    updatedAt = readBound(operatorField, comparison, updatedAt);
                }
            });
        }

        private void readIdConditions(String field) throws IOException {
            if (!reader.isNull() && !parser.isExpectedStartObjectToken()) {
                readCondition(field, Subject.ID, "", Comparison.EQUAL);
                return;
            }
            readMembers(
                    field,
                    operator -> readCondition(
                            field + "." + operator, Subject.ID, "", findComparison(field, Subject.ID, operator)));
        }

        private void readMetadataConditions(String metadataField, String key) throws IOException {
            String keyField = "a key in " + metadataField;
            RequestBuilder.checkString(keyField, Utf8.encodeText(keyField, key), Limits.MAX_NAME_BYTES);
            String field = metadataField + "[" + RequestErrors.quoteValue(key) + "]";
            if (!parser.isExpectedStartObjectToken()) {
                readCondition(field, Subject.METADATA, key, Comparison.EQUAL);
                return;
            }
            int previousCount = conditions.size();
            readMembers(
                    field,
                    operator -> readCondition(
                            field + "." + operator,
                            Subject.METADATA,
                            key,
                            findComparison(field, Subject.METADATA, operator)));
            if (conditions.size() == previousCount) {
                throw RequestErrors.createInvalid(field + " must have at least one operator");
            }
        }

        private void readCondition(String field, Subject subject, String key, Comparison comparison)
                throws IOException {
            if (subject == Subject.METADATA && ++metadataConditionCount > Limits.MAX_METADATA_CONDITIONS) {
                throw RequestErrors.createTooLarge(path + ".metadata", Limits.MAX_METADATA_CONDITIONS, "conditions");
            }
            countTerm();
            List<Operand> operands;
            if (comparison.hasListOperand()) {
                reader.requireType(!reader.isNull(), field, "an array");
                operands =
                        readList(field, "an array", _ -> readOperand("each element of " + field, subject, comparison));
            } else {
                operands = List.of(readOperand(field, subject, comparison));
            }
            conditions.add(new Condition(subject, key, comparison, operands));
        }

        private void readNegation(String field) throws IOException {
            if (reader.isNull()) {
                onEmptyCondition.accept(field);
                return;
            }
            negated = readNestedFilter(field);
            // To ignore it, like other empty conditions, would be the opposite of its logical meaning.
            if (negated.equals(Filter.ALL)) {
                throw RequestErrors.createInvalid(field + " must have a condition that excludes some memory");
            }
        }

        private Filter readElement(String field, int index) throws IOException {
            return readNestedFilter(field + "[" + index + "]");
        }

        private Filter readNestedFilter(String field) throws IOException {
            if (depth == Limits.MAX_FILTER_DEPTH) {
                throw RequestErrors.createTooLarge("filter", Limits.MAX_FILTER_DEPTH, "levels of and, or and not");
            }
            reader.requireObject(field);
            countTerm();
            return new ObjectParser(field, depth + 1).readObject();
        }
    }

    private List<byte[]> readTags(String field) throws IOException {
        String element = "a tag in " + field;
        List<byte[]> tags = readList(field, "an array of strings", index -> {
            if (index == Limits.MAX_TAG_COUNT) {
                throw RequestErrors.createTooLarge(field, Limits.MAX_TAG_COUNT, "tags");
            }
            countValue();
            return RequestBuilder.checkName(element, reader.readString(element));
        });
        if (!tags.isEmpty()) {
            countTerm();
        }
        return tags;
    }

    /** Other stores disagree on whether an empty list of alternatives matches everything or nothing. */
    private void requireAlternative(String field, List<?> alternatives) {
        if (alternatives.isEmpty() && !reader.isNull()) {
            throw RequestErrors.createInvalid(field + " must not be empty");
        }
    }

    private TimeRange readBound(String field, Comparison comparison, TimeRange range) throws IOException {
        if (range.equals(TimeRange.ALL)) {
            countTerm();
        }
        return range.restrictTo(comparison, readTime(field, comparison));
    }

    private long readTime(String field, Comparison comparison) throws IOException {
        long timeMs = reader.readInteger(field, "a 64-bit integer of " + TimeChecks.TIME_UNIT);
        if (isRequest) {
            TimeChecks.checkOperand(field, comparison, timeMs);
        }
        return timeMs;
    }

    private Operand readOperand(String field, Subject subject, Comparison comparison) throws IOException {
        countValue();
        return switch (subject) {
            case ID -> {
                RequestBuilder.checkString(field, reader.readString(field), Limits.MAX_NAME_BYTES);
                yield new Operand(Operand.Type.STRING, parser.getText());
            }
            case CREATED_AT, UPDATED_AT -> new Operand(Operand.Type.NUMBER, Long.toString(readTime(field, comparison)));
            case METADATA -> new Operand(checkMetadataOperand(field, comparison), parser.getText());
        };
    }

    private Operand.Type checkMetadataOperand(String field, Comparison comparison) throws IOException {
        if (comparison == Comparison.EXISTS) {
            reader.readBoolean(field);
        }
        if (parser.hasToken(JsonToken.VALUE_STRING)) {
            RequestBuilder.checkString(field, reader.readString(field), Limits.MAX_METADATA_BYTES);
            return Operand.Type.STRING;
        }
        if (parser.currentToken().isNumeric()) {
            reader.requireNumber(field);
            reader.requireType(
                    !LONG_EXPONENT.matcher(parser.getText()).find(),
                    field,
                    "a number whose exponent has at most 9 digits");
            return Operand.Type.NUMBER;
        }
        reader.requireType(!comparison.isOrdering(), field, "a number or a string");
        reader.requireType(parser.currentToken().isScalarValue(), field, "a number, a string, true, false or null");
        return Operand.Type.LITERAL;
    }

    private void countTerm() {
        if (++termCount > Limits.MAX_FILTER_TERMS && isRequest) {
            throw RequestErrors.createTooLarge("filter", Limits.MAX_FILTER_TERMS, "conditions and nested filters");
        }
    }

    private void countValue() {
        if (++valueCount > Limits.MAX_FILTER_VALUES && isRequest) {
            throw RequestErrors.createTooLarge("filter", Limits.MAX_FILTER_VALUES, "tags and operands");
        }
    }

    /** Calls {@code elementReader} at each element of an array. Null counts as an empty array. */
    private <T> List<T> readList(String field, String expectedType, ElementReader<T> elementReader) throws IOException {
        List<T> elements = new ArrayList<>();
        if (!reader.isNull()) {
            reader.requireType(parser.isExpectedStartArrayToken(), field, expectedType);
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                elements.add(elementReader.readElement(elements.size()));
            }
        }
        if (elements.isEmpty()) {
            onEmptyCondition.accept(field);
        }
        return elements;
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

    private static Comparison findComparison(String field, Subject subject, String operator) {
        boolean isMetadata = subject == Subject.METADATA;
        for (Comparison comparison : Comparison.values()) {
            if (comparison.getJsonName().equals(operator)
                    && (isMetadata || (comparison != Comparison.CONTAINS && comparison != Comparison.EXISTS))) {
                return comparison;
            }
        }
        throw createUnknownKey(field, isMetadata ? METADATA_OPERATORS : OPERATORS, operator);
    }

    private static RequestException createUnknownKey(String field, String expectedKeys, String key) {
        return RequestErrors.createMismatch("each key of " + field, expectedKeys, RequestErrors.quoteValue(key));
    }

    private interface MemberReader {
        void readMember(String name) throws IOException;
    }

    private interface ElementReader<T> {
        T readElement(int index) throws IOException;
    }
}
