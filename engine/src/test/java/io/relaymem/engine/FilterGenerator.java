package io.relaymem.engine;

import io.relaymem.api.filter.Comparison;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.parse.JsonRequestParser;
import java.util.List;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;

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
        StringJoiner json = new StringJoiner(",", "{", "}");
        if (random.nextInt(3) == 0) {
            json.add("\"tags\":{\"%s\":[\"t%d\",\"t%d\"]}"
                    .formatted(drawElement(List.of("all", "any", "none")), random.nextInt(2), random.nextInt(4)));
        }
        if (random.nextInt(3) == 0) {
            json.add("\"%s_at_ms\":{\"%s\":%d}"
                    .formatted(
                            drawElement(List.of("created", "updated")),
                            nextOperator(),
                            EngineDriver.START_MS + 5L * random.nextInt(1 << random.nextInt(10))));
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
        return JsonRequestParser.parseFilter(Requests.toBytes(json.toString()));
    }

    private String nextCondition() {
        return switch (random.nextInt(4)) {
            case 0 -> nextValue(0);
            case 1 -> "{\"gte\":%s,\"lt\":%s}".formatted(drawElement(NUMBERS), drawElement(NUMBERS));
            default -> "{\"%s\":%s}".formatted(nextOperator(), nextOrderedValue());
        };
    }

    private String nextOperator() {
        return drawElement(List.of(Comparison.values())).getJsonName();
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
