package io.relaymem.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.server.testing.Fuzzer;
import io.relaymem.server.testing.LogCapture;
import io.relaymem.server.testing.SocketClient;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Sends mutations of valid input to the client ports of a node. An unexpected exception would be logged as an error or be
 * fatal.
 */
class ParserFuzzTest extends SingleNodeTestBase {

    private static final String OPERATIONS =
            "[{'op':'update','id':'m','metadata':{'a':[1e9,null]}},{'op':'forget','id':'x'}]";
    private static final String FILTER =
            "{'tags':{'any':['a']},'created_at_ms':{'gt':1},'metadata':{'/a/0':{'lte':1.5e30},'b':'é'}}";
    private static final List<String> REQUESTS = List.of(
            "/v1/remember {'namespace':'u','id':'m','request_id':'#','text':'\\u00e9','tags':['a'],'vector':[0.5,-1e-3],'metadata':{'a':[7]},'ttl_ms':90000}",
            "/v1/batch {'namespace':'u','request_id':'#','operations':" + OPERATIONS + "}",
            "/v1/search {'namespace':'u','vector':[1,2],'k':3,'min_score':0.1,'with_vector':true,'filter':" + FILTER
                    + "}",
            "/v1/list {'namespace':'u','tags':['a'],'limit':1,'cursor':'AAAAAAAAAAFt'}",
            "/v1/namespaces {'prefix':'u','limit':5,'cursor':'a'}");
    private static final List<String> COMMANDS = List.of(
            "MEM.REMEMBER u m REQID # TEXT t TAG a VECTOR 12345678 META {'a':[7]} TTL 90000",
            "MEM.BATCH u REQID # " + OPERATIONS,
            "MEM.SEARCH u VALUES 2 0.5 -1e-3 K 3 MINSCORE 0.1 FULL FILTER " + FILTER,
            "MEM.LIST u TAG a LIMIT 1 CURSOR AAAAAAAAAAFt",
            "MEM.NAMESPACES u LIMIT 5 CURSOR a",
            "HELLO 3 AUTH default x SETNAME n",
            "COMMAND INFO mem.get",
            "CLUSTER KEYSLOT {u}");

    private final Fuzzer fuzzer = new Fuzzer();
    private final LogCapture log = new LogCapture();

    @AfterEach
    void checkLog() {
        log.close();
        assertThat(log.getMessages()).noneMatch(message -> message.startsWith("ERROR"));
    }

    @Test
    void answersEveryMutatedJsonBody() throws IOException {
        SocketClient client = cluster.connectHttp(1);
        Set<Integer> statuses = new HashSet<>();
        for (int round = 0; round < Fuzzer.ROUND_COUNT; round++) {
            String[] request = fuzzer.selectSample(REQUESTS).split(" ", 2);
            client.sendBytes(
                    formatRequest(request[0], fuzzer.mutateText(request[1])).getBytes(ISO_8859_1));
            SocketClient.Response response = client.readResponse();
            assertThat(response.parseJson().has(response.status() == 200 ? "index" : "error"))
                    .isTrue();
            statuses.add(response.status());
        }
        assertThat(statuses).contains(200, 400);
    }

    @Test
    void answersEveryMutatedCommandOnce() throws IOException {
        SocketClient client = cluster.connectResp(1);
        Set<Character> replyStarts = new HashSet<>();
        for (int round = 0; round < Fuzzer.ROUND_COUNT; round++) {
            Object[] arguments = Arrays.stream(
                            fuzzer.mutateText(fuzzer.selectSample(COMMANDS)).split(" ", -1))
                    .map(argument -> argument.getBytes(ISO_8859_1))
                    .toArray();
            replyStarts.add(client.callCommand(arguments).toString().charAt(0));
        }
        assertThat(client.callInline("ECHO last")).isEqualTo("last");
        assertThat(replyStarts).contains('[', '-');
    }

    @Test
    void closesMutatedHttpStreams() throws IOException {
        String stream = formatRequest("/v1/list?a=%20", "{\"namespace\":\"u\"}")
                + "POST /v1/list HTTP/1.1\r\nHost: [::1]:1\r\nOrigin: http://[::1]:1\r\nExpect: 100-continue\r\n"
                + "Transfer-Encoding: chunked\r\n\r\n2;a=b\r\n{}\r\n0\r\nTrailer: t\r\n\r\n";
        assertThat(fuzzer.sendMutatedStreams(cluster.getAddress(1).httpPort(), stream))
                .allMatch(reply -> reply.startsWith("HTTP/1.1 "))
                .anyMatch(reply -> reply.contains("malformed"));
    }

    @Test
    void closesMutatedRespStreams() throws IOException {
        String stream = "*3\r\n$7\r\nMEM.GET\r\n$1\r\nu\r\n$1\r\nm\r\nECHO \"a\\x41\" 'b'\r\n";
        assertThat(fuzzer.sendMutatedStreams(cluster.getAddress(1).respPort(), stream))
                .allMatch(reply -> reply.endsWith("\r\n"))
                .anyMatch(reply -> reply.contains("protocol error"));
    }

    private static String formatRequest(String path, String body) {
        return "POST " + path + " HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }
}
