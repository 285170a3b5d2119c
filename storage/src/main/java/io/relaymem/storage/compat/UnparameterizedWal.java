package io.relaymem.storage.compat;

import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.RecoveryTarget;
import io.relaymem.storage.file.CorruptionException;
import java.io.IOException;

/**
 * Checks a WAL of release 0.1.0 or c1a6d1b that has no snapshot. Its manifest lacks the cluster's parameters, and it does not
 * record its base after an idle compaction or a restore.
 */
public final class UnparameterizedWal {
    private UnparameterizedWal() {}

    /** Throws if the entries in {@code target} need a snapshot, or have vectors of another dimension. */
    public static void verifyReplay(DataDirectory directory, RecoveryTarget target) throws IOException {
        boolean hadSnapshot = !directory
                        .listNumbers(DataDirectory.Series.SNAPSHOT_PART)
                        .isEmpty()
                || !directory.listNumbers(DataDirectory.Series.WAL_SEGMENT).contains(1L);
        if (hadSnapshot && !target.hasLegacyEntries()) {
            throw new CorruptionException("the snapshot is missing");
        }
        target.requireMatchingDimension();
    }
}
