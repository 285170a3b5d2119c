package io.relaymem.server;

import static io.relaymem.server.testing.SocketClient.getElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RequestIds;
import io.relaymem.server.testing.SocketClient;
import java.io.IOException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests {@code metadata_patch} over both protocols. */
class MetadataPatchTest extends SingleNodeTestBase {
    private static SocketClient http;
    private static SocketClient resp;

    @BeforeAll
    static void connectClients() throws IOException {
        http = cluster.connectHttp(1);
        resp = cluster.connectResp(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            null                        | {'a':1,'b':null}           | {'a':1}
            {'a':1.0,'b':2,'c':3}       | {'d':4e0, 'b':'x'}         | {'a':1.0,'b':'x','c':3,'d':4e0}
            {'a':1,'b':2}               | {'a':null,'b':null}        | {}
            {'a':null}                  | {}                         | {'a':null}
            {'a':{'b':1,'c':2},'d':3}   | {'a':{'b':null,'e':[null]}} | {'a':{'c':2,'e':[null]},'d':3}
            {'a':[{'b':1}]}             | {'a':{'c':{'d':null}}}     | {'a':{'c':{}}}
            {'a':{'b':1}}               | {'a':[2]}                  | {'a':[2]}
            {'é':'}','n':1}             | {'\\u00e9':'null'}         | {'é':'null','n':1}
            """)
    void patchesMetadata(String stored, String patch, String expected) throws IOException {
        for (boolean usesHttp : new boolean[] {false, true}) {
            sendWrite("remember", "'id':'m','text':'kept','metadata':" + stored);
            if (usesHttp) {
                sendWrite("update", "'id':'m','metadata_patch':" + patch);
            } else {
                resp.callCommand(
                        "MEM.UPDATE",
                        "u",
                        "m",
                        "REQID",
                        RequestIds.generateId(),
                        "METAPATCH",
                        patch.replace('\'', '"'));
            }

            assertThat(getMetadata()).isEqualTo(expected.replace('\'', '"'));
            assertThat(getElement(resp.callInline("MEM.GET u m"), 2, 0, 2)).isEqualTo("kept");
        }
    }

    @Test
    void batchWithATooLargeResultChangesNothingAndCanBeRetried() throws IOException {
        String update = "{'op':'update','id':'m','metadata_patch':{'%s':'" + "x".repeat(6_000) + "'}}";
        String batch = "{'namespace':'u','request_id':'large','operations':[%s,%s]}"
                .formatted(update.formatted("b"), update.formatted("c"));
        sendWrite("remember", "'id':'m','text':'','metadata':{'a':'" + "x".repeat(6_000) + "'}");

        assertThat(http.postJson("/v1/batch", batch).body())
                .contains(
                        "TOO_LARGE",
                        "operations[1]: the metadata after metadata_patch exceeds the limit of 16384 bytes");
        assertThat(getMetadata()).doesNotContain("b");

        sendWrite("update", "'id':'m','metadata_patch':{'a':null}");
        assertThat(http.postJson("/v1/batch", batch).status()).isEqualTo(200);
        assertThat(getMetadata().replace("x", "")).isEqualTo("{\"b\":\"\",\"c\":\"\"}");
    }

    private static String getMetadata() throws IOException {
        return (String) getElement(resp.callInline("MEM.GET u m"), 2, 0, 4);
    }

    private static void sendWrite(String operation, String fields) throws IOException {
        SocketClient.Response response = http.postJson(
                "/v1/" + operation,
                "{'namespace':'u','request_id':'%s',%s}".formatted(RequestIds.generateId(), fields));
        assertThat(response.status()).as(response.body()).isEqualTo(200);
    }
}
