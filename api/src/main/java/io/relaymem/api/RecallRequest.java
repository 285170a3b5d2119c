package io.relaymem.api;

import io.relaymem.api.filter.Filter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read of one namespace, or of a cluster's namespaces with a prefix. */
public sealed interface RecallRequest extends Request {
    /** The {@code minIndex} of a linearizable recall. */
    long LINEARIZABLE = -1;

    /** Before a list's cursor, this makes its remaining pages repeat a memory instead of failing with {@code VERSION_MISMATCH}. */
    String DUPLICATES_CURSOR_PREFIX = "duplicates:";

    long minIndex();

    default boolean withVector() {
        return false;
    }

    /** Recall by id. */
    record Get(byte[] namespace, byte[] id, long minIndex, boolean withVector) implements RecallRequest {}

    /** Recall of the memories that have all {@code tags} and satisfy {@code filter}, highest version first. */
    record ListByTags(
            byte[] namespace,
            List<byte[]> tags,
            @Nullable Filter filter,
            int limit,
            byte @Nullable [] cursor,
            long minIndex,
            boolean withVector)
            implements RecallRequest {
        public ListByTags(
                byte[] namespace,
                List<byte[]> tags,
                int limit,
                byte @Nullable [] cursor,
                long minIndex,
                boolean withVector) {
            this(namespace, tags, null, limit, cursor, minIndex, withVector);
        }
    }

    /** Like {@link ListByTags}, but by the highest {@code updated_at_ms}, ties by id. It has only one page. */
    record ListByTime(
            byte[] namespace, List<byte[]> tags, @Nullable Filter filter, int limit, long minIndex, boolean withVector)
            implements RecallRequest {
        /** The value of the field {@code order} that selects this recall. */
        public static final String ORDER = "updated_at_ms";
    }

    /**
     * Recall of the {@code k} best memories for a text, a vector or both.
     *
     * @param query null if not given
     * @param vector empty if not given
     * @param minScore negative infinity if not given
     * @param isExact false allows an index that reads a small part of a large namespace. Searches are exact by default, because
     *     that index misses some of the nearest memories, differs between nodes and takes RAM outside max-memory. Allow it where
     *     an exact search of a namespace is too slow. See journal/approximate-search.md.
     */
    record Search(
            byte[] namespace,
            byte @Nullable [] query,
            float[] vector,
            int k,
            List<byte[]> tags,
            @Nullable Filter filter,
            double minScore,
            long minIndex,
            boolean withVector,
            boolean isExact)
            implements RecallRequest {
        public Search(
                byte[] namespace,
                byte @Nullable [] query,
                float[] vector,
                int k,
                List<byte[]> tags,
                @Nullable Filter filter,
                double minScore,
                long minIndex,
                boolean withVector) {
            this(namespace, query, vector, k, tags, filter, minScore, minIndex, withVector, true);
        }

        public Search(
                byte[] namespace,
                float[] vector,
                int k,
                List<byte[]> tags,
                double minScore,
                long minIndex,
                boolean withVector) {
            this(namespace, vector, k, tags, null, minScore, minIndex, withVector);
        }

        public Search(
                byte[] namespace,
                float[] vector,
                int k,
                List<byte[]> tags,
                @Nullable Filter filter,
                double minScore,
                long minIndex,
                boolean withVector) {
            this(namespace, null, vector, k, tags, filter, minScore, minIndex, withVector);
        }

        public boolean hasVector() {
            return vector.length > 0;
        }
    }

    /** The number of memories that have all {@code tags} and satisfy {@code filter}. */
    record Count(
            byte[] namespace, List<byte[]> tags, @Nullable Filter filter, long minIndex) implements RecallRequest {}

    /** A recall of the namespaces whose names start with {@code prefix}. */
    sealed interface OverPrefix extends RecallRequest {
        byte[] prefix();

        /** Returns the prefix, which stands for the namespaces in admission and authorization. */
        @Override
        default byte[] namespace() {
            return prefix();
        }
    }

    /** The names of one cluster's namespaces that start with {@code prefix} and sort bytewise after {@code cursor}. */
    record ListNamespaces(byte[] prefix, int limit, byte @Nullable [] cursor, long minIndex) implements OverPrefix {}

    /**
     * The best {@code limit} memories of one cluster's namespaces that start with {@code prefix}: the most similar to
     * {@code vector}, or without one those with the highest {@code updated_at_ms}.
     */
    record AcrossNamespaces(
            byte[] prefix,
            float @Nullable [] vector,
            int limit,
            List<byte[]> tags,
            @Nullable Filter filter,
            double minScore,
            long minIndex,
            boolean withVector)
            implements OverPrefix {}
}
