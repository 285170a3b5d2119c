package io.relaymem.verification.model;

import io.relaymem.verification.history.Contents;
import io.relaymem.verification.history.Filter;
import io.relaymem.verification.history.Mutation;
import java.util.Arrays;

/**
 * A memory in the reference model. {@code createdIndex} is the index of the remember that it stems from, and {@code
 * ttlIndex} that of the write that set {@code ttlMs}, or 0 if it does not expire.
 */
public record StoredMemory(
        String id,
        long version,
        int textSeed,
        int tagMask,
        int vectorSeed,
        int metadataSeed,
        long createdIndex,
        long ttlIndex,
        int ttlMs) {

    static StoredMemory create(Mutation remember, long index) {
        return new StoredMemory(remember.id(), index, 0, 0, 0, 0, index, 0, 0).applyFields(remember, index);
    }

    /** Returns this memory with the fields that {@code mutation} gives. */
    StoredMemory applyFields(Mutation mutation, long index) {
        return new StoredMemory(
                id,
                index,
                selectField(mutation.textSeed(), textSeed),
                selectField(mutation.tagMask(), tagMask),
                selectField(mutation.vectorSeed(), vectorSeed),
                selectField(mutation.metadataSeed(), metadataSeed),
                createdIndex,
                mutation.ttlMs() == 0 ? ttlIndex : index,
                selectField(mutation.ttlMs(), ttlMs));
    }

    private static int selectField(int given, int stored) {
        return given == 0 ? stored : given;
    }

    public boolean canExpire() {
        return ttlIndex != 0;
    }

    boolean hasTags(int requiredMask) {
        return (tagMask & requiredMask) == requiredMask;
    }

    /** Returns whether the tags and metadata satisfy {@code filter}. Its time condition is not tested. */
    boolean matchesContent(Filter filter) {
        return hasTags(filter.allTagMask())
                && (filter.anyTagMask() == 0 || (tagMask & filter.anyTagMask()) != 0)
                && (tagMask & filter.noneTagMask()) == 0
                && (filter.metadataSeed() == 0
                        || (metadataSeed != 0
                                && filter.metadataOperator().isSatisfied(metadataSeed, filter.metadataSeed())));
    }

    int getContentHash() {
        return Contents.hashContent(
                Contents.createText(textSeed),
                Contents.createTags(tagMask),
                metadataSeed == 0 ? null : Contents.createMetadata(metadataSeed));
    }

    int getVectorHash() {
        return vectorSeed == 0 ? 0 : Arrays.hashCode(Contents.createVector(vectorSeed));
    }
}
