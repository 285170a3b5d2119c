package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.Limits;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteResult;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.MemoryFilter;
import io.relaymem.client.Query;
import io.relaymem.client.Recall;
import io.relaymem.client.RelaymemClient;
import io.relaymem.mcp.embedding.Embedder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One namespace whose vectors are embeddings of the texts. Each such memory has a tag that names the model, and a search
 * requires that tag, so it never compares vectors from different models.
 */
final class SemanticMemory {
    private static final String MODEL_TAG_PREFIX = "embedding:";
    private static final int REINDEX_PAGE_SIZE = 100;

    /** The tokenizer drops all other characters, and the model fails on a text without tokens. */
    private static final Pattern VISIBLE_CHARACTER = Pattern.compile("[^\\p{C}\\p{Z}\\p{M}\\x{FFFD}]");

    private final RelaymemClient client;
    private final String namespace;
    private final Embedder embedder;
    private final String modelTag;

    SemanticMemory(RelaymemClient client, String namespace, Embedder embedder) {
        this.client = client;
        this.namespace = namespace;
        this.embedder = embedder;
        this.modelTag = MODEL_TAG_PREFIX + embedder.getName();
    }

    static boolean isBlank(String text) {
        return !VISIBLE_CHARACTER.matcher(text).find();
    }

    static List<String> removeModelTags(List<String> tags) {
        return tags.stream().filter(tag -> !tag.startsWith(MODEL_TAG_PREFIX)).toList();
    }

    /** Sets the tags of {@code change}, and the embedding of {@code text}. */
    Change addEmbedding(Change change, String text, List<String> tags) {
        return change.withTags(addModelTag(tags)).withVector(embedText("text", text));
    }

    Query createSearch(String query, List<String> tags) {
        return Query.search(embedText("query", query)).withTags(addModelTag(tags));
    }

    WriteResult applyChange(Change change) {
        return client.write(namespace, change);
    }

    Recall runQuery(Query query) {
        return client.recall(namespace, query);
    }

    /** Returns the number of memories that a search cannot find, because this model has not embedded them. */
    long countUnsearchable() {
        return client.count(namespace, listUnsearchable()).count();
    }

    /** Embeds the unsearchable memories, oldest first, so that they keep their order. Returns how many it changed. */
    long reindexMemories(LongConsumer onProgress) {
        List<String> ids = new ArrayList<>();
        String cursor = null;
        do {
            Recall page =
                    runQuery(listUnsearchable().withLimit(REINDEX_PAGE_SIZE).withCursor(cursor));
            page.memories().forEach(memory -> ids.add(memory.id()));
            cursor = page.cursor();
        } while (cursor != null);
        long changedCount = 0;
        for (String id : ids.reversed()) {
            if (client.get(namespace, id).filter(this::tryReindex).isPresent()) {
                onProgress.accept(++changedCount);
            }
        }
        return changedCount;
    }

    /** Skips a memory that has a blank text or no room for the model's tag, or that another client has just changed. */
    private boolean tryReindex(Memory memory) {
        List<String> tags = removeModelTags(memory.tags());
        if (isBlank(memory.text()) || tags.size() == Limits.MAX_TAG_COUNT) {
            return false;
        }
        try {
            applyChange(addEmbedding(Change.update(memory.id()), memory.text(), tags)
                    .ifVersion(memory.version()));
            return true;
        } catch (RequestException e) {
            if (e.getCode() == ErrorCode.VERSION_MISMATCH || e.getCode() == ErrorCode.NOT_FOUND) {
                return false;
            }
            throw e;
        }
    }

    private Query listUnsearchable() {
        return Query.list().withFilter(new MemoryFilter().withoutTags(modelTag));
    }

    private float[] embedText(String field, String text) {
        if (isBlank(text)) {
            throw RequestErrors.createInvalid(field + " must not be blank");
        }
        if (text.getBytes(UTF_8).length > Limits.MAX_TEXT_BYTES) {
            throw RequestErrors.createTooLarge(field, Limits.MAX_TEXT_BYTES, "bytes");
        }
        return embedder.embedText(text);
    }

    private String[] addModelTag(List<String> tags) {
        if (!removeModelTags(tags).equals(tags)) {
            throw RequestErrors.createInvalid("a tag in tags must not start with " + MODEL_TAG_PREFIX);
        }
        return Stream.concat(tags.stream(), Stream.of(modelTag)).toArray(String[]::new);
    }
}
