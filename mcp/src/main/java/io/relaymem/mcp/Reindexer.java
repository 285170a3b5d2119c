package io.relaymem.mcp;

import com.fasterxml.jackson.databind.node.TextNode;
import io.relaymem.api.Limits;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.mcp.EmbeddingTags.VectorState;
import io.relaymem.mcp.OrderedRewrite.Update;
import io.relaymem.mcp.embedding.EmbeddingException;
import io.relaymem.mcp.embedding.UnsupportedTextException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** One run of {@code --reindex}. It embeds before it writes, so a slow or failing model never disturbs the list order. */
final class Reindexer implements OrderedRewrite.Listener {
    private static final int PROGRESS_INTERVAL_COUNT = 500;
    private static final long MAX_PENDING_BYTES = 64 << 20;
    private static final int UPDATE_OVERHEAD_BYTES = 512;

    private final SemanticMemory memory;
    private final boolean replacesVectors;
    private final Consumer<String> progress;
    private final Map<String, Update> pendingUpdates = new HashMap<>();
    private long pendingBytes;
    private long readCount;
    private long embeddedCount;
    private long skippedCount;

    /** A text that the model is expected to accept. */
    private String probeText = "a quick brown fox jumps over the lazy dog";

    Reindexer(SemanticMemory memory, boolean replacesVectors, Consumer<String> progress) {
        this.memory = memory;
        this.replacesVectors = replacesVectors;
        this.progress = progress;
    }

    /** Returns the summary. If the model fails, the vectors that it has returned are stored first. */
    String reindexMemories() {
        writeUpdates(); // Restores the order of an interrupted run before the first embedding.
        SequencedSet<String> ids = new LinkedHashSet<>();
        memory.visitMemories(Query.list(), Long.MAX_VALUE, stored -> {
            if (needsEmbedding(stored)) {
                ids.add(stored.id());
            }
        });
        for (String id : ids.reversed()) {
            try {
                memory.getMemory(id).filter(this::needsEmbedding).ifPresent(this::prepareUpdate);
            } catch (EmbeddingException e) {
                writeUpdates();
                throw new IllegalStateException(
                        "the reindex stopped at id %s, and can be run again (%s): %s"
                                .formatted(TextNode.valueOf(id), formatSummary(), e.getMessage()),
                        e);
            }
            if (++readCount % PROGRESS_INTERVAL_COUNT == 0) {
                onProgress(readCount + " of " + ids.size() + " memories");
            }
            if (pendingBytes >= MAX_PENDING_BYTES) {
                writeUpdates();
            }
        }
        writeUpdates();
        return formatSummary();
    }

    @Override
    public void onUpdated() {
        embeddedCount++;
    }

    @Override
    public void onSkipped(String id, String reason) {
        skippedCount++;
        onProgress("skipped " + TextNode.valueOf(id) + ": " + reason);
    }

    @Override
    public void onProgress(String message) {
        progress.accept("reindex: " + message);
    }

    private boolean needsEmbedding(Memory stored) {
        return memory.tags().classifyVector(stored) != VectorState.CURRENT;
    }

    private void prepareUpdate(Memory stored) {
        int freeTagCount = Limits.MAX_TAG_COUNT
                - EmbeddingTags.removeReservedTags(stored.tags()).size();
        if (freeTagCount == 0) {
            onSkipped(stored.id(), "it has " + Limits.MAX_TAG_COUNT + " tags, so the model's tag does not fit");
            return;
        }
        float[] embedding = embedOrSkip(stored).orElse(null);
        if (embedding == null) {
            return;
        }
        // A write could add only the fingerprint, which does not fit.
        if (freeTagCount == 1
                && memory.tags().classifyVector(stored) == VectorState.UNVERIFIED
                && EmbeddingTags.hasVector(stored, embedding)) {
            return;
        }
        float[] vector = replacesVectors
                ? embedding
                : memory.selectVector(stored, embedding).orElse(null);
        if (vector == null) {
            onSkipped(stored.id(), "it has an application's vector, which only --replace-vectors replaces");
            return;
        }
        Change change = memory.createVectorUpdate(stored, vector);
        pendingUpdates.put(stored.id(), new Update(stored.version(), change));
        pendingBytes += UPDATE_OVERHEAD_BYTES
                + (long) vector.length * Float.BYTES
                + stored.tags().stream().mapToLong(String::length).sum();
    }

    /** Endpoints use the same statuses for a bad text and a bad configuration, so a second text tells them apart. */
    private Optional<float[]> embedOrSkip(Memory stored) {
        try {
            float[] embedding = memory.embedder().embedText(stored.text());
            probeText = stored.text();
            return Optional.of(embedding);
        } catch (EmbeddingException e) {
            if (!(e instanceof UnsupportedTextException)) {
                memory.embedder().embedText(probeText);
            }
            onSkipped(stored.id(), String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }

    /** Even without updates, this restores the order that an interrupted run has left. */
    private void writeUpdates() {
        new OrderedRewrite(memory, this).applyUpdates(pendingUpdates);
        pendingBytes = 0;
    }

    private String formatSummary() {
        return "memories embedded: " + embeddedCount + ", skipped: " + skippedCount;
    }
}
