package io.relaymem.consensus.view;

/** Selects the designs for hot namespaces that journal/probes.md compares, from {@code RELAYMEM_PROBE_VARIANT}. */
public final class ProbeVariant {
    public static boolean noLeader;
    public static boolean neverWait;
    public static boolean longWait;
    public static boolean piggyback;

    /** It is safe only with {@link #noLeader}. */
    public static boolean followerAcks;

    static {
        select(System.getenv().getOrDefault("RELAYMEM_PROBE_VARIANT", ""));
    }

    private ProbeVariant() {}

    public static void select(String names) {
        followerAcks = names.contains("follower-acks");
        noLeader = followerAcks || names.contains("no-leader");
        neverWait = names.contains("never-wait");
        longWait = names.contains("long-wait");
        piggyback = names.contains("piggyback");
    }
}
