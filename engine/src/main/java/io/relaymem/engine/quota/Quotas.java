package io.relaymem.engine.quota;

import io.relaymem.engine.WriteStatus;
import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.SummarySection;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The replicated quotas of one state, and their checks. They change only while the engine is idle. See journal/quotas.md. */
public final class Quotas implements SummarySection {
    /** The first byte of a settings entry that changes a quota. {@link Settings} begin with their format version instead. */
    static final byte ENTRY_TYPE = 0x40;

    /** Why a write is refused. The quota's prefix is the first {@code prefixLength} bytes of the write's namespace. */
    public record Violation(WriteStatus status, int prefixLength) {}

    private final EngineState state;
    private volatile QuotaTable table = QuotaTable.EMPTY;
    private long digest;

    public Quotas(EngineState state) {
        this.state = state;
    }

    public static boolean isQuotaEntry(ByteBuffer payload) {
        return payload.get(payload.position()) == ENTRY_TYPE;
    }

    /** Any thread may call this. */
    public QuotaTable getTable() {
        return table;
    }

    /** Applies a result of {@link QuotaChange#encodeEntry}. The caller is the writer of all partitions. */
    public void applyEntry(ByteBuffer payload) {
        setTable(table.applyEntry(Quota.decode(payload.position(payload.position() + 1)), this::countTotal));
    }

    public boolean isEmpty() {
        return table.isEmpty();
    }

    public boolean hasTotals() {
        return table.hasTotals();
    }

    /** Must accompany each change of the logical bytes of {@code partition}, by its writer. */
    public void countBytes(int partition, long namespace, long byteCount) {
        if (!table.hasTotals()) {
            return;
        }
        for (QuotaTable.Row row = table.findLongestPrefix(Namespace.copyName(namespace));
                row != null;
                row = row.parent()) {
            if (row.total() != null) {
                row.total().addBytes(partition, byteCount);
            }
        }
    }

    /** Counts a submitted write. Returns null if it changes no total. */
    public @Nullable TotalCheck reserveGrowth(UnsafeBuffer encodedCommand) {
        if (!table.hasTotals()) {
            return null;
        }
        long maxGrowthBytes = Command.computeMaxGrowthBytes(encodedCommand.capacity());
        TotalCheck check = null;
        for (QuotaTable.Row row = table.findLongestPrefix(Command.readNamespace(encodedCommand));
                row != null;
                row = row.parent()) {
            if (row.total() != null) {
                // A forget needs no sum. A long one would delay all other writes of the prefix.
                boolean needsSum =
                        row.total().reserveBytes(maxGrowthBytes) > row.quota().maxTotalBytes()
                                && Command.storesContent(encodedCommand);
                check = new TotalCheck(row.quota(), row.total(), needsSum, check);
            }
        }
        return check;
    }

    /** Counts submitted changes of any namespaces, which no quota refuses. */
    public void reserveGrowthOfAll(long maxGrowthBytes) {
        for (QuotaTable.Row row : table.listRows()) {
            if (row.total() != null) {
                row.total().reserveBytes(maxGrowthBytes);
            }
        }
    }

    /**
     * Returns why {@code name} must not grow by {@code growthBytes}, or null. A write that adds nothing is always allowed.
     *
     * @param namespaceBytes the namespace's logical bytes before the write
     * @param totalCheck the write's result of {@link #reserveGrowth}
     */
    public @Nullable Violation findViolation(
            byte[] name, long namespaceBytes, long growthBytes, @Nullable TotalCheck totalCheck) {
        QuotaTable.Row row = growthBytes > 0 ? table.findLongestPrefix(name) : null;
        while (row != null && row.quota().maxBytes() == Quota.NO_LIMIT) {
            row = row.parent();
        }
        boolean isOwnLimitExceeded =
                row != null && namespaceBytes + growthBytes > row.quota().maxBytes();
        Quota exceededTotal =
                totalCheck == null ? null : totalCheck.findExceededQuota(isOwnLimitExceeded ? 0 : growthBytes);
        if (row != null && isOwnLimitExceeded) {
            return new Violation(WriteStatus.QUOTA_EXCEEDED, row.quota().prefix().length);
        }
        return exceededTotal == null
                ? null
                : new Violation(WriteStatus.TOTAL_QUOTA_EXCEEDED, exceededTotal.prefix().length);
    }

    @Override
    public byte[] encodeSection() {
        return table.getEncoded();
    }

    /** The totals count the memories as they are loaded. */
    @Override
    public void restoreSection(ByteBuffer input) {
        setTable(QuotaTable.decode(input));
    }

    @Override
    public long getSectionDigest() {
        return digest;
    }

    private void setTable(QuotaTable changed) {
        table = changed;
        digest = StableHash.HASHER.hashBytesToLong(changed.getEncoded());
    }

    private PrefixTotal countTotal(byte[] prefix) {
        PrefixTotal total = new PrefixTotal();
        // All writes wait for this.
        state.getStores().parallelStream()
                .forEach(memories -> UsageScan.visitNamespaces(
                        memories, prefix, usage -> total.addBytes(memories.getPartition(), usage.bytes())));
        return total;
    }
}
