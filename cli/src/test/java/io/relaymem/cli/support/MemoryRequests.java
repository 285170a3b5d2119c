package io.relaymem.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.AdminResponse;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.RequestIds;
import io.relaymem.cluster.LocalCluster;
import java.util.List;
import java.util.Optional;

/** HTTP requests whose exact answers a scenario asserts. They use a namespace that the background load does not. */
public final class MemoryRequests {
    public static final String NAMESPACE = "scenario";

    private final LocalCluster cluster;

    public MemoryRequests(LocalCluster cluster) {
        this.cluster = cluster;
    }

    public static ObjectNode createGet(String id) {
        return JsonNodeFactory.instance.objectNode().put("namespace", NAMESPACE).put("id", id);
    }

    public static ObjectNode createForget(String id) {
        return createGet(id).put("request_id", RequestIds.generateId());
    }

    public static ObjectNode createRemember(String id, String text) {
        return createForget(id).put("text", text);
    }

    public static List<String> listTexts(JsonNode recallReply) {
        return recallReply.required("memories").findValuesAsText("text");
    }

    public static void assertRetryableError(AdminResponse response) {
        assertThat(response.statusCode()).as(response.body()).isIn(429, 503, 504);
        assertThat(response.parseJson().at("/error/retryable").asBoolean())
                .as(response.body())
                .isTrue();
    }

    public AdminResponse sendOnce(int nodeId, String operation, JsonNode request) {
        return cluster.getAdmin(nodeId).post("/v1/" + operation, request.toString());
    }

    /** Repeats {@code request} after each retryable error, as a client does. */
    public JsonNode sendUntilSuccess(int nodeId, String operation, JsonNode request) {
        return Polling.waitForValue(operation + " " + request + " on node " + nodeId, ClusterFixture.TIMEOUT, () -> {
            AdminResponse response = sendOnce(nodeId, operation, request);
            if (response.statusCode() == 200) {
                return Optional.of(response.parseJson());
            }
            assertRetryableError(response);
            return Optional.empty();
        });
    }

    public JsonNode rememberText(String id, String text) {
        return sendUntilSuccess(cluster.waitForLeader(ClusterFixture.TIMEOUT), "remember", createRemember(id, text));
    }

    /** Asserts the first successful recall on each node; no {@code expectedTexts} means that the memory is absent. */
    public void assertRecallOnEveryNode(String id, String... expectedTexts) {
        for (int nodeId : cluster.getNodeIds()) {
            assertThat(listTexts(sendUntilSuccess(nodeId, "get", createGet(id))))
                    .as("memory %s on node %d", id, nodeId)
                    .containsExactly(expectedTexts);
        }
    }
}
