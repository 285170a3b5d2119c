package io.relaymem.client.core;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Decides how much recall traffic a node gets after it has failed or refused. */
final class NodeHealth {
    /** A restarted JVM interprets its code at first, so its share of the recalls grows over this time. */
    private static final long SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The share stops growing while more than one timer tick in 40 finds an overdue recall. */
    private static final long SLOW_START_EXTENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** The slow start of a node that was paused or is behind, which only has to catch up. */
    private static final long CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final double MIN_SLOW_START_SHARE = 0.005;
    private static final long EXCLUSION_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** In units of unanswered recalls: a node in slow start is still preferred to one with a longer backlog. */
    private static final int SLOW_START_PENALTY = 1 << 8;

    private static final int EXCLUSION_PENALTY = 1 << 20;

    private static final long REFUSAL_HALF_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int MAX_CONSECUTIVE_OVERLOAD_COUNT = 8;
    private static final long OVERLOAD_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Outweighs a namespace's affinity, but not a backlog on the other nodes. */
    private static final int OVERLOAD_PENALTY = 16;

    private int consecutiveOverloadCount;
    private long lastOverloadNanos;
    private int recentRefusalCount;
    private long lastDecayNanos;
    private long lastOverdueNanos;
    private long slowStartNanos = SLOW_START_NANOS;
    private long slowStartEndNanos;
    private long exclusionEndNanos;

    NodeHealth(long nowNanos) {
        slowStartEndNanos = nowNanos;
        exclusionEndNanos = nowNanos;
        lastDecayNanos = nowNanos;
    }

    /** A refusal counts as an unanswered recall for a while. Otherwise a node that refuses quickly would attract more. */
    void recordRefusal() {
        recentRefusalCount++;
    }

    void recordOverloadedRecall(long nowNanos) {
        consecutiveOverloadCount = Math.min(consecutiveOverloadCount + 1, MAX_CONSECUTIVE_OVERLOAD_COUNT);
        lastOverloadNanos = nowNanos;
    }

    void recordServedRecall() {
        consecutiveOverloadCount = 0;
    }

    /**
     * Returns the cost of a node that refuses every recall. A client with few concurrent recalls backs off for longer
     * than the half-life after each refusal, so its count of recent refusals stays too low to select another node.
     */
    int getOverloadPenalty(long nowNanos) {
        boolean overloaded = consecutiveOverloadCount == MAX_CONSECUTIVE_OVERLOAD_COUNT
                && nowNanos - lastOverloadNanos < OVERLOAD_PENALTY_NANOS;
        return overloaded ? OVERLOAD_PENALTY : 0;
    }

    void decayRefusals(long nowNanos) {
        long halfLifeCount = (nowNanos - lastDecayNanos) / REFUSAL_HALF_LIFE_NANOS;
        recentRefusalCount >>= (int) Math.min(halfLifeCount, Integer.SIZE - 1);
        lastDecayNanos += halfLifeCount * REFUSAL_HALF_LIFE_NANOS;
    }

    void beginSlowStart(long nowNanos) {
        slowStartNanos = SLOW_START_NANOS;
        slowStartEndNanos = nowNanos + slowStartNanos;
    }

    void beginCatchUp(long nowNanos) {
        if (slowStartEndNanos - nowNanos < CATCH_UP_NANOS) {
            slowStartNanos = CATCH_UP_NANOS;
            slowStartEndNanos = nowNanos + slowStartNanos;
        }
    }

    /** Prolongs a slow start, once for each {@code nowNanos}. */
    void recordOverdueRecall(long nowNanos) {
        long remainingNanos = slowStartEndNanos - nowNanos;
        if (remainingNanos > 0 && nowNanos != lastOverdueNanos) {
            lastOverdueNanos = nowNanos;
            slowStartEndNanos = nowNanos + Math.min(slowStartNanos, remainingNanos + SLOW_START_EXTENSION_NANOS);
        }
    }

    void beginExclusion(long nowNanos) {
        exclusionEndNanos = nowNanos + EXCLUSION_NANOS;
    }

    /** Returns whether the node is excluded or in slow start. */
    boolean isRecovering(long nowNanos) {
        return exclusionEndNanos - nowNanos > 0 || slowStartEndNanos - nowNanos > 0;
    }

    int getRecentRefusalCount() {
        return recentRefusalCount;
    }

    /** Returns the cost to add to the node's count of unanswered recalls for one routing decision. */
    int drawFailurePenalty(long nowNanos) {
        if (exclusionEndNanos - nowNanos > 0) {
            return EXCLUSION_PENALTY;
        }
        long remainingNanos = slowStartEndNanos - nowNanos;
        if (remainingNanos <= 0) {
            return 0;
        }
        double progress = 1 - (double) remainingNanos / slowStartNanos;
        double share = Math.max(MIN_SLOW_START_SHARE, progress * progress * progress);
        return ThreadLocalRandom.current().nextDouble() < share ? 0 : SLOW_START_PENALTY;
    }
}
