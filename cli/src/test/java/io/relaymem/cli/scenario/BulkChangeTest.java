package io.relaymem.cli.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.api.RequestIds;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.LocalCluster;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Pages under writes, forgets by filter and gives times, over HTTP and RESP on real nodes. */
class BulkChangeTest {
    private static final int NODE_COUNT = 3;
    private static final List<String> IDS =
            IntStream.range(0, 30).mapToObj(i -> "m" + i).toList();

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LocalCluster cluster;
    private MemoryRequests requests;
    private int requestCount;

    @Test
    void pagingForgettingAndGivenTimesAreExactOnEveryNodeAndAfterARestart() {
        cluster = fixture.startCluster(ClusterOptions.builder().nodeCount(NODE_COUNT));
        requests = new MemoryRequests(cluster);
        IntStream.range(0, IDS.size()).forEach(this::rememberMemory);

        assertThat(updateWhilePaging()).isEqualTo(IDS.reversed());
        checkEmptyConditionsAreRefused();
        checkForgetByFilterAppliesOnce();
        checkGivenTimes();
    }

    private List<String> updateWhilePaging() {
        ObjectNode list = createRecall("{'limit':4,'tags':['a'],'filter':{'metadata':{'n':{'gte':0}}}}");
        List<String> visitedIds = new ArrayList<>();
        do {
            JsonNode page = sendRequest("list", list);
            for (String id : page.findValuesAsText("id")) {
                visitedIds.add(id);
                // The second id is at the opposite end of the list.
                for (String updatedId : List.of(id, IDS.reversed().get(IDS.indexOf(id)), id)) {
                    sendRequest("update", createWrite("{'text':'updated'}").put("id", updatedId));
                }
            }
            list.set("cursor", page.required("cursor"));
        } while (list.hasNonNull("cursor") && visitedIds.size() <= IDS.size());
        return visitedIds;
    }

    private void checkEmptyConditionsAreRefused() {
        for (String fields : List.of("{'filter':{}}", "{'filter':null}", "{'tags':[]}", "{'filters':{}}")) {
            assertThat(requests.sendOnce(1, "forget-all", createWrite(fields)).body())
                    .contains("INVALID_ARGUMENT");
        }
        assertThat(requests.sendOnce(1, "forget-all?tags=b", createWrite("{}")).body())
                .contains("INVALID_ARGUMENT");
        assertThat(runRespWrite("MEM.FORGETALL scenario FILTER {} REQID empty").getFirst())
                .contains("INVALID_ARGUMENT filter");
        assertThat(countMemories()).isEqualTo(IDS.size());
    }

    private void checkForgetByFilterAppliesOnce() {
        ObjectNode forget = createWrite("{'tags':['a'],'filter':{'metadata':{'n':{'lt':20,'gte':10}}}}");
        JsonNode result = sendRequest("forget-all", forget);
        assertThat(result.required("count").asInt()).isEqualTo(10);
        rememberMemory(15);
        cluster.getNodeIds().forEach(cluster::killNodes);
        cluster.getNodeIds().forEach(cluster::startNode);
        cluster.waitUntilServing(ClusterFixture.TIMEOUT);

        assertThat(sendRequest("forget-all", forget)).isEqualTo(result);
        String command =
                "MEM.FORGETALL scenario REQID " + forget.required("request_id").asText();
        assertThat(runRespWrite(command + " FILTER {'metadata':{'n':{'gte':10,'lt':20}},'tags':{'all':['a']}}"))
                .containsExactly(
                        result.required("epoch").asText(),
                        result.required("index").asText(),
                        "10");
        for (String otherOptions : List.of("", " TAG a")) {
            assertThat(runRespWrite(command + otherOptions).getFirst()).contains("REQUEST_ID_CONFLICT");
        }
        for (int i = 0; i < NODE_COUNT; i++) {
            assertThat(sendRequest("list", createRecall("{'limit':100}")).findValuesAsText("id"))
                    .containsExactlyInAnyOrderElementsOf(
                            IDS.stream().filter(id -> !id.matches("m1[^5]")).toList());
        }
    }

    private void checkGivenTimes() {
        String times = "'created_at_ms':1577836800000,'updated_at_ms':0,'expires_at_ms':32503680000000";
        sendRequest("remember", createWrite("{'id':'http','text':''," + times + "}"));
        sendRequest("batch", createWrite("{'operations':[{'op':'remember','id':'m0','text':''," + times + "}]}"));
        runRespWrite(
                "MEM.REMEMBER scenario resp REQID times TEXT t CREATEDAT 1577836800000 UPDATEDAT 0 EXPIRESAT 32503680000000");

        for (String id : List.of("http", "m0", "resp")) {
            assertThat(sendRequest("get", MemoryRequests.createGet(id)).toString())
                    .contains(times.replace('\'', '"'));
        }
    }

    private void rememberMemory(int number) {
        sendRequest(
                "remember",
                createWrite("{'text':'','tags':['a'],'metadata':{'n':" + number + "}}")
                        .put("id", IDS.get(number)));
    }

    private int countMemories() {
        return sendRequest("count", createRecall("{}")).required("count").asInt();
    }

    /** Sends each request to the next node. */
    private JsonNode sendRequest(String operation, JsonNode request) {
        return requests.sendUntilSuccess(1 + requestCount++ % NODE_COUNT, operation, request);
    }

    private List<String> runRespWrite(String command) {
        return ProgramResult.runRedisCli(
                cluster.getNode(cluster.waitForLeader(ClusterFixture.TIMEOUT)),
                command.replace('\'', '"').split(" ", -1));
    }

    private static ObjectNode createWrite(String fields) {
        return createRecall(fields).put("request_id", RequestIds.generateId());
    }

    /** {@code fields} is a JSON object with single quotes. */
    private static ObjectNode createRecall(String fields) {
        try {
            return ((ObjectNode) JsonFiles.MAPPER.readTree(fields.replace('\'', '"')))
                    .put("namespace", MemoryRequests.NAMESPACE);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
