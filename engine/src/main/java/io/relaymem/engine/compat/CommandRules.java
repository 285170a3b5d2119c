package io.relaymem.engine.compat;

/** All differences between the rules of the command versions. The versions have one layout, and their rules never change. */
public final class CommandRules {
    /** The version that release 0.1.0 wrote, and the lowest that is applied. */
    public static final byte VERSION_2 = 2;

    /** The version that release c1a6d1b wrote. */
    public static final byte VERSION_3 = 3;

    private CommandRules() {}

    /** Returns whether the request id belongs to {@link Version2RequestIds} instead of the partition of its hash slot. */
    public static boolean usesVersion2Ids(int version) {
        return version == VERSION_2;
    }

    /** Returns whether the command first expires the due memories of its namespace. */
    public static boolean expiresNamespace(int version) {
        return version != VERSION_2;
    }

    /** Returns whether a written memory keeps its earlier versions. {@code wasDeleted} is whether its batch deleted it first. */
    public static boolean keepsVersionHistory(int version, boolean wasDeleted) {
        return version == VERSION_3 || (version > VERSION_3 && !wasDeleted);
    }

    /** Returns whether the command may be logged without its mutations if it is a repeat. */
    public static boolean canBeStripped(int version) {
        return version > VERSION_3;
    }

    /** Returns whether the stored fingerprints count towards max-memory even if the command adds none. */
    public static boolean alwaysCountsFingerprints(int version) {
        return version <= VERSION_3;
    }

    /** Returns whether the command evicts request ids because the fingerprint retention has passed. */
    public static boolean evictsExpiredIds(int version) {
        return version > VERSION_3;
    }
}
