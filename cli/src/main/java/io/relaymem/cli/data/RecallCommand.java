package io.relaymem.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.client.Count;
import io.relaymem.client.Memory;
import io.relaymem.client.MemoryJson;
import io.relaymem.client.Query;
import io.relaymem.client.Recall;
import io.relaymem.client.RelaymemClient;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code relaymem recall}. */
@SuppressWarnings("NullAway.Init")
@Command(name = "recall", description = "Gets, lists, searches or counts the memories of a namespace.")
public final class RecallCommand extends DataCommand {
    @Parameters(index = "0", paramLabel = "NAMESPACE", description = "The namespace to read.")
    private String namespace;

    @Parameters(index = "1", arity = "0..1", paramLabel = "ID", description = "Gets this memory instead of a list.")
    private @Nullable String id;

    @Option(
            names = "--vector",
            paramLabel = "NUMBERS",
            converter = VectorArgument.Converter.class,
            description = "Searches for the most similar memories.")
    private @Nullable VectorArgument vector;

    @Option(
            names = "--query",
            paramLabel = "TEXT",
            description = "Searches for these words. With --vector, fuses both rankings.")
    private @Nullable String text;

    @Option(names = "--min-score", paramLabel = "SCORE", description = "The lowest score of a search.")
    private @Nullable Double minScore;

    @Option(
            names = "--approximate",
            description = "Lets a search by vector miss some of the nearest memories, for speed.")
    private boolean approximate;

    @Option(names = "--tag", paramLabel = "TAG", description = "A required tag; repeat the option for several.")
    private String @Nullable [] tags;

    @Option(
            names = "--filter",
            paramLabel = "JSON",
            description =
                    "Conditions, such as {\"tags\":{\"any\":[\"a\",\"b\"]}, \"metadata\":{\"year\":{\"gte\":2020}}}.")
    private @Nullable String filter;

    @Option(names = "--limit", paramLabel = "COUNT", description = "The maximum number of memories (default: 10).")
    private @Nullable Integer limit;

    @Option(names = "--cursor", paramLabel = "CURSOR", description = "Continues a list.")
    private @Nullable String cursor;

    @Option(names = "--count", description = "Prints only the number of memories that the list has in all.")
    private boolean countOnly;

    @Option(names = "--json", description = "Prints one JSON object, with all fields, instead of text.")
    private boolean json;

    @Override
    void runCommand(RelaymemClient client) {
        Query query = createQuery();
        query = tags == null ? query : query.withTags(tags);
        query = filter == null ? query : query.withFilter(filter);
        query = limit == null ? query : query.withLimit(limit);
        query = cursor == null ? query : query.withCursor(cursor);
        query = minScore == null ? query : query.withMinScore(minScore);
        query = approximate ? query.withExact(false) : query;
        if (countOnly) {
            Count count = client.count(namespace, query);
            printLine(json ? JsonNodeFactory.instance.pojoNode(count) : count.count());
        } else if (json) {
            printLine(encodeRecall(client.recall(namespace, query.withAllFields())));
        } else {
            printText(client.recall(namespace, query));
        }
    }

    private Query createQuery() {
        if (Stream.of(id != null, vector != null || text != null, countOnly)
                        .filter(isGiven -> isGiven)
                        .count()
                > 1) {
            throw new IllegalArgumentException(
                    "at most one of ID, " + (text == null ? "--vector" : "--query") + " and --count is allowed");
        }
        if (id != null) {
            return Query.get(id);
        }
        if (text != null) {
            return vector == null ? Query.search(text) : Query.search(text, vector.components());
        }
        return vector == null ? Query.list() : Query.search(vector.components());
    }

    private static JsonNode encodeRecall(Recall recall) {
        ObjectNode report = JsonNodeFactory.instance
                .objectNode()
                .put("index", recall.index())
                .put("cursor", recall.cursor());
        report.putArray("memories")
                .addAll(recall.memories().stream().map(MemoryJson::encodeMemory).toList());
        return report;
    }

    private void printText(Recall recall) {
        recall.memories().forEach(memory -> printLine(formatMemory(memory)));
        if (recall.memories().isEmpty()) {
            command.commandLine()
                    .getErr()
                    .println(
                            id == null
                                    ? "no memory matches"
                                    : "no memory has this ID; --tag, --filter and --vector search");
        } else if (recall.cursor() != null) {
            command.commandLine().getErr().println("next page: --cursor " + recall.cursor());
        }
    }

    private static String formatMemory(Memory memory) {
        StringJoiner line = new StringJoiner("  ");
        if (memory.score() != null) {
            line.add(String.format(Locale.ROOT, "%.4f", memory.score()));
        }
        line.add(memory.id()).add(memory.text());
        if (!memory.tags().isEmpty()) {
            line.add(memory.tags().toString());
        }
        Optional.ofNullable(memory.metadata()).ifPresent(line::add);
        return line.toString();
    }
}
