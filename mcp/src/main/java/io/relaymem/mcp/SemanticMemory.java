package io.relaymem.mcp;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteResult;
import io.relaymem.api.vector.VectorType;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.client.Recall;
import io.relaymem.client.RelaymemClient;
import io.relaymem.mcp.EmbeddingTags.VectorState;
import io.relaymem.mcp.embedding.Embedder;
import java.util.Optional;
import java.util.function.Consumer;

/** One namespace whose vectors are embeddings of the texts, as far as {@code tags} says so. */
record SemanticMemory(RelaymemClient client, String namespace, Embedder embedder, EmbeddingTags tags) {
    private static final int PAGE_SIZE = 200;

    SemanticMemory(RelaymemClient client, String namespace, Embedder embedder) {
        this(client, namespace, embedder, new EmbeddingTags(embedder, fetchVectorType(client)));
    }

    static VectorType fetchVectorType(RelaymemClient client) {
        return VectorType.parseLabel(
                client.fetchStatus().at("/settings/vector_type").asText("float32"));
    }

    /** Returns whether a conditional write failed because the memory has changed or is gone. */
    static boolean isConflict(RequestException failure) {
        return failure.getCode() == ErrorCode.VERSION_MISMATCH || failure.getCode() == ErrorCode.NOT_FOUND;
    }

    WriteResult applyChange(Change change) {
        return client.write(namespace, change);
    }

    Optional<Memory> getMemory(String id) {
        return client.get(namespace, id);
    }

    /** Returns the memories with all their fields. */
    Recall runQuery(Query query) {
        return client.recall(namespace, query.withAllFields());
    }

    long countMemories(Query list) {
        return client.count(namespace, list).count();
    }

    /** Visits the pages of {@code list} until it has seen {@code maxCount} memories. Returns whether it saw all. A memory can repeat. */
    boolean visitMemories(Query list, long maxCount, Consumer<Memory> visitor) {
        String cursor = null;
        long visitedCount = 0;
        do {
            Recall page =
                    runQuery(list.withDuplicatesAllowed().withLimit(PAGE_SIZE).withCursor(cursor));
            page.memories().forEach(visitor);
            visitedCount += page.memories().size();
            cursor = page.cursor();
        } while (cursor != null && visitedCount < maxCount);
        return cursor == null;
    }

    /**
     * Returns the vector to store in {@code stored}, whose text has {@code embedding}. An application's vector is never
     * replaced: it is returned if it equals {@code embedding}, and otherwise nothing is.
     */
    Optional<float[]> selectVector(Memory stored, float[] embedding) {
        if (tags.classifyVector(stored) != VectorState.FOREIGN) {
            return Optional.of(embedding);
        }
        return Optional.ofNullable(stored.vector()).filter(_ -> EmbeddingTags.hasVector(stored, embedding));
    }

    /** Returns an update that gives {@code stored} the {@code vector} of its text, and the tags that say so. */
    Change createVectorUpdate(Memory stored, float[] vector) {
        return Change.update(stored.id())
                .withVector(vector)
                .withTags(tags.addReservedTags(stored.tags(), stored.text(), vector)
                        .toArray(String[]::new));
    }
}
