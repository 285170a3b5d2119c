package io.relaymem.engine.quota;

import io.relaymem.engine.format.Buffers;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An operator's change of the quota of {@code prefix}. A null limit keeps its value.
 *
 * @param remove whether the limits in force are removed first
 */
@SuppressWarnings("ArrayRecordComponent") // Changes are never compared.
public record QuotaChange(
        byte[] prefix, @Nullable Long maxBytes, @Nullable Long maxTotalBytes, boolean remove) {
    /** Returns the quota that replaces the one in {@code table}, with the revision that it is based on. */
    Quota applyTo(QuotaTable table) {
        Quota current = remove ? null : table.findQuota(prefix);
        return new Quota(
                prefix,
                Objects.requireNonNullElse(maxBytes, current == null ? Quota.NO_LIMIT : current.maxBytes()),
                Objects.requireNonNullElse(maxTotalBytes, current == null ? Quota.NO_LIMIT : current.maxTotalBytes()),
                table.getRevision());
    }

    /** Returns the payload of a settings entry that has an effect only if no other has changed the prefix since {@code table}. */
    public byte[] encodeEntry(QuotaTable table) {
        byte[] quota = applyTo(table).encode();
        return Buffers.allocate(1 + quota.length)
                .put(Quotas.ENTRY_TYPE)
                .put(quota)
                .array();
    }

    /** Returns whether this change would leave {@code table} as it is. */
    public boolean isInForce(QuotaTable table) {
        Quota expected = applyTo(table);
        Quota current = table.findQuota(prefix);
        return current == null
                ? !expected.hasLimit()
                : current.maxBytes() == expected.maxBytes() && current.maxTotalBytes() == expected.maxTotalBytes();
    }
}
