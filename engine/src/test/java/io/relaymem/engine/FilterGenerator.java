package io.relaymem.engine;

import static java.util.stream.Collectors.joining;

import io.relaymem.api.filter.Filter;
import io.relaymem.api.parse.JsonRequestParser;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws metadata and filters from the same few keys and values, so that conditions often hold. */
record FilterGenerator(RandomGenerator random) {
    private static final List<String> NUMBERS = List.of(
            "0",
            "-0.0",
            "1",
            "1.0",
            "10e-1",
            "-1",
            "0.05",
            "5E-2",
            "12.5",
            "1e400",
            "9007199254740992",
            "9007199254740993",
            "18446744073709551616",
            "18446744073709551617");

    /** In the escaped form in which metadata is stored. */
    private static final List<String> STRINGS =
            List.of("", "1", "true", "a", "ab", "a\\\"},", "a\\\\", "a\\n", "a\\u0001", "a]", "é", "ｚ", "😀");

    private static final List<String> LITERALS = List.of("true", "false", "null");
    private static final List<String> KEYS = List.of("a", "b/c", "\\\"é");
    private static final List<String> POINTERS = List.of("/a", "/b~1c", "/a/a", "/a/0", "/a/1", "/a/01", "/b~1c/1/a");

    String nextMetadata() {
        return nextObject(2);
    }

    Filter nextFilter() {
        return JsonRequestParser.parseFilter(Requests.toBytes(nextFilterJson(2)));
    }

    /** Returns a filter whose matches all have one of a few tags, ids or metadata values. */
    Filter nextIndexedFilter() {
        String json = switch (random.nextInt(4)) {
            case 0 -> "{\"or\":%s}".formatted(nextList(1, this::nextIndexedCondition));
            case 1 -> "{\"and\":[%s,%s]}".formatted(nextIndexedCondition(), nextFilterJson(1));
            default -> nextIndexedCondition();
        };
        return JsonRequestParser.parseFilter(Requests.toBytes(json));
    }

    private String nextIndexedCondition() {
        String key = drawElement(random.nextInt(4) == 0 ? POINTERS : KEYS);
        return switch (random.nextInt(6)) {
            case 0 -> "{\"tags\":{\"any\":%s}}".formatted(nextList(1, () -> "\"t" + random.nextInt(100) + "\""));
            case 1 -> "{\"id\":{\"in\":%s}}".formatted(nextList(1, this::nextId));
            case 2 -> "{\"metadata\":{\"%s\":{\"in\":%s}}}".formatted(key, nextList(1, () -> nextValue(0)));
            case 3 -> "{\"metadata\":{\"%s\":{\"contains\":%s}}}".formatted(key, nextValue(0));
            default -> "{\"metadata\":{\"%s\":%s}}".formatted(key, nextValue(0));
        };
    }

    private String nextFilterJson(int maxDepth) {
        return switch (random.nextInt(maxDepth == 0 ? 4 : 0, 10)) {
            case 0 -> "{\"or\":%s}".formatted(nextList(1, () -> nextFilterJson(maxDepth - 1)));
            case 1 -> "{\"and\":%s}".formatted(nextList(0, () -> nextFilterJson(maxDepth - 1)));
            case 2 -> "{\"not\":{\"or\":[%s]}}".formatted(nextFilterJson(maxDepth - 1));
            case 3 ->
                "{\"or\":%s,\"not\":{\"id\":%s},\"and\":[%s]}"
                        .formatted(nextList(1, this::nextConditions), nextComparison(this::nextId), nextConditions());
            default -> nextConditions();
        };
    }

    private String nextConditions() {
        StringJoiner json = new StringJoiner(",", "{", "}");
        if (random.nextInt(3) == 0) {
            json.add("\"tags\":{\"%s\":[\"t%d\",\"t%d\"]}"
                    .formatted(drawElement(List.of("all", "any", "none")), random.nextInt(2), random.nextInt(4)));
        }
        if (random.nextInt(3) == 0) {
            json.add("\"%s_at_ms\":%s"
                    .formatted(drawElement(List.of("created", "updated")), nextComparison(this::nextTime)));
        }
        if (random.nextInt(8) == 0) {
            json.add("\"id\":" + (random.nextInt(4) == 0 ? nextId() : nextComparison(this::nextId)));
        }
        if (random.nextInt(3) != 0) {
            StringJoiner conditions = new StringJoiner(",", "\"metadata\":{", "}");
            for (List<String> keys : List.of(KEYS, POINTERS)) {
                if (random.nextBoolean()) {
                    conditions.add("\"" + drawElement(keys) + "\":" + nextCondition());
                }
            }
            json.add(conditions.toString());
        }
        return json.toString();
    }

    private String nextCondition() {
        return switch (random.nextInt(8)) {
            case 0, 1 -> nextValue(0);
            case 2 -> "{\"gte\":%s,\"lt\":%s}".formatted(drawElement(NUMBERS), drawElement(NUMBERS));
            case 3 -> "{\"%s\":%s}".formatted(drawElement(List.of("ne", "contains")), nextValue(0));
            case 4 ->
                random.nextBoolean()
                        ? "{\"exists\":" + random.nextBoolean() + "}"
                        : "{\"%s\":%s}".formatted(drawElement(List.of("in", "nin")), nextList(0, () -> nextValue(0)));
            default -> nextComparison(this::nextOrderedValue);
        };
    }

    private String nextComparison(Supplier<String> operands) {
        String operator = drawElement(List.of("eq", "gt", "gte", "lt", "lte", "ne", "in", "nin"));
        return "{\"%s\":%s}".formatted(operator, operator.endsWith("in") ? nextList(0, operands) : operands.get());
    }

    private String nextList(int minLength, Supplier<String> elements) {
        return Stream.generate(elements).limit(random.nextInt(minLength, 5)).collect(joining(",", "[", "]"));
    }

    private String nextTime() {
        return Long.toString(EngineDriver.START_MS + 5L * random.nextInt(1 << random.nextInt(10)));
    }

    private String nextId() {
        return "\"" + drawElement(List.of("m", "é")) + random.nextInt(1 << random.nextInt(8)) + "\"";
    }

    private String nextObject(int maxDepth) {
        StringJoiner json = new StringJoiner(",", "{", "}");
        for (String key : KEYS) {
            if (random.nextInt(4) != 0) {
                json.add("\"" + key + "\":" + nextValue(maxDepth));
            }
        }
        return json.toString();
    }

    private String nextValue(int maxDepth) {
        return switch (random.nextInt(maxDepth == 0 ? 3 : 0, 8)) {
            case 0 -> nextObject(maxDepth - 1);
            case 1 -> "[" + nextValue(maxDepth - 1) + "," + nextValue(maxDepth - 1) + "]";
            case 2 -> "[]";
            case 3 -> drawElement(LITERALS);
            default -> nextOrderedValue();
        };
    }

    private String nextOrderedValue() {
        return random.nextBoolean() ? drawElement(NUMBERS) : "\"" + drawElement(STRINGS) + "\"";
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
