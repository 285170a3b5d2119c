package io.relaymem.engine.quota;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The totals that one write could exceed. That write must run alone. */
public final class TotalCheck {
    /** {@code reservedBytes} is the {@link PrefixTotal#getReservedBytes} that includes the write. */
    private record Limit(Quota quota, PrefixTotal total, long reservedBytes) {}

    private final List<Limit> limits = new ArrayList<>(1);

    void addLimit(Quota quota, PrefixTotal total) {
        limits.add(new Limit(quota, total, total.getReservedBytes()));
    }

    /** Returns the quota with the longest prefix whose total {@code growthBytes} would exceed, or null. */
    @Nullable
    Quota findExceededQuota(long growthBytes) {
        Quota exceeded = null;
        for (Limit limit : limits.reversed()) {
            long totalBytes = limit.total.sumBytes() + Math.max(0, growthBytes);
            limit.total.recordBound(totalBytes, limit.reservedBytes);
            if (growthBytes > 0 && totalBytes > limit.quota.maxTotalBytes()) {
                exceeded = limit.quota;
            }
        }
        return exceeded;
    }
}
