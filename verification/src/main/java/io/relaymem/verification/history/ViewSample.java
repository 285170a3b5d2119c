package io.relaymem.verification.history;

import org.jspecify.annotations.Nullable;

/** One answer of {@code /v1/status} or, if {@code health}, of {@code /health}, which reports no fence. */
public record ViewSample(
        int node,
        boolean health,
        long start,
        long end,
        long viewVersion,
        View view,
        @Nullable Fence fence) implements HistoryRecord {

    /** The fields that both endpoints report. {@code leader} is 0 if there is none. */
    public record View(
            String phase, String owner, long epoch, int leader, boolean acceptsWrites, boolean servesRecalls) {}

    /** The recorded boundary between legacy and Raft writes. */
    public record Fence(long epoch, long index) {}
}
