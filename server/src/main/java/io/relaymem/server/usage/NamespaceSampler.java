package io.relaymem.server.usage;

import io.relaymem.api.HashSlots;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * Estimates one loop's requests of the last minute, by namespace and by hash slot. The first {@link #SAMPLES_PER_RATE} of each
 * second are counted exactly, and the sampling rate halves after each such number. See journal/quotas.md.
 */
public final class NamespaceSampler {
    static final int SAMPLES_PER_RATE = 256;
    static final int MAX_NAMES_PER_PERIOD = 2_048;

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long PERIOD_NANOS = 10 * SECOND_NANOS;
    private static final long WINDOW_NANOS = 60 * SECOND_NANOS;

    /** The counts of the requests from {@code startNanos} on. The keys wrap the names. */
    private record Period(long startNanos, Map<ByteBuffer, Long> countsByName, Map<Integer, Long> countsBySlot) {}

    private final RandomGenerator random = new SplittableRandom(0);

    /** Guarded by this object. Only the last period changes. */
    private final ArrayDeque<Period> periods = new ArrayDeque<>();

    private long secondStartNanos;
    private int sampleCount;

    /** The number of requests until the next sample, and the number that it stands for. */
    private long remainingCount;

    private long weight = 1;

    /** Only the loop calls this. */
    public void recordRequest(byte[] namespace, long nowNanos) {
        boolean isNewSecond = nowNanos - secondStartNanos >= SECOND_NANOS;
        if (--remainingCount > 0 && !isNewSecond) {
            return;
        }
        if (isNewSecond || sampleCount == 0) {
            secondStartNanos = nowNanos;
            sampleCount = 0;
            weight = 1;
        }
        addSample(namespace, nowNanos);
        weight = 1L << (++sampleCount / SAMPLES_PER_RATE);
        // A geometric distance samples each request independently, so no periodic traffic can hide.
        remainingCount = weight == 1 ? 1 : 1 + (long) (random.nextExponential() / -Math.log1p(-1.0 / weight));
    }

    /** Passes each namespace's count of each recent period to {@code visitor}. Any thread may call this, and the next method. */
    void visitNamespaces(long nowNanos, BiConsumer<ByteBuffer, Long> visitor) {
        listRecentPeriods(nowNanos).forEach(period -> period.countsByName.forEach(visitor));
    }

    /** Of a period that began over {@code maxAgeNanos} ago, it passes the share that is younger. */
    void visitSlots(long nowNanos, long maxAgeNanos, BiConsumer<Integer, Long> visitor) {
        for (Period period : listRecentPeriods(nowNanos)) {
            long ageNanos = nowNanos - period.startNanos;
            double share =
                    1 - Math.clamp((double) (ageNanos - maxAgeNanos) / Math.clamp(ageNanos, 1, PERIOD_NANOS), 0, 1);
            period.countsBySlot.forEach((slot, count) -> visitor.accept(slot, Math.round(share * count)));
        }
    }

    private synchronized List<Period> listRecentPeriods(long nowNanos) {
        List<Period> recent = new ArrayList<>(periods);
        if (!recent.isEmpty()) {
            Period last = recent.removeLast();
            recent.add(new Period(
                    last.startNanos, new HashMap<>(last.countsByName), new Int2LongOpenHashMap(last.countsBySlot)));
        }
        recent.removeIf(period -> isOutdated(period, nowNanos));
        return recent;
    }

    private synchronized void addSample(byte[] namespace, long nowNanos) {
        if (periods.isEmpty() || nowNanos - periods.getLast().startNanos >= PERIOD_NANOS) {
            periods.removeIf(period -> isOutdated(period, nowNanos));
            periods.add(new Period(nowNanos, new HashMap<>(), new Int2LongOpenHashMap()));
        }
        Period period = periods.getLast();
        period.countsBySlot.merge(HashSlots.computeSlot(namespace), weight, Long::sum);
        period.countsByName.merge(ByteBuffer.wrap(namespace), weight, Long::sum);
        if (period.countsByName.size() == MAX_NAMES_PER_PERIOD) {
            long medianCount = period.countsByName.values().stream()
                    .mapToLong(Long::longValue)
                    .sorted()
                    .toArray()[MAX_NAMES_PER_PERIOD / 2];
            period.countsByName.values().removeIf(count -> count <= medianCount);
        }
    }

    /** A period counts until its middle is a minute old, so the counts cover 55 to 65 s. */
    private static boolean isOutdated(Period period, long nowNanos) {
        return nowNanos - period.startNanos >= WINDOW_NANOS + PERIOD_NANOS / 2;
    }
}
