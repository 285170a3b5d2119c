package io.relaymem.consensus.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells which leader wrote each applied entry, also after the entries are compacted. Epochs cannot: nodes that lost
 * their disks may use one twice.
 *
 * @param spans at least one, in ascending order
 */
public record LeaderHistory(List<Span> spans) {
    /** Older spans are dropped. */
    public static final int MAX_SPAN_COUNT = 1024;

    /** The history of a new or restored cluster, and of entries whose leaders recorded no incarnation. */
    public static final LeaderHistory INITIAL = new LeaderHistory(List.of(new Span(0, 0)));

    private static final int SPAN_BYTES = 2 * Long.BYTES;
    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

    /** The consecutive entries of one leader. {@code hash} covers the leader's process and all earlier spans. */
    public record Span(long firstIndex, long hash) {}

    public LeaderHistory {
        spans = List.copyOf(spans);
    }

    public long getLastHash() {
        return spans.getLast().hash;
    }

    /** Returns the history after the application of {@code entry} at {@code index}. */
    public LeaderHistory withEntry(long index, Entry entry) {
        // Release 0.1.0 wrote start entries without a key. Its snapshots have no spans, so its entries start none.
        boolean startsSpan = entry.getType() == EntryType.LEADER_START
                ? entry.getKey() != 0
                : entry.getType() == EntryType.FENCE && spans.size() > 1;
        if (!startsSpan) {
            return this;
        }
        long hash = getLastHash();
        for (long field : new long[] {entry.getKey(), entry.getEpoch(), entry.getTimestampMs(), index}) {
            hash = (hash + field) * HASH_MULTIPLIER;
        }
        List<Span> extended = new ArrayList<>(spans.subList(spans.size() == MAX_SPAN_COUNT ? 1 : 0, spans.size()));
        extended.add(new Span(index, hash));
        return new LeaderHistory(extended);
    }

    /** Returns whether the applied entry at {@code index} is in a retained span whose hash is not {@code hash}. */
    public boolean contradicts(long index, long hash) {
        for (int spanIndex = spans.size() - 1; spanIndex >= 0; spanIndex--) {
            if (spans.get(spanIndex).firstIndex <= index) {
                return spans.get(spanIndex).hash != hash;
            }
        }
        return false;
    }

    public int getEncodedSize() {
        return Integer.BYTES + spans.size() * SPAN_BYTES;
    }

    public void encode(ByteBuffer output) {
        output.putInt(spans.size());
        spans.forEach(span -> output.putLong(span.firstIndex).putLong(span.hash));
    }

    public static LeaderHistory decode(ByteBuffer input) {
        int spanCount = input.getInt();
        if (spanCount < 1 || spanCount > MAX_SPAN_COUNT) {
            throw new IllegalArgumentException("expected 1 to %d spans, got %d".formatted(MAX_SPAN_COUNT, spanCount));
        }
        List<Span> spans = new ArrayList<>();
        while (spans.size() < spanCount) {
            spans.add(new Span(input.getLong(), input.getLong()));
        }
        return new LeaderHistory(spans);
    }
}
