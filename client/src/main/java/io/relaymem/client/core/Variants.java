package io.relaymem.client.core;

/** Selects the competing designs that are being measured. */
public final class Variants {
    static final boolean FILL = Boolean.getBoolean("relaymem.client.fill");
    static final boolean PRELOAD = !Boolean.getBoolean("relaymem.client.noPreload");
    static final boolean OLD_REPEAT = Boolean.getBoolean("relaymem.client.oldRepeat");
    static final boolean SUSPEND = Boolean.getBoolean("relaymem.client.suspend");
    static final boolean HOT_BARRIER = Boolean.getBoolean("relaymem.client.hotBarrier");
    static final int FLUSH_MICROS = Integer.getInteger("relaymem.client.flushMicros", 450);
    static final boolean LEADER_NAMES = Boolean.getBoolean("relaymem.client.leaderNames");
    static final String PATH = System.getProperty("relaymem.client.path", "measured");
    static final String HOME = System.getProperty("relaymem.client.home", "follower");
    static final boolean PROBE_ALL = Boolean.getBoolean("relaymem.client.probeAll");
    static final boolean IGNORE_ZONE = Boolean.getBoolean("relaymem.client.ignoreZone");
    public static final boolean COALESCE = !Boolean.getBoolean("relaymem.client.noCoalesce");

    private Variants() {}
}
