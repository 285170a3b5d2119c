package io.relaymem.client.core;

/** Selects the competing designs that are being measured. */
public final class Variants {
    static final boolean FILL = Boolean.getBoolean("relaymem.client.fill");
    static final boolean PRELOAD = !Boolean.getBoolean("relaymem.client.noPreload");
    static final int FAILURE_PERCENT = Integer.getInteger("relaymem.client.failurePercent", 6);
    static final boolean SPREAD = !Boolean.getBoolean("relaymem.client.noSpread");
    static final int FLUSH_MICROS = Integer.getInteger("relaymem.client.flushMicros", 450);
    static final boolean LEADER_NAMES = Boolean.getBoolean("relaymem.client.leaderNames");
    static final String PATH = System.getProperty("relaymem.client.path", "measured");
    static final boolean IGNORE_ZONE = Boolean.getBoolean("relaymem.client.ignoreZone");
    public static final boolean COALESCE = !Boolean.getBoolean("relaymem.client.noCoalesce");

    private Variants() {}
}
