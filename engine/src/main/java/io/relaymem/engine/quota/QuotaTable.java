package io.relaymem.engine.quota;

import io.relaymem.engine.format.Buffers;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The quotas in force, ordered by prefix. It is immutable, apart from the counters of its totals. */
public final class QuotaTable {
    public static final int MAX_QUOTA_COUNT = 4_096;

    static final QuotaTable EMPTY = new QuotaTable(0, 0, List.of(), _ -> new PrefixTotal());

    /**
     * One quota.
     *
     * @param total null unless the quota has a {@link Quota#maxTotalBytes}
     * @param parent the row with the longest prefix of this row's prefix, if there is one
     */
    public record Row(
            Quota quota,
            @Nullable PrefixTotal total,
            @Nullable Row parent) {}

    private final long revision;

    /** The revision of the last removal, which stands for that of every prefix without a quota. */
    private final long removalRevision;

    private final Row[] rows;
    private final boolean hasTotals;
    private final byte[] encoded;

    /** {@code quotas} are ordered by prefix. {@code totals} returns the counters of a prefix that needs them. */
    QuotaTable(long revision, long removalRevision, List<Quota> quotas, Function<byte[], PrefixTotal> totals) {
        this.revision = revision;
        this.removalRevision = removalRevision;
        rows = new Row[quotas.size()];
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.writeBytes(Buffers.allocate(2 * Long.BYTES)
                .putLong(revision)
                .putLong(removalRevision)
                .array());
        for (int i = 0; i < rows.length; i++) {
            Quota quota = quotas.get(i);
            rows[i] = new Row(
                    quota,
                    quota.maxTotalBytes() == Quota.NO_LIMIT ? null : totals.apply(quota.prefix()),
                    findCoveringRow(i - 1, quota.prefix()));
            output.writeBytes(quota.encode());
        }
        hasTotals = Arrays.stream(rows).anyMatch(row -> row.total != null);
        encoded = revision == 0 ? new byte[0] : output.toByteArray();
    }

    /** Reads a result of {@link #getEncoded}. Its totals are 0. */
    static QuotaTable decode(ByteBuffer input) {
        long revision = input.getLong();
        long removalRevision = input.getLong();
        List<Quota> quotas = new ArrayList<>();
        while (input.hasRemaining()) {
            quotas.add(Quota.decode(input));
        }
        return new QuotaTable(revision, removalRevision, quotas, _ -> new PrefixTotal());
    }

    public List<Row> listRows() {
        return List.of(rows);
    }

    /** Returns whether a quota for {@code prefix} would be one too many. */
    public boolean isFullFor(byte[] prefix) {
        return rows.length == MAX_QUOTA_COUNT && findQuota(prefix) == null;
    }

    /** Returns no bytes until the first change. */
    byte[] getEncoded() {
        return encoded;
    }

    long getRevision() {
        return revision;
    }

    boolean isEmpty() {
        return rows.length == 0;
    }

    boolean hasTotals() {
        return hasTotals;
    }

    /** Returns the row with the longest prefix of {@code name}, or null. Its parents have the shorter ones. */
    @Nullable
    Row findLongestPrefix(byte[] name) {
        int low = 0;
        for (int high = rows.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(rows[middle].quota.prefix(), name) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return findCoveringRow(low - 1, name);
    }

    @Nullable
    Quota findQuota(byte[] prefix) {
        Row row = findRow(prefix);
        return row == null ? null : row.quota;
    }

    /**
     * Returns the table after an entry that proposes {@code proposed}. It has no effect if the prefix has changed since the
     * revision that it is based on, so a delayed entry cannot undo a later one. {@code counter} counts a new total.
     */
    QuotaTable applyEntry(Quota proposed, Function<byte[], PrefixTotal> counter) {
        byte[] prefix = proposed.prefix();
        Quota current = findQuota(prefix);
        if (proposed.revision() < (current == null ? removalRevision : current.revision()) || isFullFor(prefix)) {
            return this;
        }
        List<Quota> quotas = new ArrayList<>(listRows().stream()
                .map(Row::quota)
                .filter(quota -> !Arrays.equals(quota.prefix(), prefix))
                .toList());
        if (proposed.hasLimit()) {
            quotas.add(new Quota(prefix, proposed.maxBytes(), proposed.maxTotalBytes(), revision + 1));
            quotas.sort(Comparator.comparing(Quota::prefix, Arrays::compareUnsigned));
        }
        return new QuotaTable(
                revision + 1, proposed.hasLimit() ? removalRevision : revision + 1, quotas, totalPrefix -> {
                    Row row = findRow(totalPrefix);
                    return row == null || row.total == null ? counter.apply(totalPrefix) : row.total;
                });
    }

    private @Nullable Row findRow(byte[] prefix) {
        Row row = findLongestPrefix(prefix);
        return row != null && row.quota.prefix().length == prefix.length ? row : null;
    }

    /** Every prefix of {@code name} is also one of the last row that does not sort after it, which has {@code floorIndex}. */
    private @Nullable Row findCoveringRow(int floorIndex, byte[] name) {
        Row row = floorIndex < 0 ? null : rows[floorIndex];
        while (row != null && !row.quota.coversName(name)) {
            row = row.parent;
        }
        return row;
    }
}
