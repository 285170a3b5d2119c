package io.relaymem.bench.data;

import io.relaymem.bench.workload.Workload;

/** The generator's model of the data in the system under test. */
public record Dataset(Workload workload, KeySpace keys, Contents contents, KeyStates states, ExpiryTimes expiryTimes) {
    /** Returns the model of an empty system whose namespaces start with {@code namePrefix}. */
    public static Dataset create(Workload workload, long seed, String namePrefix) {
        KeySpace keys = new KeySpace(workload, namePrefix);
        return new Dataset(
                workload,
                keys,
                new Contents(workload, seed),
                new KeyStates(keys),
                new ExpiryTimes(workload.ttlFraction() > 0 ? keys.getTotalKeyCount() : 0));
    }
}
