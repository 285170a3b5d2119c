package io.relaymem.mcp;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.relaymem.client.Memory;
import io.relaymem.mcp.embedding.EmbeddingException;

/** Decides whether a memory's vector is this model's embedding of its current text. It is thread-safe. */
final class VectorVerifier {
    private static final int MAX_CACHED_COUNT = 10_000;

    private record MemoryVersion(String id, long version) {}

    private final SemanticMemory memory;
    private final Cache<MemoryVersion, Boolean> results =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_COUNT).build();

    VectorVerifier(SemanticMemory memory) {
        this.memory = memory;
    }

    boolean hasValidVector(Memory stored) {
        return switch (memory.tags().classifyVector(stored)) {
            case CURRENT -> true;
            case UNVERIFIED -> compareWithEmbedding(stored);
            // A change of the cluster's vector type can have rounded it.
            case FOREIGN -> memory.tags().describesText(stored) && compareWithEmbedding(stored);
            case OUTDATED -> false;
        };
    }

    private boolean compareWithEmbedding(Memory stored) {
        MemoryVersion key = new MemoryVersion(stored.id(), stored.version());
        Boolean isValid = results.getIfPresent(key);
        if (isValid == null) {
            try {
                isValid = EmbeddingTags.hasVector(stored, memory.embedder().embedText(stored.text()));
            } catch (EmbeddingException _) {
                return false;
            }
            results.put(key, isValid);
        }
        return isValid;
    }
}
