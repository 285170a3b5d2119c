package io.relaymem.bench.data;

import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;

/**
 * Draws namespaces by their traffic, each with a uniformly chosen key. It draws many at once and loads their states, so that
 * the cache misses overlap instead of stalling one request each.
 */
final class KeyDraws {
    private static final int BATCH_SIZE = 64;

    private final KeySpace keySpace;
    private final KeyStates states;
    private final SplittableRandom random;
    private final DiscreteSampler namespaceSampler;
    private final int[] namespaces = new int[BATCH_SIZE];
    private final int[] keys = new int[BATCH_SIZE];
    private int position = BATCH_SIZE - 1;

    KeyDraws(Dataset dataset, SplittableRandom random) {
        keySpace = dataset.keys();
        states = dataset.states();
        this.random = random;
        namespaceSampler = AliasMethodDiscreteSampler.of(random::nextLong, keySpace.getTrafficWeights());
    }

    /** Returns a namespace, for a request that needs no key. */
    int drawNamespace() {
        return namespaceSampler.sample();
    }

    /** Returns a namespace, whose key {@link #getKey} then returns. */
    int drawNamespaceWithKey() {
        if (++position == BATCH_SIZE) {
            drawBatch();
            position = 0;
        }
        return namespaces[position];
    }

    int getKey() {
        return keys[position];
    }

    int drawKey(int namespace) {
        return keySpace.getFirstKey(namespace) + random.nextInt(keySpace.getKeyCount(namespace));
    }

    private void drawBatch() {
        for (int index = 0; index < BATCH_SIZE; index++) {
            namespaces[index] = drawNamespace();
            keys[index] = drawKey(namespaces[index]);
        }
        for (int key : keys) {
            // The compiler keeps a volatile load.
            var _ = states.getState(key);
        }
    }
}
