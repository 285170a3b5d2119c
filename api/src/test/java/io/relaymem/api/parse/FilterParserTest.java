package io.relaymem.api.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.filter.Filter;
import java.util.Collections;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that each kind of bad filter is refused with a message that names its field. */
class FilterParserTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            []                                  | filter must be a JSON object
            {"tag":{}}                          | each key of filter must be tags, created_at_ms, updated_at_ms or metadata
            {"tags":["a"]}                      | filter.tags must be a JSON object
            {"tags":{"some":["a"]}}             | each key of filter.tags must be all, any or none, got 'some'
            {"tags":{"any":[]}}                 | filter.tags.any must not be empty
            {"tags":{"none":[""]}}              | a tag in filter.tags.none must not be empty
            {"created_at_ms":{"gt":"2026"}}     | filter.created_at_ms.gt must be a 64-bit integer
            {"metadata":{"n":{"$gt":1}}}        | each key of filter.metadata['n'] must be eq, gt, gte, lt or lte
            {"metadata":{"n":{}}}               | filter.metadata['n'] must have at least one operator
            {"metadata":{"n":[1]}}              | filter.metadata['n'] must be a number, a string, true, false or null
            {"metadata":{"n":{"lt":true}}}      | filter.metadata['n'].lt must be a number or a string
            {"metadata":{"n":1e9999999999}}     | exponent has at most 9 digits
            {"metadata":{"n":"\\ud800"}}        | lone surrogate
            {"metadata":{"n":1,"n":2}}          | Duplicate
            {"or":[]}                           | filter.or must not be empty
            {"or":{"id":"m"}}                   | filter.or must be an array of filters
            {"and":[null]}                      | filter.and[0] must be a JSON object
            {"and":[{},{"not":{"tag":1}}]}      | each key of filter.and[1].not must be
            {"not":{}}                          | filter.not must have a condition
            {"not":{"tags":{"all":[]}}}         | filter.not must have a condition
            {"id":5}                            | filter.id must be a string
            {"id":{"ne":null}}                  | filter.id.ne must be a string
            {"id":{"contains":"m"}}             | each key of filter.id must be
            {"created_at_ms":{"exists":true}}   | each key of filter.created_at_ms must be
            {"metadata":{"n":{"in":"a"}}}       | filter.metadata['n'].in must be an array
            {"metadata":{"n":{"nin":null}}}     | filter.metadata['n'].nin must be an array
            {"metadata":{"n":{"in":[[1]]}}}     | each element of filter.metadata['n'].in must be a number, a string
            {"metadata":{"n":{"contains":[1]}}} | filter.metadata['n'].contains must be a number, a string
            {"metadata":{"n":{"exists":1}}}     | filter.metadata['n'].exists must be true or false
            {"metadata":{"n":                   | filter is not valid JSON
            """)
    void refusesBadFilter(String json, String expectedMessage) {
        assertRefused(json, ErrorCode.INVALID_ARGUMENT, expectedMessage);
    }

    @Test
    void limitsTagsAndConditions() {
        String conditions =
                IntStream.range(0, 17).mapToObj("\"k%d\":1"::formatted).collect(Collectors.joining(","));

        assertRefused("{\"metadata\":{" + conditions + "}}", ErrorCode.TOO_LARGE, "16 conditions");
        assertRefused("{\"tags\":{\"any\":[" + "\"a\",".repeat(64) + "\"a\"]}}", ErrorCode.TOO_LARGE, "64 tags");
    }

    @Test
    void limitsDepthTermsAndValues() {
        assertLimit(8, count -> "{\"not\":".repeat(count) + "{\"id\":\"m\"}" + "}".repeat(count), "8 levels");
        assertLimit(128, count -> "{\"or\":[" + repeatElement("{\"id\":\"m\"}", count) + "]}", "256 conditions");
        assertLimit(256, count -> "{\"and\":[" + repeatElement("{}", count) + "]}", "256 conditions");
        assertLimit(
                1024, count -> "{\"id\":{\"in\":[" + repeatElement("\"m\"", count) + "]}}", "1024 tags and operands");
    }

    private static String repeatElement(String element, int count) {
        return String.join(",", Collections.nCopies(count, element));
    }

    private static void assertLimit(int limit, IntFunction<String> filterBySize, String expectedMessage) {
        assertThat(JsonRequestParser.parseFilter(filterBySize.apply(limit).getBytes(UTF_8)))
                .isNotEqualTo(Filter.ALL);
        assertRefused(filterBySize.apply(limit + 1), ErrorCode.TOO_LARGE, expectedMessage);
    }

    private static void assertRefused(String json, ErrorCode expectedCode, String expectedMessage) {
        assertThatExceptionOfType(RequestException.class)
                .isThrownBy(() -> JsonRequestParser.parseFilter(json.getBytes(UTF_8)))
                .withMessageContaining(expectedMessage)
                .satisfies(error -> assertThat(error.getCode()).isEqualTo(expectedCode));
    }
}
