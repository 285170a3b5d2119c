package io.relaymem.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read of one namespace. */
public sealed interface RecallRequest extends Request {
    /** The {@code minIndex} of a linearizable recall. */
    long LINEARIZABLE = -1;

    long minIndex();

    boolean withVector();

    /** Recall by id. */
    record Get(byte[] namespace, byte[] id, long minIndex, boolean withVector) implements RecallRequest {}

    /** Recall of the memories that have all {@code tags}, highest version first. */
    record ListByTags(
            byte[] namespace, List<byte[]> tags, int limit, byte @Nullable [] cursor, long minIndex, boolean withVector)
            implements RecallRequest {}

    /** Recall of the {@code k} most similar memories. {@code minScore} is negative infinity if not given. */
    record Search(
            byte[] namespace,
            float[] vector,
            int k,
            List<byte[]> tags,
            double minScore,
            long minIndex,
            boolean withVector)
            implements RecallRequest {}
}
