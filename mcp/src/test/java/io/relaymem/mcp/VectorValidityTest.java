package io.relaymem.mcp;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Limits;
import io.relaymem.client.Change;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.config.SettingsChange;
import io.relaymem.mcp.embedding.Embedder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A score is reported only for vectors that represent the query and the memory's current text. */
class VectorValidityTest extends SharedNamespaceFixture {
    private static final String UNRELATED_TEXT = "The user plays the violin.";

    @AutoClose
    private McpAgent agent;

    @BeforeAll
    void connectAgent() {
        agent = McpAgent.connect(cluster, NAMESPACE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void textThatAnotherClientChangedMatchesOnlyByItsNewWords(boolean hasFingerprint) throws IOException {
        rememberTexts(agent, UNRELATED_TEXT);
        agent.callTool("remember", "{'id':'m1','text':'The user lives in Paris.'}");
        if (!hasFingerprint) {
            removeFingerprint("m1");
        }
        String oldQuery = "{'query':'The user lives in Paris.','limit':1}";
        assertThat(agent.callTool("recall", oldQuery).at("/memories/0/score").asDouble())
                .isGreaterThan(0.999);

        applyChanges(Change.update("m1").withText("Allergic to peanuts."));

        JsonNode result = agent.callTool("recall", oldQuery);
        assertThat(result.findValuesAsText("text")).containsExactly(UNRELATED_TEXT);
        // Without a word that matches, the outdated vector ranks first, and fills the limit of the first search.
        JsonNode widened = agent.callTool("recall", "{'query':'lives in Paris','limit':1}");
        assertThat(widened.findValuesAsText("text")).containsExactly(UNRELATED_TEXT);
        assertThat(widened.get("warning").asText()).contains(": 1.", "--reindex");
        assertFirstIsWordMatch("{'query':'Peanuts'}", "Allergic to peanuts.");
    }

    @ParameterizedTest
    @ValueSource(strings = {"float16", "int8"})
    void roundedVectorsStayValid(String vectorType) throws IOException {
        try (RelaymemClient client = RelaymemClient.connect(cluster.getNode(1).formatRespAddress())) {
            changeVectorType(vectorType);
            agent.callTool("remember", "{'id':'m1','text':'likes tea'}");
            assertThat(agent.recallTexts("{'query':'enjoys coffee'}")).containsExactly("likes tea");

            // Only a server that starts after the change knows the type.
            SemanticMemory restarted = new SemanticMemory(client, NAMESPACE, Embedder.loadLocalModel(64));
            applyChanges(restarted.createVectorUpdate(
                    getMemory("m1"), restarted.embedder().embedText("likes tea")));
            assertThat(restarted
                            .tags()
                            .classifyVector(restarted
                                    .runQuery(Query.get("m1"))
                                    .memories()
                                    .getFirst()))
                    .isEqualTo(EmbeddingTags.VectorState.CURRENT);
        } finally {
            changeVectorType("float32");
        }
    }

    private void changeVectorType(String vectorType) {
        cluster.changeSettings(new SettingsChange(null, null, vectorType, null));
        Polling.waitUntil(
                "the type on all nodes",
                Duration.ofMinutes(1),
                () -> cluster.getStatuses().stream()
                        .allMatch(status -> status.getVectorType().equals(vectorType)));
    }

    @Test
    void vectorThatAnotherClientReplacedGetsNoScore() throws IOException {
        agent.callTool("remember", "{'id':'m1','text':'likes tea'}");
        applyChanges(Change.update("m1").withVector(createApplicationVector()));

        assertThat(agent.recallTexts("{'query':'enjoys coffee'}")).isEmpty();
        assertFirstIsWordMatch("{'query':'tea'}", "likes tea");
    }

    @ParameterizedTest
    @CsvSource({
        "讨厌芹菜, 讨厌榴莲, 2",
        "The user said that she hates 芹, The user said that she hates 榴, 3",
        "The user asked what to do with がき, The user asked what to do with かぎ, 3",
        "Любит чай, Боится собак, 1",
        "ชอบกาแฟ, กลัวสุนัข, 1",
        "Tôi không ăn cá, Tôi không ăn cà, 2",
        "Cá kho, Cà kho, 2",
        "Tôi thích dưa, Tôi thích dừa, 2"
    })
    void unreadableTextsMatchOnlyByTheirWords(String first, String second, int wordMatchCount) throws IOException {
        rememberTexts(agent, first, UNRELATED_TEXT);
        JsonNode result = agent.callTool("remember", "{'text':'" + second + "'}");

        assertFirstIsWordMatch("{'query':'" + first + "'}", first);
        JsonNode recall = agent.callTool("recall", "{'query':'" + second + "'}");
        assertThat(recall.findValues("score")).isEmpty();
        assertThat(recall.findValuesAsText("text"))
                .isEqualTo(List.of(second, first, UNRELATED_TEXT).subList(0, wordMatchCount));
        assertFirstIsWordMatch("{'query':'" + second + "'}", second);
        assertThat(agent.recallTexts("{'query':'music'}")).containsExactly(UNRELATED_TEXT);
        assertThat(result.get("warning").asText()).contains("only by its words");
    }

    @Test
    void capitalizedSyllablesThatDifferInToneDoNotMatch() throws IOException {
        rememberTexts(agent, "Bàn laptop");

        assertThat(agent.callTool("recall", "{'query':'Bán laptop'}")
                        .at("/memories/0/score")
                        .asDouble())
                .isLessThan(0.999);
    }

    @Test
    void textWithTheToneOfTheQueryComesFirst() throws IOException {
        rememberTexts(agent, "Bàn laptop Dell", "Bán laptop Dell", "Seán is vegan");

        for (String text : List.of("Bàn laptop Dell", "Bán laptop Dell")) {
            assertThat(agent.recallTexts("{'query':'" + text + "'}")).startsWith(text);
        }
        assertThat(agent.recallTexts("{'query':'Sean'}")).startsWith("Seán is vegan");
    }

    @ParameterizedTest
    @CsvSource({
        "Léa can drive, Lea can drive, false",
        "Le\u0301a can drive, Lea can drive, false",
        "tea ≠ coffee, tea = coffee, false",
        "tea =\u0338 coffee, tea = coffee, false",
        "tea ≪\u0338 coffee, tea ≪ coffee, false",
        "Cá kho, Ca kho, false",
        "Léa can drive a large truck, Lea can drive a large truck, true",
        "The café isn’t open, The cafe isn’t open, true",
        "likes tea, likes tea, true"
    })
    void vectorOfAnEarlierReleaseGetsAScoreOnlyIfItsEmbeddingIsUnchanged(
            String text, String earlierModelInput, boolean hasScore) throws IOException {
        agent.callTool("remember", "{'id':'m1','text':'" + earlierModelInput + "'}");
        applyChanges(Change.update("m1").withText(text));
        writePlainTextHash("m1");

        JsonNode result = agent.callTool("recall", "{'query':'music'}");

        assertThat(result.findValues("score")).hasSize(hasScore ? 1 : 0);
        assertThat(result.path("warning").asText().contains("--reindex")).isNotEqualTo(hasScore);
    }

    @Test
    void englishTextWithAnAccentedNameGetsAVector() throws IOException {
        rememberTexts(agent, "Seán is vegan", "Visit São Paulo");

        assertThat(agent.recallTexts("{'query':'Who does not eat meat?'}"))
                .containsExactly("Seán is vegan", "Visit São Paulo");
    }

    @Test
    void editBehindManyNewerMemoriesIsFound() throws IOException {
        agent.callTool("remember", "{'id':'m1','text':'Parks on the third floor'}");
        applyChanges(Change.update("m1").withText("Allergic to penicillin"));
        rememberTexts(
                agent,
                IntStream.range(0, 101).mapToObj(i -> "Took medicine " + i).toArray(String[]::new));

        assertFirstIsWordMatch("{'query':'penicillin'}", "Allergic to penicillin");
    }

    @Test
    void identifierOutranksASimilarMeaning() throws IOException {
        rememberTexts(agent, "Order ORD-48213 is waiting at customs", "Order ORD-51877 was cancelled");

        assertThat(agent.recallTexts("{'query':'What happened to order ORD-48213?'}"))
                .containsExactly("Order ORD-48213 is waiting at customs", "Order ORD-51877 was cancelled");
    }

    @Test
    void memoryWithoutAVectorHasTheRankOfItsKeywords() throws IOException {
        rememberTexts(agent, "Allergic to peanuts", UNRELATED_TEXT);
        applyChanges(Change.remember("m1", "Sells peanuts at the stadium"), Change.remember("m2", "Owns a bicycle"));

        assertThat(agent.recallTexts("{'query':'allergic to peanuts'}"))
                .containsExactly("Allergic to peanuts", "Sells peanuts at the stadium", UNRELATED_TEXT);
    }

    @Test
    void negatedSymbolDiffersFromItsOpposite() throws IOException {
        rememberTexts(agent, "a ≠ b");

        assertThat(agent.callTool("recall", "{'query':'a = b'}")
                        .at("/memories/0/score")
                        .asDouble())
                .isLessThan(0.999);
    }

    @Test
    void decomposedNegationIsEmbeddedLikeTheComposedOne() {
        Embedder embedder = Embedder.loadLocalModel(64);

        assertThat(embedder.embedText("a =\u0338 b, c ∈\u0338 d")).isEqualTo(embedder.embedText("a ≠ b, c ∉ d"));
    }

    @ParameterizedTest
    @CsvSource({"⩽, \u0338", "⟹, \u0338", "=, \u0337", "=, \u20d2"})
    void negationWithoutAComposedFormIsEmbeddedWithTheWordNot(String symbol, String overlay) {
        Embedder embedder = Embedder.loadLocalModel(64);

        assertThat(embedder.embedText("dose " + symbol + overlay + " limit"))
                .isNotEqualTo(embedder.embedText("dose " + symbol + " limit"))
                .isEqualTo(embedder.embedText("dose not " + symbol + " limit"));
    }

    @Test
    void refusedLongTextIsSplitAndAFailedTruncationCheckIsAnError() throws IOException {
        try (MockEmbeddingEndpoint endpoint = new MockEmbeddingEndpoint();
                McpAgent other = McpAgent.connect(cluster, NAMESPACE, endpoint.listOptions())) {
            String prefix = "a ".repeat(MockEmbeddingEndpoint.MAX_INPUT_LENGTH);
            endpoint.setInterceptor(text -> text.endsWith(".") ? new MockEmbeddingEndpoint.Refusal(503, null) : null);
            other.assertToolError("remember", "{'text':'" + prefix + "'}", "503");

            endpoint.setInterceptor(text -> text.length() > 400 ? new MockEmbeddingEndpoint.Refusal(400, null) : null);
            assertEndCounts(other, prefix + "b ".repeat(50), prefix + "c ".repeat(50));
        }
    }

    @Test
    void wordMatchesObeyTagsAndFilters() throws IOException {
        agent.callTool("remember", "{'text':'Ann 讨厌榴莲','tags':['a'],'metadata':{'n':1}}");
        agent.callTool("remember", "{'text':'Ann 喜欢榴莲','tags':['b'],'metadata':{'n':2}}");

        for (String query : List.of("榴莲", "ann")) {
            for (String selection :
                    List.of("'tags':['a']", "'filter':{'tags':{'none':['b']}}", "'filter':{'metadata':{'n':1}}")) {
                assertThat(agent.recallTexts("{'query':'" + query + "'," + selection + "}"))
                        .containsExactly("Ann 讨厌榴莲");
            }
        }
    }

    @Test
    void emojiAreComparedByTheirNames() throws IOException {
        rememberTexts(agent, "Loves 🍕", "Loves 🐕", "Loves 🇩🇪", "Loves 🇯🇵");

        assertThat(agent.recallTexts("{'query':'pizza','limit':1}")).containsExactly("Loves 🍕");
        assertThat(agent.recallTexts("{'query':'🐶','limit':1}")).containsExactly("Loves 🐕");
        assertThat(agent.recallTexts("{'query':'Tokyo','limit':1}")).containsExactly("Loves 🇯🇵");
    }

    @Test
    void endOfALongTextOrQueryCounts() throws IOException {
        String prefix = "The meeting notes cover the budget and the schedule. ".repeat(15);
        assertEndCounts(agent, prefix + "The user has a beagle.", prefix + "The user is allergic to peanuts.");

        assertThat(agent.recallTexts("{'query':'peanut allergy'}").getFirst()).endsWith("peanuts.");
        assertThat(agent.recallTexts("{'query':'dog'}").getFirst()).endsWith("beagle.");
    }

    @Test
    void endCountsAlthoughTheEndpointTruncatesSilently() throws IOException {
        try (MockEmbeddingEndpoint endpoint = new MockEmbeddingEndpoint();
                McpAgent other = McpAgent.connect(cluster, NAMESPACE, endpoint.listOptions())) {
            String prefix = "a ".repeat(MockEmbeddingEndpoint.MAX_INPUT_LENGTH);
            assertEndCounts(other, prefix + "b ".repeat(50), prefix + "c ".repeat(50));
        }
    }

    @Test
    void textsWithoutWordBoundariesAndFullTagSetsAreFound() throws IOException {
        List<String> tags = IntStream.range(1, Limits.MAX_TAG_COUNT)
                .mapToObj(i -> "'t" + i + "'")
                .toList();
        for (String text :
                List.of("x".repeat(Limits.MAX_TEXT_BYTES), "?".repeat(300), " ".repeat(3_000) + "tea ".repeat(200))) {
            agent.callTool("remember", "{'text':'" + text + "','tags':" + tags + "}");

            assertThat(agent.recallTexts("{'query':'" + text + "','limit':1}")).containsExactly(text);
        }
    }

    private static void assertEndCounts(McpAgent caller, String first, String second) throws IOException {
        rememberTexts(caller, first, second);

        assertThat(caller.recallTexts("{'query':'" + first + "'}")).containsExactly(first, second);
        assertThat(caller.recallTexts("{'query':'" + second + "'}")).containsExactly(second, first);
    }

    private void assertFirstIsWordMatch(String arguments, String expectedText) throws IOException {
        JsonNode first = agent.callTool("recall", arguments).at("/memories/0");
        assertThat(first.path("text").asText()).isEqualTo(expectedText);
        assertThat(first.path("match").asText()).isEqualTo("words");
        assertThat(first.has("score")).isFalse();
    }

    private static void rememberTexts(McpAgent caller, String... texts) throws IOException {
        for (String text : texts) {
            caller.callTool("remember", "{'text':'" + text + "'}");
        }
    }
}
