package io.relaymem.server;

import static io.relaymem.server.testing.SocketClient.formatPost;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.api.Limits;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.SocketClient.Response;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the HTTP port. */
class HttpProtocolTest extends SingleNodeTestBase {
    private static final String LIST_BODY = "{\"namespace\":\"u\"}";

    private SocketClient client;

    @BeforeEach
    void connectClient() throws IOException {
        client = cluster.connectHttp(1);
    }

    @Test
    void returnsEveryFieldAsWritten() throws IOException {
        String metadata = "{\"n\":123456789012345678901234567890,\"f\":1.10}";
        long index = client.postJson(
                        "/v1/remember",
                        "{'namespace':'fields','id':'m','request_id':'r','text':'😀\\n\\u0000',"
                                + "'tags':['a'],'vector':[0.3,0.4],'ttl_ms':600000,'if_version':0,'metadata':"
                                + metadata + "}")
                .parseJson()
                .get("index")
                .asLong();

        Response response = client.postJson("/v1/search", "{'namespace':'fields','vector':[1,0],'with_vector':true}");
        JsonNode memory = response.parseJson().at("/memories/0");
        assertThat(response.body())
                .contains(
                        metadata,
                        "\"vector\":[0.3,0.4]",
                        "\"score\":0.6000000,",
                        "\"tags\":[\"a\"]",
                        "\"cursor\":null");
        assertThat(memory.get("text").asText()).isEqualTo("😀\n\0");
        assertThat(memory.get("version").asLong()).isEqualTo(index);
        assertThat(memory.get("expires_at_ms").asLong())
                .isEqualTo(memory.get("created_at_ms").asLong() + 600_000);
    }

    @Test
    void treatsTheSameWriteOverRespAsARepeat() throws IOException {
        JsonNode first = client.postJson(
                        "/v1/remember",
                        "{'namespace':'retry','id':'m','request_id':'r','text':'t',"
                                + "'tags':['b','a'],'vector':[0.1,-0],'metadata':{ 'k': '\\u00e9' }}")
                .parseJson();
        SocketClient resp = cluster.connectResp(1);
        assertThat(resp.callInline(
                        "MEM.REMEMBER retry m REQID r TAG a TAG b VALUES 2 0.1 -0 TEXT t META '{\"k\":\"é\"}'"))
                .isEqualTo(
                        List.of(first.get("epoch").asLong(), first.get("index").asLong(), 1L));
        assertThat(resp.callInline("MEM.REMEMBER retry m REQID r TEXT other"))
                .asString()
                .startsWith("-ERR REQUEST_ID_CONFLICT");
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        client.sendText(formatPost("/v1/remember", "{'namespace':'pipe','id':'m','request_id':'1','text':'first'}")
                + formatPost("/v1/get", "{'namespace':'pipe','id':'m'}")
                + formatPost("/v1/get", "{")
                + formatPost("/v1/forget-all", "{'namespace':'pipe','request_id':'2'}")
                + formatPost("/v1/update", "{'namespace':'pipe','id':'m','request_id':'3'}", "Connection: close"));
        assertThat(client.readResponse().body()).contains("\"count\":1");
        assertThat(client.readResponse().body()).contains("first");
        assertError(client.readResponse(), 400, "INVALID_ARGUMENT");
        assertThat(client.readResponse().body()).contains("\"count\":1");
        assertError(client.readResponse(), 404, "NOT_FOUND");
        assertThat(client.isAtEndOfStream()).isTrue();
    }

    @Test
    void sendsAReplyLargerThanItsEncodingBuffer() throws IOException {
        for (int id = 0; id < 30; id++) {
            client.postJson(
                    "/v1/remember",
                    "{'namespace':'large','id':'%d','request_id':'%d','metadata':{'a':1},'text':'%s'}"
                            .formatted(id, id, "\\n".repeat(60_000)));
        }
        JsonNode memories = client.postJson("/v1/list", "{'namespace':'large','limit':100}")
                .parseJson()
                .get("memories");
        assertThat(memories.findValuesAsText("text")).hasSize(30).containsOnly("\n".repeat(60_000));
    }

    @Test
    void acceptsAChunkedBodyAfter100Continue() throws IOException {
        client.sendLines("POST /v1/list HTTP/1.1", "Expect: 100-continue", "Transfer-Encoding: chunked", "");
        assertThat(client.readResponse().status()).isEqualTo(100);
        client.sendLines("1", "{", Integer.toHexString(LIST_BODY.length() - 1), LIST_BODY.substring(1), "0", "");
        assertThat(client.readResponse().status()).isEqualTo(200);
    }

    @Test
    void refusesAnOversizedBody() throws IOException {
        assertError(client.postJson("/v1/list", " ".repeat(Limits.MAX_REQUEST_BYTES) + LIST_BODY), 413, "TOO_LARGE");
        assertThat(client.postJson("/v1/list", LIST_BODY).status()).isEqualTo(200);
        client.sendLines("POST /v1/list HTTP/1.1", "Expect: 100-continue", "Content-Length: 99999999999", "");
        assertError(client.readResponse(), 413, "TOO_LARGE");
        assertThat(client.isAtEndOfStream()).isTrue();
    }

    @Test
    void refusesAQueryStringInEveryPost() throws IOException {
        client.postJson("/v1/remember", "{'namespace':'query','id':'m','request_id':'1','text':'kept'}");
        assertError(
                client.postJson("/v1/forget?if_version=999", "{'namespace':'query','id':'m','request_id':'2'}"),
                400,
                "INVALID_ARGUMENT");
        assertError(client.postJson("/v1/count?tags=a", "{'namespace':'query'}"), 400, "INVALID_ARGUMENT");
        assertError(client.postJson("/v1/migration/start?dry_run=1", "{}"), 400, "INVALID_ARGUMENT");
        assertThat(client.postJson("/v1/get?", "{'namespace':'query','id':'m'}").body())
                .contains("kept");
    }

    @Test
    void refusesAnUnknownPathMethodOrProtocol() throws IOException {
        assertError(client.getPath("/v2/status"), 404, "NOT_FOUND");
        assertError(client.getPath("/v1/migration/start"), 405, "INVALID_ARGUMENT");
        client.sendLines("*1", "$4", "PING");
        assertError(client.readResponse(), 400, "INVALID_ARGUMENT");
    }

    @ParameterizedTest
    @CsvSource({
        "403, Host: 127.0.0.1:1, Origin: http://other.test",
        "403, Host: 127.0.0.1:1, Origin: http://127.0.0.1:2",
        "403, Host: 127.0.0.1:1, Origin: null",
        "403, Host: 127.0.0.1:1, Sec-Fetch-Site: same-site",
        "403, Host: rebound.test:1, Origin: http://rebound.test:1",
        "200, Host: localhost:1, Origin: http://localhost:1",
        "200, Host: [::1]:1, Sec-Fetch-Site: same-origin",
        "200, Host: 127.0.0.1, Content-Type: application/x-www-form-urlencoded"
    })
    void servesOnlyItsOwnOrigin(int expectedStatus, String hostHeader, String otherHeader) throws IOException {
        assertThat(client.postJson("/v1/list", LIST_BODY, hostHeader, otherHeader)
                        .status())
                .isEqualTo(expectedStatus);
    }

    @Test
    void requiresConsentToDeclareADiskCurrent() throws IOException {
        Response refusal = client.postJson("/v1/recovery/declare-current", "{'accept_data_loss':false}");
        assertError(refusal, 400, "INVALID_ARGUMENT");
        assertThat(refusal.body()).contains("accept_data_loss", "would be lost");
        assertThat(client.postJson("/v1/recovery/declare-current", "{'accept_data_loss':true}")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void servesTheStatusPageAndRequestMetrics() throws IOException {
        assertThat(client.getPath("/").headers()).contains("text/html", "default-src 'none'");
        assertThat(client.getPath("/dashboard/main.js").body()).contains("/v1/status");
        client.postJson("/v1/forget", "{'namespace':'metrics','id':'m','request_id':'r','if_version':7}");
        assertThat(client.getPath("/metrics").body())
                .contains(
                        "relaymem_requests_total{operation=\"forget\"} 1.0",
                        "relaymem_request_duration_seconds_bucket{operation=\"forget\",le=\"+Inf\"} 1",
                        "relaymem_errors_total{code=\"VERSION_MISMATCH\"} 1.0",
                        "relaymem_replica_events_total{event=\"sealed\"} 0.0");
    }

    @ParameterizedTest
    @CsvSource({"200, http://127.0.0.1:1/metrics?a=b", "200, HTTP://localhost", "403, http://rebound.test/metrics"})
    void acceptsAUrlAsTheTarget(int expectedStatus, String target) throws IOException {
        assertThat(client.getPath(target).status()).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @CsvSource({"/health", "/v1/status", "/metrics"})
    void forbidsCachingItsState(String path) throws IOException {
        assertThat(client.getPath(path).headers()).containsIgnoringCase("Cache-Control: no-store");
    }

    @Test
    void ignoresEmptyLinesBetweenRequests() throws IOException {
        client.sendText((formatPost("/v1/list", LIST_BODY) + "\r\n").repeat(2));
        client.shutDownOutput();
        assertThat(client.readResponse().status()).isEqualTo(200);
        assertThat(client.readResponse().status()).isEqualTo(200);
        assertThat(client.isAtEndOfStream()).isTrue();
    }

    @Test
    void answersDataRequestsPipelinedBehindOperatorRequests() throws IOException {
        client.sendText(("GET /v1/status HTTP/1.1\r\n\r\n" + formatPost("/v1/list", LIST_BODY)).repeat(100));
        for (int round = 0; round < 100; round++) {
            assertThat(client.readResponse().body()).contains("view_version");
            assertThat(client.readResponse().body()).contains("memories");
        }
    }

    private static void assertError(Response response, int expectedStatus, String expectedCode) throws IOException {
        assertThat(response.status()).as(response.body()).isEqualTo(expectedStatus);
        assertThat(response.parseJson().at("/error/code").asText()).isEqualTo(expectedCode);
    }
}
