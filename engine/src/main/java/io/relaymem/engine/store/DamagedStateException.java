package io.relaymem.engine.store;

import java.io.IOException;

/** Bytes of the state have changed without a write. The node must halt; a restart rebuilds the state from its disk or a peer. */
public final class DamagedStateException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    DamagedStateException(String mismatch) {
        super("the state is damaged in RAM: " + mismatch + "; a restart rebuilds it from the disk");
    }

    private DamagedStateException(IOException cause) {
        super("the snapshot's fingerprints cannot be read; a restart verifies the disk", cause);
    }

    public static DamagedStateException ofStoredFingerprints(IOException cause) {
        return new DamagedStateException(cause);
    }

    public static void requireDigest(String subject, long actualDigest, long expectedDigest) {
        if (actualDigest != expectedDigest) {
            throw new DamagedStateException(
                    "the " + subject + " have digest " + actualDigest + ", expected " + expectedDigest);
        }
    }
}
