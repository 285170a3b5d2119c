package io.relaymem.simulator.event;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The only source of randomness in a run. Rates are per 1,000. */
public final class SeededRandom implements RandomGenerator {
    private final SplittableRandom generator;

    public SeededRandom(long seed) {
        this.generator = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
        return generator.nextLong();
    }

    /** Returns true in {@code rate} of 1,000 calls. */
    public boolean drawEvent(int rate) {
        return rate > 0 && nextInt(1000) < rate;
    }

    public int drawChoice(int... values) {
        return values[nextInt(values.length)];
    }

    public <T> T drawElement(List<T> values) {
        return values.get(nextInt(values.size()));
    }

    /** Returns a duration that is uniform between 0 and twice {@code meanNanos}. */
    public long drawDuration(long meanNanos) {
        return nextLong(2 * meanNanos + 1);
    }

    /** Returns {@code size} distinct node ids, of which the first is {@code firstNodeId}. */
    public int[] drawNodeIds(int nodeCount, int firstNodeId, int size) {
        return IntStream.concat(IntStream.of(firstNodeId), IntStream.generate(() -> 1 + nextInt(nodeCount)))
                .distinct()
                .limit(Math.clamp(size, 1, nodeCount))
                .toArray();
    }
}
