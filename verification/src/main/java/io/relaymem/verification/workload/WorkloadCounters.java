package io.relaymem.verification.workload;

import io.relaymem.verification.history.Reply;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Live totals of a workload, for pacing and progress output. The checker counts from the history instead. */
public final class WorkloadCounters {
    private final LongAdder acknowledgedCount = new LongAdder();
    private final LongAdder recalledCount = new LongAdder();
    private final LongAdder unavailableCount = new LongAdder();
    private final AtomicLong highestIndex = new AtomicLong();

    void recordReply(Reply reply) {
        if (reply instanceof Reply.Acknowledged acknowledged) {
            acknowledgedCount.increment();
            highestIndex.accumulateAndGet(acknowledged.index(), Math::max);
        } else if (reply instanceof Reply.Recalled) {
            recalledCount.increment();
        } else if (reply.isUnavailable()) {
            unavailableCount.increment();
        }
    }

    public long getAcknowledgedCount() {
        return acknowledgedCount.sum();
    }

    public long getRecalledCount() {
        return recalledCount.sum();
    }

    public long getUnavailableCount() {
        return unavailableCount.sum();
    }

    public long getHighestIndex() {
        return highestIndex.get();
    }
}
