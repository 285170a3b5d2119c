package io.relaymem.engine.quota;

import org.jspecify.annotations.Nullable;

/**
 * The totals that one write can change, from the shortest prefix on. If the write could exceed one, it needs the exact sum. It
 * then follows all earlier writes of that prefix, and precedes all later ones.
 */
public final class TotalCheck {
    private final Quota quota;
    private final PrefixTotal total;
    private final boolean needsSum;

    /** The {@link PrefixTotal#getReservedBytes} that includes the write. */
    private final long reservedBytes;

    private final long requiredFinishedCount;
    private final @Nullable TotalCheck next;

    /** Follows the write's {@link PrefixTotal#reserveBytes}. {@code next} is the check of a longer prefix. */
    TotalCheck(Quota quota, PrefixTotal total, boolean needsSum, @Nullable TotalCheck next) {
        this.quota = quota;
        this.total = total;
        this.needsSum = needsSum;
        this.reservedBytes = total.getReservedBytes();
        this.requiredFinishedCount = total.addWrite(needsSum);
        this.next = next;
    }

    /** Returns whether the write could exceed a total. No expiry or move may then run at the same time. */
    public boolean needsExactSum() {
        return needsSum || (next != null && next.needsExactSum());
    }

    /** Returns whether the writes that must precede this one have finished. Any thread may call this. */
    public boolean canRun() {
        return requiredFinishedCount <= total.getFinishedCount() && (next == null || next.canRun());
    }

    /** Follows the write's last change, whatever its result. */
    public void finishWrite() {
        for (TotalCheck check = this; check != null; check = check.next) {
            check.total.finishWrite();
        }
    }

    /** Returns the quota with the longest prefix whose total {@code growthBytes} would exceed, or null. */
    @Nullable
    Quota findExceededQuota(long growthBytes) {
        Quota exceeded = null;
        for (TotalCheck check = this; check != null; check = check.next) {
            if (check.needsSum) {
                long totalBytes = check.total.sumBytes() + Math.max(0, growthBytes);
                check.total.recordBound(totalBytes, check.reservedBytes);
                if (growthBytes > 0 && totalBytes > check.quota.maxTotalBytes()) {
                    exceeded = check.quota;
                }
            }
        }
        return exceeded;
    }
}
