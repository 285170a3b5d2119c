package io.relaymem.mcp;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedFactTest extends SharedNamespaceFixture {
    @AutoClose
    private McpAgent agent;

    @BeforeAll
    void connectAgent() {
        agent = McpAgent.connect(cluster, NAMESPACE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ",'id':'m1'"})
    void repeatKeepsTagsMetadataAndPermanence(String idArgument) throws IOException {
        Memory first = rememberFact(idArgument + ",'tags':['food'],'metadata':{'source':'chat'}");

        for (String repeat : new String[] {"", ",'ttl_seconds':60", ",'tags':[],'metadata':{}"}) {
            assertThat(rememberFact(idArgument + repeat))
                    .usingRecursiveComparison()
                    .ignoringFields("version", "updatedAt")
                    .isEqualTo(first);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"likes tea", "讨厌芹菜"})
    void repeatIsFoundUnderAnotherId(String text) throws IOException {
        agent.callTool("remember", "{'id':'other','text':'" + text + "'}");
        agent.callTool("remember", "{'text':'" + text + "'}");

        assertThat(listMemories()).hasSize(1);
    }

    @Test
    void repeatIsFoundInAMemoryThatAnotherClientHasEdited() throws IOException {
        for (int i = 0; i < 12; i++) {
            agent.callTool("remember", "{'text':'likes tea number " + i + "'}");
        }
        agent.callTool("remember", "{'id':'edited','text':'The train leaves on Monday'}");
        applyChanges(Change.update("edited").withText("likes tea"));

        assertThat(agent.callTool("remember", "{'text':'likes tea'}").path("id").asText())
                .isEqualTo("edited");
    }

    @Test
    void repeatAddsTagsAndMetadataAndReportsAReplacedValue() throws IOException {
        Memory first = rememberFact(",'tags':['a'],'metadata':{'o':{'x':1.50},'list':[1,2],'rank':1}");

        JsonNode result = agent.callTool(
                "remember", "{'text':'likes tea','tags':['b'],'metadata':{'o':{'y':2},'list':[2,3],'rank':2}}");

        assertThat(getMemory(first.id()).tags()).contains("a", "b");
        assertThat(getMemory(first.id()).metadata().replace('"', '\''))
                .isEqualTo("{'o':{'x':1.50,'y':2},'list':[1,2,3],'rank':2}");
        assertThat(result.get("warning").asText()).isEqualTo("The previous value of metadata/rank was 1.");
    }

    @Test
    void repeatKeepsTheLongerLifetime() throws IOException {
        Memory first = rememberFact(",'ttl_seconds':3600,'tags':['a'],'metadata':{'n':1}");
        Instant expiresAt = first.expiresAt();

        assertThat(rememberFact(",'ttl_seconds':60").expiresAt()).isEqualTo(expiresAt);
        assertThat(rememberFact(",'ttl_seconds':7200").expiresAt())
                .isAfterOrEqualTo(expiresAt.plus(Duration.ofHours(1)));
        Memory permanent = rememberFact("");
        assertThat(permanent.expiresAt()).isNull();
        assertThat(permanent)
                .usingRecursiveComparison()
                .ignoringFields("version", "updatedAt", "expiresAt")
                .isEqualTo(first);
    }

    @Test
    void repeatKeepsTheVectorAndTheTextThatAnApplicationWrote() throws IOException {
        String id = rememberFact("").id();
        applyChanges(Change.update(id).withVector(createApplicationVector()));
        assertThat(rememberFact("").vector()).isEqualTo(createApplicationVector());

        applyChanges(Change.update(id).withText("likes green tea"));
        rememberFact("");
        rememberFact("");

        assertThat(listMemories()).map(Memory::text).containsExactly("likes tea", "likes green tea");
    }

    @Test
    void concurrentRepeatsLoseNothing() throws Exception {
        try (McpAgent other = McpAgent.connect(cluster, NAMESPACE);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            for (int i = 0; i < 25; i++) {
                String arguments = "{'text':'likes tea','tags':['KEY'],'metadata':{'KEY':1}}";
                String otherArguments = arguments.replace("KEY", "b" + i);
                Future<JsonNode> otherCall = executor.submit(() -> other.callTool("remember", otherArguments));
                agent.callTool("remember", arguments.replace("KEY", "a" + i));
                otherCall.get();
            }
        }

        JsonNode memories = agent.callTool("recall", "{}").get("memories");
        assertThat(memories).hasSize(1);
        assertThat(memories.at("/0/tags")).hasSize(50);
        assertThat(memories.at("/0/metadata")).hasSize(50);
    }

    private Memory rememberFact(String furtherArguments) throws IOException {
        return getMemory(agent.callTool("remember", "{'text':'likes tea'" + furtherArguments + "}")
                .get("id")
                .asText());
    }
}
