package io.relaymem.server;

import static io.relaymem.server.testing.SocketClient.getElement;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.server.testing.SocketClient;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests filters, counts and the namespace listing over both protocols. */
class QueryProtocolTest extends SingleNodeTestBase {
    private static SocketClient http;
    private static SocketClient resp;

    /** Stores m3, m2 and m1 in that order, so that lists and searches for [1,0] both return m1 first. */
    @BeforeAll
    static void storeMemories() throws IOException {
        http = cluster.connectHttp(1);
        resp = cluster.connectResp(1);
        rememberFields("u", "m3", ",'vector':[0,1]");
        rememberFields(
                "u", "m2", ",'vector':[1,1],'tags':['b'],'metadata':{'n':9007199254740992,'s':'\\u00e9\\n','x':null}");
        rememberFields(
                "u", "m1", ",'vector':[1,0],'tags':['a','b'],'metadata':{ 'n': 9007199254740993, 'o': {'p': [true]} }");
        for (String namespace : List.of("team/é", "team/b", "team/😀", "team/a")) {
            rememberFields(namespace, "m", "");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {}                                                       | m1 m2 m3
            {'tags':{'any':null},'created_at_ms':{'lt':null}}        | m1 m2 m3
            {'tags':{'any':['a','z']}}                               | m1
            {'tags':{'all':['b'],'none':['a']}}                      | m2
            {'tags':{'none':['b']}}                                  | m3
            {'created_at_ms':{'gte':1}}                              | m1 m2 m3
            {'updated_at_ms':{'gte':1,'lt':1000}}                    | ``
            {'metadata':{'n':9007199254740993}}                      | m1
            {'metadata':{'n':{'gt':1e15,'lt':9007199254740993}}}     | m2
            {'metadata':{'s':'é\\u000a','x':null}}                   | m2
            {'metadata':{'/o/p/0':true}}                             | m1
            {'metadata':{'n':{'ne':9007199254740993}}}               | m2 m3
            {'metadata':{'s':{'in':[1,null,'é\\n']}}}                | m2
            {'metadata':{'x':{'nin':[null]}}}                        | m1 m3
            {'metadata':{'x':{'in':[]}}}                             | ``
            {'metadata':{'/o/p':{'contains':true}}}                  | m1
            {'metadata':{'s':{'contains':'é'}}}                      | ``
            {'metadata':{'x':{'exists':true}}}                       | m2
            {'metadata':{'n':{'exists':false}}}                      | m3
            {'id':'m2'}                                              | m2
            {'id':{'in':['m3','m1','m9']}}                           | m1 m3
            {'id':{'gt':'m1','ne':'m3'}}                             | m2
            {'created_at_ms':{'nin':[0,1]},'and':[],'not':null}      | m1 m2 m3
            {'or':[{'id':'m3'},{'tags':{'all':['a']}}]}              | m1 m3
            {'and':[{'tags':{'all':['b']}},{'not':{'id':'m1'}}]}     | m2
            {'not':{'or':[{'id':'m1'},{'metadata':{'x':null}}]}}     | m3
            """)
    void filterSelectsTheSameMemoriesInEveryOperation(String filter, String ids) throws IOException {
        List<String> expected = ids.isEmpty() ? List.of() : List.of(ids.split(" "));
        String fields = "'namespace':'u','filter':" + filter;
        String json = filter.replace('\'', '"');

        assertThat(postFields("list", fields).findValuesAsText("id")).isEqualTo(expected);
        assertThat(postFields("search", fields + ",'vector':[1,0],'k':1").findValuesAsText("id"))
                .isEqualTo(expected.stream().limit(1).toList());
        assertThat(postFields("count", fields).get("count").asInt()).isEqualTo(expected.size());
        assertThat(extractIds(resp.callCommand("MEM.LIST", "u", "FILTER", json)))
                .isEqualTo(expected);
        assertThat(extractIds(resp.callCommand("MEM.SEARCH", "u", "VALUES", 2, 1, 0, "filter", json)))
                .isEqualTo(expected);
        assertThat(getElement(resp.callCommand("MEM.COUNT", "u", "FILTER", json), 1))
                .isEqualTo((long) expected.size());
    }

    @Test
    void searchTakesAQueryAVectorOrBoth() throws IOException {
        postFields("remember", "'namespace':'words','id':'tea','request_id':'tea','text':'Likes green tea'");
        postFields("remember", "'namespace':'words','id':'car','request_id':'car','text':'Has a car','vector':[1,0]");

        assertThat(postFields("search", "'namespace':'words','query':'teas'").findValuesAsText("score"))
                .containsExactly("0.4545454");
        assertThat(postFields("search", "'namespace':'words','query':'teas','vector':[1,0]")
                        .findValuesAsText("id"))
                .containsExactly("tea", "car");
        assertThat(extractIds(resp.callCommand("MEM.SEARCH", "words", "QUERY", "TEA")))
                .containsExactly("tea");
        assertThat(extractIds(
                        resp.callCommand("MEM.SEARCH", "words", "query", "tea", "VALUES", 2, 1, 0, "MINSCORE", 0.5)))
                .containsExactly("tea");
        assertThat(http.postJson("/v1/search", "{'namespace':'words'}").body()).contains("query or vector is required");
        assertThat(http.postJson("/v1/search", "{'namespace':'words','query':''}")
                        .body())
                .contains("query must not be empty");
        assertThat(http.postJson("/v1/list", "{'namespace':'words','query':'tea'}")
                        .body())
                .contains("query is not allowed");
    }

    @Test
    void onlyASearchOfOneNamespaceMayBeApproximate() throws IOException {
        postFields("remember", "'namespace':'near','id':'a','request_id':'near','text':'','vector':[1,0]");

        assertThat(postFields("search", "'namespace':'near','vector':[1,0],'exact':false")
                        .findValuesAsText("id"))
                .containsExactly("a");
        assertThat(extractIds(resp.callInline("MEM.SEARCH near APPROXIMATE VALUES 2 1 0")))
                .containsExactly("a");
        assertThat(http.postJson("/v1/search", "{'namespace':'near','vector':[1,0],'exact':'no'}")
                        .body())
                .contains("exact must be");
        assertThat(http.postJson("/v1/search-prefix", "{'prefix':'n','vector':[1,0],'exact':false}")
                        .body())
                .contains("exact is not allowed");
    }

    @Test
    void forgetWithATimeInMicrosecondsIsRefusedAndDeletesNothing() throws IOException {
        String filter = "{\"created_at_ms\":{\"lt\":1796986102373560}}";
        String message =
                "must be in milliseconds since the Unix epoch, got 1796986102373560, which looks like microseconds";

        assertThat(http.postJson("/v1/forget-all", "{'namespace':'u','request_id':'f','filter':" + filter + "}")
                        .body())
                .contains("INVALID_ARGUMENT", message);
        assertThat(resp.callCommand("MEM.FORGETALL", "u", "REQID", "f", "FILTER", filter))
                .asString()
                .contains("INVALID_ARGUMENT", message);
        assertThat(postFields("count", "'namespace':'u'").get("count").asInt()).isEqualTo(3);
    }

    @Test
    void forgetsByLogicalOperators() throws IOException {
        for (String id : List.of("a", "b", "c", "d")) {
            rememberFields("v", id, ",'metadata':{'labels':['" + id + "']}");
        }
        String filter = "'filter':{'or':[{'id':'a'},{'metadata':{'labels':{'contains':'b'}}}]}";

        postFields("forget-all", "'namespace':'v','request_id':'or'," + filter);
        assertThat(extractIds(resp.callInline("MEM.LIST v"))).containsExactly("d", "c");
        resp.callCommand("MEM.FORGETALL", "v", "REQID", "not", "FILTER", "{\"not\":{\"id\":{\"in\":[\"d\"]}}}");
        assertThat(extractIds(resp.callInline("MEM.LIST v"))).containsExactly("d");
    }

    @Test
    void countsByTagAndInAnAbsentNamespace() throws IOException {
        assertThat(getElement(resp.callInline("MEM.COUNT u TAG b"), 1)).isEqualTo(2L);
        assertThat(getElement(resp.callInline("MEM.COUNT u MININDEX 1"), 1)).isEqualTo(3L);
        assertThat(postFields("count", "'namespace':'absent'").toString()).matches("\\{\"index\":\\d+,\"count\":0}");
    }

    @Test
    void listsNamespacesByPrefixInPages() throws IOException {
        JsonNode firstPage = postFields("namespaces", "'prefix':'team/','limit':3");
        Object lastPage = resp.callCommand(
                "MEM.NAMESPACES", "team/", "CURSOR", firstPage.get("cursor").asText());

        assertThat(firstPage.get("namespaces")).map(JsonNode::asText).containsExactly("team/a", "team/b", "team/é");
        assertThat(getElement(lastPage, 1)).isEqualTo("$-1");
        assertThat(getElement(lastPage, 2)).isEqualTo(List.of("team/😀"));
        assertThat(getElement(resp.callInline("MEM.NAMESPACES"), 2, 4)).isEqualTo("u");
        assertThat(postFields("namespaces", "'prefix':'absent'").get("namespaces"))
                .isEmpty();
    }

    @Test
    void prefixRecallsReturnTheNamespaceAndTheTimesOfEachMemory() throws IOException {
        JsonNode found = postFields("search-prefix", "'prefix':'','vector':[0,1],'k':2,'with_vector':true");
        Object newest = resp.callInline("MEM.LISTPREFIX team/ LIMIT 2");
        Object nearest = resp.callInline("MEM.SEARCHPREFIX u VALUES 2 1 0 TAG b MINSCORE 0.9");

        assertThat(found.findValuesAsText("id")).containsExactly("m3", "m2");
        assertThat(found.findValuesAsText("namespace")).containsExactly("u", "u");
        assertThat(found.at("/memories/0/vector")).hasSize(2);
        assertThat(getElement(newest, 2, 0, 10)).isEqualTo("team/a");
        assertThat(getElement(newest, 2, 1, 10)).isEqualTo("team/😀");
        assertThat(extractIds(nearest)).containsExactly("m1");
        assertThat(getElement(nearest, 2, 0, 6)).isEqualTo("$-1");
        assertThat(resp.callInline("MEM.LISTPREFIX")).asString().contains("prefix is required");
    }

    @Test
    void listByTimeIgnoresVersionsAndHasNoCursor() throws IOException {
        rememberFields("times", "b", ",'updated_at_ms':2000000000000");
        rememberFields("times", "c", ",'updated_at_ms':2000000000000");
        rememberFields("times", "a", ",'updated_at_ms':1500000000000");

        assertThat(postFields("list", "'namespace':'times','order':'updated_at_ms'")
                        .findValuesAsText("id"))
                .containsExactly("b", "c", "a");
        assertThat(extractIds(resp.callInline("MEM.LIST times ORDER UPDATED_AT_MS LIMIT 1")))
                .containsExactly("b");
        assertThat(resp.callInline("MEM.LIST times ORDER updated_at_ms CURSOR x"))
                .asString()
                .contains("cursor is not allowed");
        assertThat(resp.callInline("MEM.LIST times ORDER id")).asString().contains("version or updated_at_ms");
        postFields("forget-all", "'namespace':'times','request_id':'all'");
    }

    @Test
    void base64VectorEqualsItsNumbers() throws IOException {
        String fields = "'namespace':'u','vector':";

        assertThat(postFields("search", fields + "'AAAAAAAAgD8='").get("memories"))
                .isEqualTo(postFields("search", fields + "[0,1]").get("memories"));
        assertThat(http.postJson("/v1/search", "{" + fields + "'AAAAAAAAgD8AAAAA'}")
                        .body())
                .contains("2 dimensions (8 bytes of float32), got 12 bytes");
        assertThat(http.postJson("/v1/search", "{" + fields + "'[0,1]'}").body())
                .contains("an array of numbers, or the base64");
        assertThat(http.postJson("/v1/search", "{" + fields + "'AAAAAAAAwH8='}").body())
                .contains("vector[1]");
    }

    private static void rememberFields(String namespace, String id, String fields) throws IOException {
        postFields(
                "remember",
                "'namespace':'%s','id':'%s','request_id':'%2$s','text':'t'%s".formatted(namespace, id, fields));
    }

    private static JsonNode postFields(String operation, String fields) throws IOException {
        SocketClient.Response response = http.postJson("/v1/" + operation, "{" + fields + "}");
        assertThat(response.status()).as(response.body()).isEqualTo(200);
        return response.parseJson();
    }

    private static List<Object> extractIds(Object reply) {
        return ((List<?>) getElement(reply, 2))
                .stream().map(memory -> getElement(memory, 0)).toList();
    }
}
