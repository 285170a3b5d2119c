package io.relaymem.engine.store;

/** Bytes of the state have changed in RAM without a write. The node must halt; a restart rebuilds the state from its disk. */
public final class DamagedStateException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    DamagedStateException(String mismatch) {
        super("the state is damaged in RAM: " + mismatch + "; a restart rebuilds it from the disk");
    }

    public static void requireDigest(String subject, long actualDigest, long expectedDigest) {
        if (actualDigest != expectedDigest) {
            throw new DamagedStateException(
                    "the " + subject + " have digest " + actualDigest + ", expected " + expectedDigest);
        }
    }
}
