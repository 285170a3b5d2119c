package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.relaymem.api.Limits;
import io.relaymem.api.vector.VectorEncoding;
import io.relaymem.api.vector.VectorType;
import io.relaymem.client.Memory;
import io.relaymem.mcp.embedding.Embedder;
import io.relaymem.mcp.embedding.Vectors;
import java.util.ArrayList;
import java.util.List;

/**
 * The reserved tags that say what a memory's vector represents. {@code embedding:MODEL} names the model, and a search
 * requires it. {@code embedding:#VECTOR.TEXT} holds a hash of each, which reveals a later change by another client.
 */
final class EmbeddingTags {
    static final String PREFIX = "embedding:";

    private static final String FINGERPRINT_PREFIX = PREFIX + "#";
    private static final String REVISION_SUFFIX = "r2";
    private static final int HASH_DIGIT_COUNT = 16;

    /** Allows for the rounding differences between two embeddings of one text. */
    private static final double MIN_EQUAL_SIMILARITY = 0.999;

    /** What the tags prove about a memory's vector. */
    enum VectorState {
        /** This model's embedding of the current text. */
        CURRENT,
        /** Tagged with this model but without a fingerprint, so only embedding the text again verifies it. */
        UNVERIFIED,
        /** Absent, or the embedding of an earlier text or by another model. */
        OUTDATED,
        /** Written by an application, or its tags were replaced. */
        FOREIGN
    }

    private final Embedder embedder;
    private final String modelTag;
    private final VectorType vectorType;

    /** A fingerprint is that of the vector as the cluster stores it, in {@code vectorType}. */
    EmbeddingTags(Embedder embedder, VectorType vectorType) {
        this.vectorType = vectorType;
        this.embedder = embedder;
        modelTag = PREFIX + embedder.getName();
    }

    static List<String> removeReservedTags(List<String> tags) {
        return tags.stream().filter(tag -> !tag.startsWith(PREFIX)).toList();
    }

    static boolean hasVector(Memory memory, float[] embedding) {
        return memory.vector() != null && Vectors.computeSimilarity(memory.vector(), embedding) >= MIN_EQUAL_SIMILARITY;
    }

    String getModelTag() {
        return modelTag;
    }

    /** {@code memory} must have been recalled with all fields. */
    VectorState classifyVector(Memory memory) {
        float[] vector = memory.vector();
        List<String> tags = memory.tags();
        if (vector == null) {
            return VectorState.OUTDATED;
        }
        if (hasTagWithPrefix(tags, FINGERPRINT_PREFIX)) {
            String vectorPart = formatVectorPart(vector);
            if (!hasTagWithPrefix(tags, vectorPart)) {
                return VectorState.FOREIGN;
            }
            boolean isCurrent = tags.contains(modelTag) && tags.contains(vectorPart + hashText(memory.text()));
            return isCurrent ? VectorState.CURRENT : VectorState.OUTDATED;
        }
        if (tags.contains(modelTag)) {
            return VectorState.UNVERIFIED;
        }
        return hasTagWithPrefix(tags, PREFIX) ? VectorState.OUTDATED : VectorState.FOREIGN;
    }

    /** Returns whether the tags name this model and the current text, whatever has become of the vector. */
    boolean describesText(Memory memory) {
        String suffix = "." + hashText(memory.text());
        return memory.tags().contains(modelTag)
                && memory.tags().stream().anyMatch(tag -> tag.startsWith(FINGERPRINT_PREFIX) && tag.endsWith(suffix));
    }

    /** Replaces the reserved tags in {@code tags}. It omits the fingerprint if that would exceed the limit on tags. */
    List<String> addReservedTags(List<String> tags, String text, float[] vector) {
        List<String> result = new ArrayList<>(removeReservedTags(tags));
        result.add(modelTag);
        if (result.size() < Limits.MAX_TAG_COUNT) {
            result.add(formatVectorPart(VectorEncoding.roundVector(vectorType, vector)) + hashText(text));
        }
        return result;
    }

    private static boolean hasTagWithPrefix(List<String> tags, String prefix) {
        return tags.stream().anyMatch(tag -> tag.startsWith(prefix));
    }

    private static String formatVectorPart(float[] vector) {
        Hasher hasher = Hashing.sha256().newHasher();
        for (float component : vector) {
            hasher.putFloat(component + 0f); // A JSON tool may turn -0.0 into 0.
        }
        return FINGERPRINT_PREFIX + hasher.hash().toString().substring(0, HASH_DIGIT_COUNT) + ".";
    }

    /** The suffix outdates only those vectors of earlier releases that this model would not return. */
    private String hashText(String text) {
        String hash = Hashing.sha256().hashString(text, UTF_8).toString().substring(0, HASH_DIGIT_COUNT);
        return embedder.hasRevisedEmbedding(text) ? hash + REVISION_SUFFIX : hash;
    }
}
