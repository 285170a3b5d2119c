package io.relaymem.mcp.embedding;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Questions over one set of documents. A document answers a question if they share a label. */
public record RetrievalTask(List<Item> documents, List<Item> questions) {
    private static final Pattern TURN_ID = Pattern.compile("D\\d+:\\d+");
    private static final int UNANSWERABLE_CATEGORY = 5;

    /** A question or a document. */
    public record Item(String text, Set<String> labels) {
        boolean sharesLabel(Item other) {
            return !Collections.disjoint(labels, other.labels);
        }
    }

    /** Reads a LoCoMo conversation, with the facts that were extracted from it as the documents. */
    public static RetrievalTask readLocomoFacts(JsonNode sample) {
        return createLocomoTask(
                sample,
                sample.get("observation")
                        .valueStream()
                        .flatMap(JsonNode::valueStream)
                        .flatMap(JsonNode::valueStream)
                        .map(fact -> new Item(fact.get(0).asText(), extractTurnIds(fact.get(1))))
                        .toList());
    }

    /** Reads a LoCoMo conversation, with its turns as the documents. */
    public static RetrievalTask readLocomoTurns(JsonNode sample) {
        return createLocomoTask(
                sample,
                sample.get("conversation")
                        .valueStream()
                        .flatMap(JsonNode::valueStream)
                        .map(turn -> new Item(
                                turn.get("speaker").asText() + ": "
                                        + turn.get("text").asText(),
                                extractTurnIds(turn.get("dia_id"))))
                        .toList());
    }

    /** Reads a file in the SQuAD format, with all of its paragraphs as the documents. */
    static RetrievalTask readSquad(JsonNode file) {
        List<Item> documents = new ArrayList<>();
        List<Item> questions = new ArrayList<>();
        for (JsonNode paragraph : file.findParents("context")) {
            Set<String> labels = Set.of("paragraph " + documents.size());
            documents.add(new Item(paragraph.get("context").asText(), labels));
            paragraph.findValuesAsText("question").forEach(question -> questions.add(new Item(question, labels)));
        }
        return new RetrievalTask(documents, questions);
    }

    private static RetrievalTask createLocomoTask(JsonNode sample, List<Item> documents) {
        return new RetrievalTask(
                documents,
                sample.get("qa")
                        .valueStream()
                        .filter(question -> question.get("category").asInt() != UNANSWERABLE_CATEGORY)
                        .map(question ->
                                new Item(question.get("question").asText(), extractTurnIds(question.get("evidence"))))
                        .filter(question -> documents.stream().anyMatch(question::sharesLabel))
                        .toList());
    }

    private static Set<String> extractTurnIds(JsonNode evidence) {
        return TURN_ID.matcher(evidence.toString())
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toSet());
    }
}
