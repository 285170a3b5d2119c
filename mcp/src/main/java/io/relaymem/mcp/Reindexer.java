package io.relaymem.mcp;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Lists;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Limits;
import io.relaymem.api.RequestException;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.mcp.EmbeddingTags.VectorState;
import io.relaymem.mcp.embedding.EmbeddingException;
import io.relaymem.mcp.embedding.RateLimitException;
import io.relaymem.mcp.embedding.UnsupportedTextException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * One run of {@code --reindex}. Each write is conditional and keeps the memory's times, so runs need no state, and may
 * overlap or be killed. It writes the lowest version first, which keeps the list order among the embedded memories.
 */
final class Reindexer {
    /** The default limit of the strictest common servers. */
    private static final int MAX_BATCH_SIZE = 32;

    /** A server on CPUs embeds so many characters within the request's timeout. */
    private static final int MAX_BATCH_LENGTH = 32_000;

    private static final int PROGRESS_INTERVAL_COUNT = 16 * MAX_BATCH_SIZE;

    /** Which memories a run embeds besides those without a valid vector. */
    record Options(boolean replacesVectors, boolean verifiesVectors) {}

    private final SemanticMemory memory;
    private final Options options;
    private final Consumer<String> progress;
    private final RequestRetrier requests;
    private long embeddedCount;
    private long skippedCount;

    /** A text that the model is expected to accept. */
    private String probeText = "a quick brown fox jumps over the lazy dog";

    Reindexer(SemanticMemory memory, Options options, Consumer<String> progress) {
        this.memory = memory;
        this.options = options;
        this.progress = message -> progress.accept("reindex: " + message);
        requests = new RequestRetrier(memory.client(), this.progress);
    }

    /** Returns the summary. If the model fails, the vectors that it has returned are already stored. */
    String reindexMemories() {
        SequencedSet<String> ids = new LinkedHashSet<>();
        memory.visitMemories(Query.list(), Long.MAX_VALUE, stored -> {
            if (needsEmbedding(stored)) {
                ids.add(stored.id());
            }
        });
        int readCount = 0;
        for (List<String> batchIds : Lists.partition(List.copyOf(ids.reversed()), MAX_BATCH_SIZE)) {
            if (readCount > 0 && readCount % PROGRESS_INTERVAL_COUNT == 0) {
                progress.accept(readCount + " of " + ids.size() + " memories");
            }
            embedBatch(readBatch(batchIds));
            readCount += batchIds.size();
        }
        return formatSummary();
    }

    private boolean needsEmbedding(Memory stored) {
        return options.verifiesVectors() || memory.tags().classifyVector(stored) != VectorState.CURRENT;
    }

    private List<Memory> readBatch(List<String> ids) {
        List<Memory> batch = new ArrayList<>();
        for (String id : ids) {
            requests.runWithRetries(() -> memory.getMemory(id))
                    .filter(this::needsEmbedding)
                    .ifPresent(stored -> {
                        if (countFreeTags(stored) == 0) {
                            skipMemory(
                                    stored,
                                    "it has " + Limits.MAX_TAG_COUNT + " tags, so the model's tag does not fit");
                        } else {
                            batch.add(stored);
                        }
                    });
        }
        return batch;
    }

    /** Halving a refused batch finds both an invalid text and the endpoint's limit on inputs. */
    private void embedBatch(List<Memory> batch) {
        List<String> texts = batch.stream().map(Memory::text).toList();
        if (batch.isEmpty()) {
            return;
        }
        if (batch.size() == 1 || texts.stream().mapToInt(String::length).sum() <= MAX_BATCH_LENGTH) {
            try {
                List<float[]> embeddings = memory.embedder().embedTexts(texts);
                probeText = texts.getLast();
                for (int i = 0; i < batch.size(); i++) {
                    storeVector(batch.get(i), embeddings.get(i));
                }
                return;
            } catch (RateLimitException e) {
                throw createStopException(batch.getFirst(), e);
            } catch (EmbeddingException e) {
                if (batch.size() == 1) {
                    skipRefusedMemory(batch.getFirst(), e);
                    return;
                }
            }
        }
        embedBatch(batch.subList(0, batch.size() / 2));
        embedBatch(batch.subList(batch.size() / 2, batch.size()));
    }

    /** Endpoints use the same statuses for a bad text and a bad configuration, so a second text tells them apart. */
    private void skipRefusedMemory(Memory stored, EmbeddingException refusal) {
        if (!(refusal instanceof UnsupportedTextException)) {
            try {
                memory.embedder().embedText(probeText);
            } catch (EmbeddingException e) {
                throw createStopException(stored, e);
            }
        }
        skipMemory(stored, String.valueOf(refusal.getMessage()));
    }

    private void storeVector(Memory stored, float[] embedding) {
        VectorState state = memory.tags().classifyVector(stored);
        // A write could add only the fingerprint, which is present or does not fit.
        boolean hasAllTags =
                state == VectorState.CURRENT || (state == VectorState.UNVERIFIED && countFreeTags(stored) == 1);
        if (hasAllTags && EmbeddingTags.hasVector(stored, embedding)) {
            return;
        }
        float[] vector = options.replacesVectors()
                ? embedding
                : memory.selectVector(stored, embedding).orElse(null);
        if (vector == null) {
            skipMemory(stored, "it has an application's vector, which only --replace-vectors replaces");
            return;
        }
        Change change = memory.createVectorUpdate(stored, vector)
                .withUpdatedAt(Objects.requireNonNull(stored.updatedAt()))
                .ifVersion(stored.version());
        try {
            requests.writeWithRetries(memory.namespace(), change);
            embeddedCount++;
        } catch (RequestException e) {
            if (SemanticMemory.isConflict(e)) {
                skipMemory(stored, "another client has changed or deleted it");
            } else if (e.getCode().isStorageLimit() || e.getCode() == ErrorCode.INVALID_ARGUMENT) {
                skipMemory(stored, e.getCode() + ": " + e.getMessage());
            } else {
                throw e;
            }
        }
    }

    private void skipMemory(Memory stored, String reason) {
        skippedCount++;
        progress.accept("skipped " + TextNode.valueOf(stored.id()) + ": " + reason);
    }

    private IllegalStateException createStopException(Memory stored, EmbeddingException cause) {
        return new IllegalStateException(
                "the reindex stopped at id %s, and can be run again (%s): %s"
                        .formatted(TextNode.valueOf(stored.id()), formatSummary(), cause.getMessage()),
                cause);
    }

    private String formatSummary() {
        return "memories embedded: " + embeddedCount + ", skipped: " + skippedCount;
    }

    private static int countFreeTags(Memory stored) {
        return Limits.MAX_TAG_COUNT
                - EmbeddingTags.removeReservedTags(stored.tags()).size();
    }
}
