package io.relaymem.api.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.filter.FilterJson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The conditions of a forget-all, and the times that a write gives. */
class WriteFieldsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            FORGET_ALL | "filter":{}                                    | filter must not be null or empty
            FORGET_ALL | "filter":null                                  | filter must not be null or empty
            FORGET_ALL | "filter":{},"tags":["a"]                       | filter must not be null or empty
            FORGET_ALL | "tags":null                                    | tags must not be null or empty
            FORGET_ALL | "filter":{"tags":{"all":["a"]}},"tags":[]      | tags must not be null or empty
            FORGET_ALL | "filter":{"tags":{}}                           | filter.tags must not be null or empty
            FORGET_ALL | "filter":{"tags":{"all":[]}}                   | filter.tags.all must not be null or empty
            FORGET_ALL | "filter":{"tags":{"none":[]}}                  | filter.tags.none must not be null or empty
            FORGET_ALL | "filter":{"tags":{"any":null}}                 | filter.tags.any must not be null or empty
            FORGET_ALL | "filter":{"metadata":{}}                       | filter.metadata must not be null or empty
            FORGET_ALL | "filter":{"updated_at_ms":null}                | filter.updated_at_ms must not be null or empty
            FORGET_ALL | "filter":{"created_at_ms":{"gt":1,"lt":null}}  | filter.created_at_ms.lt must not be null
            FORGET_ALL | "filter":{"id":null}                           | filter.id must not be null or empty
            FORGET_ALL | "filter":{"id":{"nin":[]}}                     | filter.id.nin must not be null or empty
            FORGET_ALL | "filter":{"and":[]}                            | filter.and must not be null or empty
            FORGET_ALL | "filter":{"not":null}                          | filter.not must not be null or empty
            FORGET_ALL | "filter":{"or":[{"id":"m"},{}]}                | filter.or[1] must not be null or empty
            FORGET_ALL | "filter":{"source":"chat"}                     | each key of filter must be
            FORGET_ALL | "filter":""                                    | filter must be a JSON object
            FORGET_ALL | "filtre":{"tags":{"all":["a"]}}                | unknown field 'filtre'
            FORGET_ALL | "metadata":{"source":"chat"}                   | metadata is not allowed
            FORGET_ALL | "created_at_ms":5                              | created_at_ms is not allowed
            FORGET     | "id":"m","filter":{"tags":{"all":["a"]}}       | tags is not allowed
            REMEMBER   | "id":"m","text":"","created_at_ms":-1          | created_at_ms must be from 0 to
            REMEMBER   | "id":"m","text":"","updated_at_ms":281474976710656 | updated_at_ms must be from 0 to
            REMEMBER   | "id":"m","text":"","expires_at_ms":1900000000  | expires_at_ms must be from 1000000000000 to
            REMEMBER   | "id":"m","text":"","expires_at_ms":1900000000000,"ttl_ms":5 | ttl_ms and expires_at_ms must not
            UPDATE     | "id":"m","metadata":{},"metadata_patch":{}     | metadata and metadata_patch must not both
            UPDATE     | "id":"m","metadata_patch":[]                   | metadata_patch must be a JSON object
            REMEMBER   | "id":"m","text":"","metadata_patch":{}         | metadata_patch is not allowed
            UPDATE     | "id":"m","created_at_ms":5                     | created_at_ms is not allowed
            """)
    void refusesBadFields(RequestKind kind, String fields, String expectedMessage) {
        assertThatThrownBy(() -> parseOperation(kind, fields))
                .hasMessageStartingWith(expectedMessage)
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void encodingOfAFilterDoesNotDependOnTheOrderOfItsConditions() {
        assertThat(encodeFilter("""
                        "tags":["b"],"filter":{"metadata":{"y":{"lt":2,"gt":1},"x":"s"},"tags":{"all":["a"],"any":["d","c"]}}""")).isEqualTo(encodeFilter("""
                        "filter":{"tags":{"any":["c","d"]},"metadata":{"x":{"eq":"s"},"y":{"gt":1,"lt":2}}},"tags":["a","b"]""")).isEqualTo("""
                        {"tags":{"all":["a","b"],"any":["c","d"]},"metadata":{"x":{"eq":"s"},"y":{"gt":1,"lt":2}}}""");
    }

    private static String encodeFilter(String fields) {
        Operation.ForgetMatching forget = (Operation.ForgetMatching) parseOperation(RequestKind.FORGET_ALL, fields);
        return new String(FilterJson.encodeFilter(forget.filter()), UTF_8);
    }

    private static Operation parseOperation(RequestKind kind, String fields) {
        byte[] body = ("{\"namespace\":\"n\",\"request_id\":\"r\"," + fields + "}").getBytes(UTF_8);
        return ((WriteRequest) JsonRequestParser.parseRequest(kind, body, 2))
                .operations()
                .getFirst();
    }
}
