package io.relaymem.bench.spi;

import java.util.List;
import java.util.stream.Stream;

/** The result of comparing the digests of all replicas. */
public enum ReplicaComparison {
    EQUAL,
    DIFFERENT,
    /** A running replica reported no digest. */
    INCOMPLETE,
    NOT_SUPPORTED;

    /** Returns the result for a fleet whose clusters have {@code results}. */
    public static ReplicaComparison findWorst(List<ReplicaComparison> results) {
        return Stream.of(DIFFERENT, INCOMPLETE, NOT_SUPPORTED)
                .filter(results::contains)
                .findFirst()
                .orElse(EQUAL);
    }
}
