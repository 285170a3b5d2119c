package io.relaymem.api.parse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.Operation;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteRequest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests validation through JSON bodies, which are written with single quotes here. */
class JsonRequestParserTest {
    private static final int DIMENSION = 2;
    private static final String KEYS = "'namespace':'u','id':'m','request_id':'r'";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'txet':'a'                  | unknown field 'txet'
            'text':'a','text':'b'       | Duplicate field 'text'
            'text':5                    | text must be a string, got '5'
            'text':'\\ud83d'            | text is not valid UTF-8
            'limit':5                   | limit is not allowed
            'tags':'a'                  | tags must be an array
            'tags':['']                 | tags must not be empty
            'tags':[null]               | tags must be a string
            'vector':[1]                | vector must have 2 dimensions, got 1
            'vector':[1,2,3]            | vector must have 2 dimensions, got 3
            'vector':[0,-0.0]           | vector must not be all zero
            'vector':[1e-60,0]          | vector must not be all zero
            'vector':[1,1e39]           | vector[1] must be a finite float32
            'vector':[1,'2']            | vector must be a number
            'vector':[1,NaN]            | vector
            'metadata':[]               | metadata must be a JSON object
            'metadata':{'a':1,'a':2}    | Duplicate field 'a'
            'metadata':{'a':'\\udc00'}  | metadata is not valid UTF-8
            'metadata':{'\\udc00':1}    | near '/metadata'
            'ttl_ms':0                  | ttl_ms must be from 1
            'ttl_ms':1.5                | ttl_ms must be a 64-bit integer
            'ttl_ms':9223372036854775807 | ttl_ms must be from 1
            'ttl_ms':9223372036854775808 | ttl_ms must be a 64-bit integer
            'if_version':-1             | if_version must be from 0
            'text':'a'}{                | content after the end
            'metadata':{'a':[           | not valid JSON
            """)
    void namesTheInvalidField(String fields, String expectedMessage) {
        assertRefused(() -> parseUpdate(fields), ErrorCode.INVALID_ARGUMENT, expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            GET      | ``                                         | must be a JSON object, got no value
            GET      | []                                         | must be a JSON object, got an array
            GET      | {'namespace':'u'}                          | id is required
            GET      | {'namespace':'','id':'m'}                  | namespace must not be empty
            REMEMBER | {'namespace':'u','id':'m','text':''}       | request_id is required
            LIST     | {'namespace':'u','limit':1001}             | limit must be from 1 to 1000, got 1001
            LIST     | {'namespace':'u','with_vector':1}          | with_vector must be true or false
            SEARCH   | {'namespace':'u','vector':[1,1],'k':0}     | k must be from 1 to 1000, got 0
            BATCH    | {'operations':[]}                          | operations must not be empty
            BATCH    | {'operations':[{'id':'m'}]}                | operations[0]: op is required
            BATCH    | {'operations':[{'op':'forget-all'}]}       | op must be remember, update, refresh or forget
            BATCH    | {'operations':[{'operations':[]}]}         | unknown field 'operations'
            BATCH    | {'operations':[{'op':'forget','id':'m','namespace':'v'}]} | namespace is not allowed
            """)
    void refusesAMalformedRequest(RequestKind kind, String body, String expectedMessage) {
        assertRefused(() -> parseBody(kind, body), ErrorCode.INVALID_ARGUMENT, expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ff", "c080", "eda080", "f4908080", "e282"})
    void refusesInvalidUtf8(String hex) {
        byte[] bytes = HexFormat.of().parseHex(hex);
        byte[] body = ("{\"namespace\":\"" + new String(bytes, ISO_8859_1) + "\"}").getBytes(ISO_8859_1);
        assertRefused(
                () -> JsonRequestParser.parseRequest(RequestKind.LIST, body, DIMENSION),
                ErrorCode.INVALID_ARGUMENT,
                "UTF-8 at byte 14");
        assertRefused(
                () -> new RequestBuilder(DIMENSION).setString(Field.ID, bytes),
                ErrorCode.INVALID_ARGUMENT,
                "id is not valid UTF-8");
    }

    @Test
    void acceptsEachLimitAndRefusesOneMore() {
        assertLimit("text", 65_536, size -> parseUpdate("'text':'" + "a".repeat(size) + "'"));
        assertLimit("metadata", 16_384, size -> parseUpdate("'metadata':{'a':'" + "a".repeat(size - 8) + "'}"));
        assertLimit(
                "namespace", 256, size -> parseBody(RequestKind.LIST, "{'namespace':'é" + "a".repeat(size - 2) + "'}"));
        assertLimit("tags", 64, size -> parseUpdate("'tags':" + createArray(size, index -> "'t" + index + "'")));
        assertLimit(
                "operations",
                1_000,
                size -> parseBody(
                        RequestKind.BATCH,
                        "{'namespace':'u','request_id':'r','operations':"
                                + createArray(size, index -> "{'op':'forget','id':'m'}") + "}"));
    }

    @Test
    void boundsTheNestingOfMetadata() {
        assertRefused(
                () -> parseUpdate("'metadata':{'a':" + "[".repeat(100_000)),
                ErrorCode.INVALID_ARGUMENT,
                "metadata is nested");
    }

    @Test
    void compactsMetadataAndKeepsItsNumbers() {
        String numbers = "[123456789012345678901234567890,1.10,-0,1E400,0.1000000000000000000001]";
        Operation.Update update =
                parseUpdate("'metadata': { 'z' : " + numbers + ",\r\n 'a':'\\u00e9\\ud83d\\ude00\\/', 'n':null }");
        assertThat(update.metadata()).asString(UTF_8).isEqualTo("{\"z\":" + numbers + ",\"a\":\"é😀/\",\"n\":null}");
    }

    @Test
    void treatsTagsAsASetAndNullAsNotGiven() {
        assertThat(parseUpdate("'tags':['é','b','a','b']").tags())
                .map(tag -> new String(tag, UTF_8))
                .containsExactly("a", "b", "é");
        assertThat(parseUpdate("'tags':[]").tags()).isEmpty();
        assertThat(parseUpdate("'tags':null").tags()).isNull();
    }

    @Test
    void skipsAByteOrderMark() {
        assertThat(parseBody(RequestKind.LIST, "\uFEFF{'namespace':'u'}\r\n").namespace())
                .asString(UTF_8)
                .isEqualTo("u");
    }

    @Test
    void answersEveryMutatedBodyWithARequestOrARefusal() {
        byte[] original = ("{'namespace':'u','request_id':'r','operations':[{'op':'remember','id':'m','text':'é',"
                        + "'tags':['a'],'vector':[1,2e3],'metadata':{'a':[1,true,null]},'ttl_ms':5}]}")
                .replace('\'', '"')
                .getBytes(UTF_8);
        SplittableRandom random = new SplittableRandom(1);
        int refusalCount = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] body =
                    Arrays.copyOf(original, round % 4 == 0 ? random.nextInt(1, original.length) : original.length);
            body[random.nextInt(body.length)] = original[random.nextInt(original.length)];
            try {
                assertThat(JsonRequestParser.parseRequest(RequestKind.BATCH, body, DIMENSION))
                        .isInstanceOf(WriteRequest.class);
            } catch (RequestException e) {
                refusalCount++;
            }
        }
        assertThat(refusalCount).isBetween(10_000, 19_999);
    }

    private static String createArray(int size, IntFunction<String> createElement) {
        return IntStream.range(0, size).mapToObj(createElement).collect(Collectors.joining(",", "[", "]"));
    }

    private static void assertLimit(String field, int limit, IntFunction<Object> parseWithSize) {
        assertThat(parseWithSize.apply(limit)).isNotNull();
        assertThatThrownBy(() -> parseWithSize.apply(limit + 1))
                .hasMessageContaining(field + " exceeds the limit of " + limit)
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
    }

    private static void assertRefused(Runnable parsing, ErrorCode expectedCode, String expectedMessage) {
        assertThatThrownBy(parsing::run)
                .hasMessageContaining(expectedMessage)
                .hasFieldOrPropertyWithValue("code", expectedCode);
    }

    private static Operation.Update parseUpdate(String fields) {
        WriteRequest request = (WriteRequest) parseBody(RequestKind.UPDATE, "{" + KEYS + "," + fields + "}");
        return (Operation.Update) request.operations().getFirst();
    }

    private static Request parseBody(RequestKind kind, String body) {
        return JsonRequestParser.parseRequest(kind, body.replace('\'', '"').getBytes(UTF_8), DIMENSION);
    }
}
